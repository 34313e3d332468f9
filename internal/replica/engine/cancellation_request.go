package engine

import (
	"strings"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// From format version 4 on, a cancellation that has to wait for earlier work is logged as a request, so that every later
// leader continues it. The request ends with a cancellation or with its transaction.
//
// A message whose commit is already reported may still be prepared at its owner. While a group has requests, its
// barriers therefore ask for the waits that such a fence concerns. The answer to the barrier itself is not delayed,
// because reads and retention depend on it.
//
// State.cancellationRequests holds (transaction number, time of the request, time of the last barrier that found a fence).
const (
	// reportingBarrier is the operation ID of such a barrier.
	reportingBarrier = 1
	// maxFenceReportVisits bounds the fences and waiters that one barrier visits.
	maxFenceReportVisits = 2048
)

// requestCancellation applies an element of Entry.cancellation_requests. It does not decode the transaction.
func (s *State) requestCancellation(id string) {
	if number, isOpen := s.FindTransactionNumber(id); isOpen && s.HasVersion4() && !hasKey(&s.cancellationRequests, number) {
		s.cancellationRequests.Insert(memory.Item{Key: number, Rank: uint64(s.root.Time)})
	}
}

func (s *State) deleteCancellationRequest(number uint64) {
	if s.cancellationRequests.GetCount() == 0 {
		return
	}
	if item, exists := s.cancellationRequests.SeekKey(number, 0); exists {
		s.cancellationRequests.Delete(item)
	}
}

// ListCancellationRequests returns copies of the IDs of the transactions whose cancellation waits.
func (s *State) ListCancellationRequests() (ids []string) {
	requests := &s.cancellationRequests
	for item, exists := requests.Seek(memory.Item{}); exists; item, exists = requests.Seek(getSuccessor(item)) {
		ids = append(ids, strings.Clone(s.getTransactionID(item.Key)))
	}
	return ids
}

// GetFenceReportTime returns the time of the last barrier that has found a prepared message which may precede the
// cancellation request of t, or zero.
func (s *State) GetFenceReportTime(t *Transaction) int64 {
	if item, exists := s.cancellationRequests.SeekKey(t.Number, 0); exists {
		return int64(item.Value)
	}
	return 0
}

// reportFences sends a REPORT_FENCE for each waiter of home that is among the first candidates of a prepared channel
// message. Subscribers have their own copies of prepared publications.
func (s *State) reportFences(home int) {
	var addressHash uint64
	budget, candidateLimit := maxFenceReportVisits, wakeUpQuantum
	for fence, exists := s.fences.Seek(memory.Item{}); exists && budget > 0; fence, exists = s.fences.Seek(getSuccessor(fence)) {
		budget--
		if fence.Key != addressHash {
			addressHash, candidateLimit = fence.Key, wakeUpQuantum
		}
		candidateLimit++ // Each earlier message of the key may take one waiter.
		m := s.messages.findRecord(fence.Rank)
		if !m.IsPrepared || isTopic(m.Content.Address) {
			continue
		}
		var position uint64
		for range min(candidateLimit, budget) {
			waiter, isFound := s.indexes.waiters.seekCandidate(addressHash, m.Content, position)
			if !isFound {
				break
			}
			budget, position = budget-1, waiter.Rank+1
			if waiterHome, number := splitReference(waiter.Value); waiterHome == home {
				report := s.newGroupMessage(kindReportFence, number)
				report.timestamp = max(0, s.getAcceptTime()-m.AcceptTime)
				s.sendMessage(home, report)
			}
		}
	}
}

// handleFenceReport ignores a message that was certainly prepared after the request, so that a busy key does not prolong
// the wait. The owner has measured its age after the barrier was sent.
func (s *State) handleFenceReport(owner int, report *groupMessage) {
	item, exists := s.cancellationRequests.SeekKey(report.transaction, 0)
	if barrierTime := s.root.Streams[owner].PendingBarrierTime; exists && barrierTime-report.timestamp <= int64(item.Rank) {
		s.cancellationRequests.Delete(item)
		item.Value = max(item.Value, uint64(barrierTime))
		s.cancellationRequests.Insert(item)
	}
}
