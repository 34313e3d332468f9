// Package keyspace encodes the addresses of counters, maps, channels and topics, and assigns them and
// transaction IDs to shards and groups. Stored data depends on every function in it.
package keyspace

import (
	"bytes"
	"strings"

	"github.com/zeebo/xxh3"
)

// ShardCount is the number of shards in every cluster.
const ShardCount = 4096

// separator occurs in no valid UTF-8 text, which makes the encoding of addresses injective.
const separator = "\xff"

// Kind is the type of the object at an address.
type Kind byte

// The kinds of addressable objects.
const (
	Counter Kind = 'c'
	Map     Kind = 'm'
	Channel Kind = 'q'
	Topic   Kind = 't'
)

// NewAddress returns the kind, the name, and each key part preceded by a separator byte.
// The name and the parts must be valid UTF-8.
func NewAddress(kind Kind, name string, keyParts ...string) []byte {
	return AppendAddress(make([]byte, 0, GetAddressSize(name, keyParts...)), kind, name, keyParts...)
}

// GetAddressSize returns the length of the result of NewAddress.
func GetAddressSize(name string, keyParts ...string) int {
	size := 1 + len(name) + len(keyParts)
	for _, part := range keyParts {
		size += len(part)
	}
	return size
}

// AppendAddress appends the result of NewAddress to buffer.
func AppendAddress(buffer []byte, kind Kind, name string, keyParts ...string) []byte {
	address := append(append(buffer, byte(kind)), name...)
	for _, part := range keyParts {
		address = append(append(address, separator...), part...)
	}
	return address
}

// TrimKey returns the kind and the name of address.
func TrimKey(address []byte) []byte {
	prefix, _, _ := bytes.Cut(address, []byte(separator))
	return prefix
}

// JoinKey returns the single key part that gives the same address as keyParts, which must not be empty.
func JoinKey(keyParts []string) string { return strings.Join(keyParts, separator) }

// GetKind returns the kind of an address, or 0 if address is empty.
func GetKind(address []byte) Kind {
	if len(address) == 0 {
		return 0
	}
	return Kind(address[0])
}

// SplitAddress returns the name and the key parts of an address.
func SplitAddress(address []byte) (name string, keyParts []string) {
	parts := strings.Split(string(address[min(1, len(address)):]), separator)
	return parts[0], parts[1:]
}

// GetShard returns the shard of an address. It depends on the key alone, so a one-part key that equals
// a transaction ID is in that transaction's shard.
func GetShard(address []byte) int {
	key := address[bytes.IndexByte(address, separator[0])+1:]
	return int(xxh3.Hash(key) % ShardCount)
}

// GetTransactionShard returns the shard of a transaction ID.
func GetTransactionShard(id string) int { return int(xxh3.HashString(id) % ShardCount) }

// GetOwner returns the group that owns an address under NewInitialShardMap(groupCount).
func GetOwner(address []byte, groupCount int) int {
	return getInitialGroup(GetShard(address), groupCount)
}

// GetHome returns the home group of a transaction ID under NewInitialShardMap(groupCount).
func GetHome(id string, groupCount int) int {
	return getInitialGroup(GetTransactionShard(id), groupCount)
}
