package attestation

import "encoding/binary"

// A log entry is a Confirmation, an encoded enginepb.Entry, or the former followed by the latter. Integers are
// little-endian.
//
//	confirmationPrefix (1) | Index (8) | Hash (8) | LeaderIndex (8)
const (
	// The prefixes begin no protobuf message, because they have the field number 0.
	confirmationPrefix, confirmationBytes = 2, 25
	// The log of a converted group begins with confirmations of the bridge, which lack LeaderIndex.
	bridgeConfirmationPrefix, bridgeConfirmationBytes = 1, 17
)

// MaxConfirmationAge bounds the number of entries between a Confirmation and its Index. Replicas keep that many hashes
// to compare it with, so an older one releases no output.
const MaxConfirmationAge = 1024

// Confirmation is the attested state hash after the log entry at Index, according to the leader and a peer, or to a
// majority of the group. The zero value is no confirmation.
type Confirmation struct {
	Index, Hash uint64
	// LeaderIndex is an entry that the leader had applied, and whose ended requests no leader could write any more.
	LeaderIndex uint64
}

// AppendTo appends the encoding of c to data.
func (c Confirmation) AppendTo(data []byte) []byte {
	if c.Index == 0 {
		return data
	}
	data = append(data, confirmationPrefix)
	for _, field := range [...]uint64{c.Index, c.Hash, c.LeaderIndex} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return data
}

// SplitEntry returns the parts of a log entry. Either may be empty.
func SplitEntry(data []byte) (confirmation Confirmation, commands []byte) {
	getField := func(position int) uint64 { return binary.LittleEndian.Uint64(data[1+8*position:]) }
	switch {
	case len(data) >= confirmationBytes && data[0] == confirmationPrefix:
		return Confirmation{Index: getField(0), Hash: getField(1), LeaderIndex: getField(2)}, data[confirmationBytes:]
	case len(data) == bridgeConfirmationBytes && data[0] == bridgeConfirmationPrefix:
		return Confirmation{Index: getField(0), Hash: getField(1)}, nil
	}
	return Confirmation{}, data
}
