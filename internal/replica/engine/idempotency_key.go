package engine

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
)

// getClusterID returns the ID from which idempotency keys derive. A restored group has none in its configuration at first.
func (s *State) getClusterID() string {
	return cmp.Or(s.GetConfiguration().GetClusterId(), s.root.Restoration.GetOriginClusterId())
}

// GetKeyID returns the number from which the idempotency key of a pending fetch derives.
func GetKeyID(pending *enginepb.PendingOperation) uint64 {
	return deriveKeyID(pending.Id, pending.FetchId, pending.Digest, pending.Fetch.GetKeyHasDigest())
}

// deriveKeyID must never change, because services and audits store its results.
func deriveKeyID(operation uint32, fetchID, digest uint64, keyHasDigest bool) uint64 {
	if !keyHasDigest {
		return fetchID
	}
	return max(1, cmp.Or(fetchID, uint64(operation))+digest)
}

// GetIdempotencyKey returns the key under which pending, a fetch of t, is sent.
func (s *State) GetIdempotencyKey(t *Transaction, pending *enginepb.PendingOperation) string {
	return signing.NewIdempotencyKey(s.getClusterID(), t.Id, pending.Id, GetKeyID(pending))
}

// GetChoiceKey returns the idempotency key of the fetch that choice answers.
func GetChoiceKey(clusterID, transactionID string, choice *programpb.Choice) string {
	keyID := deriveKeyID(choice.Operation, choice.FetchId, choice.Digest, choice.KeyHasDigest)
	return signing.NewIdempotencyKey(clusterID, transactionID, choice.Operation, keyID)
}
