package engine

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State.sourceRequests and State.orphans hold (two words of the key's hash, body hash) for the requests of the source
// cluster for which this group has accounted. The first has those with an answer in the backup or from the operator, and
// lets a release be repeated. The second has the reassigned and the dismissed ones, in every group and for good.
// State.heldIDs holds (two words of the ID's hash, 0), also in every group, so a shard can move without them.

func newTextItem(text string, value uint64) memory.Item {
	hash := xxh3.HashString128(text)
	return memory.Item{Key: hash.Hi, Rank: hash.Lo, Value: value}
}

// listBodyHashes returns the values that set has for an idempotency key.
func listBodyHashes(set *memory.Set, key string) (bodyHashes []uint64) {
	for pivot := newTextItem(key, 0); ; {
		item, exists := set.Seek(pivot)
		if !exists || item.Key != pivot.Key || item.Rank != pivot.Rank {
			return bodyHashes
		}
		bodyHashes, pivot.Value = append(bodyHashes, item.Value), item.Value+1
		if item.Value == math.MaxUint64 {
			return bodyHashes
		}
	}
}

// ListAnsweredKeys returns the idempotency keys of the requests in an encoded record that a service may have processed.
// It omits those with KeyHasDigest, nearly all of which are read-only.
func ListAnsweredKeys(clusterID, transactionID string, record []byte) (keys []string) {
	for reader := wire.NewReader(record); reader.Next(); {
		// A retry after a failure without a status has the same key.
		if choice := decodeChoice(&reader); choice.Kind == operationFetch && !choice.KeyHasDigest &&
			(choice.Status != fetchFailed || choice.Number != 0) {
			keys = append(keys, GetChoiceKey(clusterID, transactionID, choice))
		}
	}
	return keys
}

// recordAnsweredKeys lets a service's list begin before the backup, as it must to be complete.
func (s *State) recordAnsweredKeys(keys []string) {
	s.transactions.scanRecords(func(t *Transaction) {
		keys = append(keys, ListAnsweredKeys(s.getClusterID(), t.Id, t.Record)...)
	})
	for _, key := range keys {
		// After an earlier restore, the answer under a key may be the reply to another request.
		if len(listBodyHashes(&s.sourceRequests, key))+len(listBodyHashes(&s.orphans, key)) == 0 {
			s.sourceRequests.Insert(newTextItem(key, signing.BodyHashInBackup))
		}
	}
}

func (s *State) updateSourceRequests(update *enginepb.RestoreUpdate) {
	for _, orphan := range update.Orphans {
		s.orphans.Insert(newTextItem(orphan.IdempotencyKey, orphan.BodyHash))
	}
	for _, id := range update.HeldIds {
		s.heldIDs.Insert(newTextItem(id, 0))
	}
	if update.EndsReconciliation && len(s.root.Restoration.HeldEndpoints) == 0 {
		s.sourceRequests = memory.Set{}
	}
}

// FindSourceRequests returns what the group has recorded for some idempotency keys. It omits dismissed orphans, because
// nothing has booked them, and the release after a further restore must report them again.
func (s *State) FindSourceRequests(keys []string) (requests []*enginepb.SourceRequest) {
	for _, key := range keys {
		bodyHashes := listBodyHashes(&s.sourceRequests, key)
		if slices.Contains(listBodyHashes(&s.orphans, key), signing.BodyHashReassigned) {
			bodyHashes = append(bodyHashes, signing.BodyHashReassigned)
		}
		for _, bodyHash := range bodyHashes {
			requests = append(requests, &enginepb.SourceRequest{IdempotencyKey: key, BodyHash: bodyHash})
		}
	}
	return requests
}

// isIDHeld reports whether the requests of a transaction stay held after the release of their endpoints.
func (s *State) isIDHeld(id string) bool {
	return s.heldIDs.GetCount() > 0 && len(listBodyHashes(&s.heldIDs, id)) > 0
}
