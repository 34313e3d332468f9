package keyspace

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// followUpMarker is part of the ID of each follow-up, and of no other transaction ID.
	followUpMarker = ".reprise-abort."
	// maxFollowUpPrefixBytes leaves room for the marker, a hash and a counter within limits.MaxIDBytes.
	maxFollowUpPrefixBytes = 192
)

// NewFollowUpID returns the ID of the transaction that the abort of parentID starts. Different parents have different
// follow-ups. The ID ends with the first counter that places it in the parent's shard, so routing needs no special case.
func NewFollowUpID(parentID string) string {
	prefix := []byte(parentID + followUpMarker)
	if len(parentID) > maxFollowUpPrefixBytes {
		hash := sha256.Sum256([]byte(parentID))
		prefix = fmt.Appendf(nil, "%s%s%x.", strings.ToValidUTF8(parentID[:maxFollowUpPrefixBytes], ""), followUpMarker, hash[:16])
	}
	shard, id := uint64(GetTransactionShard(parentID)), prefix
	for counter := int64(0); ; counter++ {
		id = strconv.AppendInt(id[:len(prefix)], counter, 10)
		if xxh3.Hash(id)%ShardCount == shard {
			return string(id)
		}
	}
}

// CheckStartID returns an error if id is reserved for follow-ups.
func CheckStartID(id string) error {
	if strings.Contains(id, followUpMarker) {
		return fmt.Errorf("%q contains %q, which is reserved for the follow-ups of aborts", id, followUpMarker)
	}
	return nil
}
