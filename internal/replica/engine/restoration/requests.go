package restoration

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

func newTextItem(text string, value uint64) hashedText {
	hash := xxh3.HashString128(text)
	return hashedText{highHash: hash.Hi, lowHash: hash.Lo, bodyHash: value}
}

// listBodyHashes returns the values that set has for an idempotency key.
func listBodyHashes(set *tables.Set[hashedText], key string) (bodyHashes []uint64) {
	for pivot := newTextItem(key, 0); ; {
		item, exists := set.Seek(pivot)
		if !exists || item.highHash != pivot.highHash || item.lowHash != pivot.lowHash {
			return bodyHashes
		}
		bodyHashes, pivot.bodyHash = append(bodyHashes, item.bodyHash), item.bodyHash+1
		if item.bodyHash == math.MaxUint64 {
			return bodyHashes
		}
	}
}

// RecordAnsweredKeys lets a service's list begin before the backup, as it must to be complete.
func (s *State) RecordAnsweredKeys(keys []string) {
	for _, key := range keys {
		s.recordAnsweredKey(xxh3.HashString128(key))
	}
}

// UpdateSourceRequests records the orphans and the held IDs of update.
func (s *State) UpdateSourceRequests(update *enginepb.RestoreUpdate) {
	for _, orphan := range update.Orphans {
		s.orphans.Insert(newTextItem(orphan.IdempotencyKey, orphan.BodyHash))
	}
	for _, id := range update.HeldIds {
		s.heldIDs.Insert(newTextItem(id, 0))
	}
	if update.EndsReconciliation && len(s.Root.Restoration.HeldEndpoints) == 0 {
		s.sourceRequests.Clear()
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

// IsIDHeld reports whether the requests of a transaction stay held after the release of their endpoints.
func (s *State) IsIDHeld(id string) bool {
	return s.heldIDs.GetCount() > 0 && len(listBodyHashes(&s.heldIDs, id)) > 0 || s.awaitsDecisionOnAbort(id)
}

func (s *State) awaitsDecisionOnAbort(id string) bool {
	abort, isAborted := s.FindSourceAbort(id)
	return isAborted && abort.ErrorCode == ""
}

// AddSourceRequest records that the operator has accounted for a request.
func (s *State) AddSourceRequest(key string, body []byte) {
	s.sourceRequests.Insert(newTextItem(key, signing.HashBody(body)))
}

// HasOrphans reports whether HasOtherOrphan can be true.
func (s *State) HasOrphans() bool { return s.orphans.GetCount() > 0 }

// HasOtherOrphan reports whether a service has processed a request with the given key and another body.
func (s *State) HasOtherOrphan(key string, body []byte) bool {
	return slices.ContainsFunc(listBodyHashes(&s.orphans, key), func(bodyHash uint64) bool { return bodyHash != signing.HashBody(body) })
}

// GetHeldIDCount returns a lower bound of the IDs for which IsIDHeld is true. A release usually dismisses the source's aborts too.
func (s *State) GetHeldIDCount() int { return max(s.heldIDs.GetCount(), s.sourceAborts.GetCount()) }
