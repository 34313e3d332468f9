package fetches

// The attempts of earlier terms occupy slots of max_concurrency until they end. A new leader asks each node for their
// number. Until a node answers, it assumes one for each claim of that node, and for the last leader also one for each
// pending read-only fetch. The slots of a node that refuses connections are free, because its process has ended.
//
// A silent node may be paused or dead. Its slots are free after the endpoint's timeout, which ends its attempts. Those of
// a read-only endpoint are free after readOnlySlotTimeout, because ordinary commits wait for them.

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// readOnlySlotTimeout and the longest election fit into the 2 s within which commits resume after a crash.
const readOnlySlotTimeout = 250 * time.Millisecond

// slotHolder is a node that may have attempts of earlier terms in flight.
type slotHolder struct {
	hasAnswered bool
	// lastContactTime is that of its last answer, or of the term's start.
	lastContactTime, nextQueryTime time.Duration
}

func (q *endpointQueue) countInheritedSlots() (count int) {
	for _, slotCount := range q.inheritedSlotCounts {
		count += slotCount
	}
	return count
}

// assumeInheritedAttempt ignores platform.NoSlot.
func (f *Scheduler) assumeInheritedAttempt(queue *endpointQueue, slot int) {
	if slot != platform.NoSlot && !f.slotHolders[slot].hasAnswered {
		queue.inheritedSlotCounts[slot]++
	}
}

func (f *Scheduler) updateInheritedSlots(now time.Duration) {
	for slot := range f.slotHolders {
		holder := &f.slotHolders[slot]
		silence := now - holder.lastContactTime
		needsQuery := !holder.hasAnswered && silence < minClaimantTimeout
		for _, queue := range f.endpoints {
			if queue.inheritedSlotCounts[slot] == 0 {
				continue
			}
			endpoint := f.getEndpoint(queue.name)
			if f.Archive.isStopped[slot] || silence >= endpoint.Timeout || endpoint.ReadOnly && silence >= readOnlySlotTimeout {
				queue.inheritedSlotCounts[slot] = 0
			} else {
				needsQuery = true
			}
		}
		switch {
		case !needsQuery || now < holder.nextQueryTime:
		case slot == f.Self.Slot:
			f.ReceiveAttemptCounts(slot, f.Archive.ReportAttemptCounts())
		default:
			holder.nextQueryTime = now + attemptQueryInterval
			f.SendFrame(platform.NodeID{Group: f.Self.Group, Slot: slot}, &peerpb.Frame{QueriesAttemptCounts: true})
		}
	}
}

// ReceiveAttemptCounts handles the answer of the node in slot. The next query follows at the next tick.
func (f *Scheduler) ReceiveAttemptCounts(slot int, counts *peerpb.AttemptCounts) {
	f.slotHolders[slot] = slotHolder{hasAnswered: true, lastContactTime: f.Loop.Now()}
	for _, queue := range f.endpoints {
		queue.inheritedSlotCounts[slot] = 0
	}
	for _, endpoint := range counts.Endpoints {
		f.ensureQueue(endpoint.Name).inheritedSlotCounts[slot] = int(endpoint.AttemptCount)
	}
}

// RecordLeader takes the slot of each other node that is known to lead.
func (a *LedgerArchive) RecordLeader(slot int) { a.lastLeaderSlot, a.isStopped[slot] = slot, false }

// RecordRefusal takes the slot of a peer that has refused a connection.
func (a *LedgerArchive) RecordRefusal(slot int) { a.isStopped[slot] = true }

// addAttemptCount counts attempts of ended terms.
func (a *LedgerArchive) addAttemptCount(endpointName string, difference int) {
	index := slices.IndexFunc(a.attemptCounts, func(endpoint *peerpb.AttemptCounts_Endpoint) bool { return endpoint.Name == endpointName })
	if index < 0 {
		index, a.attemptCounts = len(a.attemptCounts), append(a.attemptCounts, &peerpb.AttemptCounts_Endpoint{Name: endpointName})
	}
	a.attemptCounts[index].AttemptCount += uint32(difference)
}

// ReportAttemptCounts answers a later leader's query.
func (a *LedgerArchive) ReportAttemptCounts() *peerpb.AttemptCounts {
	counts := &peerpb.AttemptCounts{}
	for _, endpoint := range a.attemptCounts {
		if endpoint.AttemptCount > 0 {
			counts.Endpoints = append(counts.Endpoints, &peerpb.AttemptCounts_Endpoint{Name: endpoint.Name, AttemptCount: endpoint.AttemptCount})
		}
	}
	return counts
}
