package restoration

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// AmbiguousKey is the idempotency key of a read-only request, or one with which format version 5 has replaced the key of an
// orphan. Their choices are equal. It has only hashes, because a backup has millions of read-only requests.
type AmbiguousKey struct{ key, firstKey xxh3.Uint128 }

// NewAmbiguousKey takes the key that the request would have without a replacement as firstKey.
func NewAmbiguousKey(key, firstKey string) AmbiguousKey {
	return AmbiguousKey{xxh3.HashString128(key), xxh3.HashString128(firstKey)}
}

func containsKey(set *tables.Set[hashedText], hash xxh3.Uint128) bool {
	item, exists := set.Seek(hashedText{highHash: hash.Hi, lowHash: hash.Lo})
	return exists && item.highHash == hash.Hi && item.lowHash == hash.Lo
}

// RecordReplacedKeys is RecordAnsweredKeys for those of keys that have replaced the key of an orphan.
func (s *State) RecordReplacedKeys(keys []AmbiguousKey) {
	for _, ambiguous := range keys {
		if containsKey(&s.orphans, ambiguous.firstKey) {
			s.recordAnsweredKey(ambiguous.key)
		}
	}
}

func (s *State) recordAnsweredKey(hash xxh3.Uint128) {
	// After an earlier restore, the answer under a key may be the reply to another request.
	if !containsKey(&s.sourceRequests, hash) && !containsKey(&s.orphans, hash) {
		s.sourceRequests.Insert(hashedText{highHash: hash.Hi, lowHash: hash.Lo, bodyHash: signing.BodyHashInBackup})
	}
}
