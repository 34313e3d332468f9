package leader

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// This file tells the scheduler what is active and what waits.

// bytesPerSlot lets a large transaction occupy more slots, so that a full window stays within what followers replay at once.
const bytesPerSlot = 8 << 10

// The commands of one entry can wake thousands of transactions without an allowance.
const minBurstSize, burstDivisor = 1024, 4

// countActiveItems omits what waits for an endpoint or another group, and what is slow by itself: tasks with a worker of
// their own, and transactions whose replay had to be requested again. A fetch whose replay fails stays in the gate, so
// the gate gets only half of the window.
func (d *dispatcher) countActiveItems() int {
	undecidedCount, undecidedBytes := d.collector.MeasureFirstRounds()
	_, taskBytes := d.tasks.GetBacklog()
	return max(0, d.admission.GetActiveCount()+d.steps.GetActiveCount()-d.tasks.GetSlowCount()-d.steps.GetDeferredCount()) +
		undecidedCount + (undecidedBytes+taskBytes)/bytesPerSlot + min(d.fetches.GetGate().GetHeldCount(), d.scheduler.GetWindow()/2) +
		d.recentFetchCount + d.allowances.GetActiveCount() + d.resumer.slots.GetActiveCount() + d.chunks.GetActiveCount() +
		d.steps.GetLargeSlotCount()
}

func (d *dispatcher) beginWaitingWork() {
	d.chunks.ProposeChunks()
	d.allowances.UpdateDemand(d.state)
	d.resumer.slots.SetDemand(d.resumer.scan != nil && d.fetches.GetGate().GetHeldCount() < d.scheduler.GetWindow())
	d.fetchBacklog.SetLength(d.fetches.CountBacklog())
	d.scheduler.SetDownstreamCounts(d.fetches.CountQueuedRequests(), d.congestion.GetQueuedMessageCount())
	d.scheduler.Dispatch(d.stage.Now(), d.countActiveItems())
}

// countEndedItems returns the items that entry has ended. chunkSlotCount covers its chunks.
func countEndedItems(entry *enginepb.Entry, chunkSlotCount int) int {
	return len(entry.Starts) + len(entry.Messages) + len(entry.Cancellations) + len(entry.Steps) +
		len(entry.FetchReplies) + len(entry.Decisions) + len(entry.StartChecks) + chunkSlotCount
}

func (d *dispatcher) adaptWindow(itemCount int, commitDelay time.Duration) {
	now, roundTrip := d.stage.Now(), time.Duration(0)
	for i := range d.status.Members {
		if member := &d.status.Members[i]; member.SkipReason == attestation.NotSkipped && !member.IsRoundTripUnknown {
			// A sample includes the waits for Apply at both ends, which grow with the window.
			roundTrip = max(roundTrip, d.roundTrips[i].AddSample(now, member.RoundTrip))
		}
	}
	itemCount += d.steps.TakeEndedSlotCount()
	// A delay that includes the wait for Apply would grow with the window, and so enlarge it further.
	d.scheduler.RecordEntry(now, itemCount, cmp.Or(d.proposals.GetReplicationDelay(), commitDelay), roundTrip)
}

// isBurst reports whether an entry has enabled steps for over 1/burstDivisor of the window, beyond one for each item that it
// has ended. So an entry that is only large, as after a stall, is no burst.
func isBurst(stepCount, itemCount, window int) bool {
	return stepCount-itemCount > max(minBurstSize, window/burstDivisor)
}

// startWork passes all of work except the fetches to the components. The steps that a backlog of chunks enables are a
// backlog too, and so refuse no start. So are those of a burst.
func (d *dispatcher) startWork(work *stateview.Work, itemCount int, isChunkBacklog bool) {
	class := scheduler.ClassStep
	if isChunkBacklog || isBurst(len(work.Runnable), itemCount, d.scheduler.GetWindow()) {
		class = scheduler.ClassBacklog
	}
	d.admission.AddChildStarts(work.StartChecks, work.ScheduledStarts)
	d.steps.ScheduleSteps(work.Runnable, class)
}
