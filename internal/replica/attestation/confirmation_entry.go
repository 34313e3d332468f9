package attestation

import "encoding/binary"

// A confirmation entry is a log entry that changes no state. Integers are little-endian.
//
//	confirmationEntryPrefix (1) | index (8) | state hash (8)
const (
	// confirmationEntryPrefix begins no protobuf message, because it has the field number 0.
	confirmationEntryPrefix = 1
	confirmationEntryBytes  = 17
)

// Confirmation is the attested state hash that the leader and a peer had after the log entry at Index.
type Confirmation struct{ Index, Hash uint64 }

// EncodeEntry returns the confirmation entry of c.
func (c Confirmation) EncodeEntry() []byte {
	data := append(make([]byte, 0, confirmationEntryBytes), confirmationEntryPrefix)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, c.Index), c.Hash)
}

// IsConfirmationEntry distinguishes a confirmation entry from an encoded enginepb.Entry.
func IsConfirmationEntry(data []byte) bool {
	return len(data) == confirmationEntryBytes && data[0] == confirmationEntryPrefix
}

// DecodeConfirmationEntry requires IsConfirmationEntry(data).
func DecodeConfirmationEntry(data []byte) Confirmation {
	return Confirmation{Index: binary.LittleEndian.Uint64(data[1:]), Hash: binary.LittleEndian.Uint64(data[9:])}
}
