package attestation

import "encoding/binary"

// A log entry is a Confirmation, an encoded enginepb.Entry, or the former followed by the latter. Integers are
// little-endian.
//
//	confirmationPrefix (1) | index (8) | state hash (8)
const (
	// confirmationPrefix begins no protobuf message, because it has the field number 0.
	confirmationPrefix = 1
	confirmationBytes  = 17
)

// MaxConfirmationAge bounds the number of entries between a Confirmation and its Index. Replicas keep that many hashes
// to compare it with, so an older one releases no output.
const MaxConfirmationAge = 1024

// Confirmation is the attested state hash that the leader and a peer had after the log entry at Index. The zero value
// is no confirmation.
type Confirmation struct{ Index, Hash uint64 }

// AppendTo appends the encoding of c to data.
func (c Confirmation) AppendTo(data []byte) []byte {
	if c.Index == 0 {
		return data
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(data, confirmationPrefix), c.Index), c.Hash)
}

// SplitEntry returns the parts of a log entry. Either may be empty.
func SplitEntry(data []byte) (confirmation Confirmation, commands []byte) {
	if len(data) < confirmationBytes || data[0] != confirmationPrefix {
		return Confirmation{}, data
	}
	return Confirmation{Index: binary.LittleEndian.Uint64(data[1:]), Hash: binary.LittleEndian.Uint64(data[9:])}, data[confirmationBytes:]
}
