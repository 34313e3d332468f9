package keyspace

import "google.golang.org/protobuf/encoding/protowire"

// MayBeLost reports whether the release of format version 3 can lose a map value of length bytes that replaces one of previousLength.
func MayBeLost(previousLength, length int) bool {
	return previousLength > 0 && protowire.SizeVarint(uint64(length)) > protowire.SizeVarint(uint64(previousLength))
}
