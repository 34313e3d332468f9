package replica

import "github.com/gendry-freight/reprise/internal/pb/enginepb"

// lookUpIDs repeats the leader's history look-ups on a follower, to measure what deduplication on every replica
// costs. It is a lower bound: Apply does not wait for the answers (journal/id-lookup.md).
func (r *Replica) lookUpIDs(entry *enginepb.Entry) {
	if len(entry.Starts)+len(entry.Messages) == 0 || !r.history.IsComplete() {
		return
	}
	ids, digests := make([]string, len(entry.Starts)), make([][16]byte, len(entry.Messages))
	for i, start := range entry.Starts {
		ids[i] = start.Id
	}
	for i, message := range entry.Messages {
		digests[i] = [16]byte(message.Digest)
	}
	r.history.Lookup(ids, digests, entry.Time, func(_, _ []bool, _ error) {})
}
