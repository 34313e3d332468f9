package leader

import (
	"cmp"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// abortMismatchedFetch waits for a peer to confirm the state, because the hash that the replays were compared with
// may come from a damaged copy of the request.
func (l *Leader) abortMismatchedFetch(held heldFetch) {
	job := held.job
	l.fetches.endJob(job)
	l.runIfConfirmed(func() {
		t := l.State.FindTransaction(job.transaction)
		if t == nil {
			return
		}
		mismatch := l.decisions.describeMismatch(held.matching, held.mismatching, func(int) string {
			return fmt.Sprintf("the program does not issue the logged request to endpoint %q as operation %d",
				job.queue.name, job.operation)
		})
		entry := &l.proposer.reserveBytes(len(mismatch)).entry
		decision := &enginepb.Decision{Transaction: job.transaction, Mismatch: mismatch, FetchOperation: &job.operation}
		entry.Decisions = append(entry.Decisions, decision)
		if held.matching.getCount() == 1 && held.mismatching.getCount() >= platform.Majority && !held.hasMixedMismatches {
			slot, index := bits.TrailingZeros32(uint32(held.matching)), cmp.Or(held.index, l.fetchGate.appliedIndex)
			l.decisions.exclusion.recordSoleMismatch(slot, t.Deployment, index, xxh3.HashString(t.Program))
		}
	})
}
