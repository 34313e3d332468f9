package engine

import (
	"math"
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
// State.cancellationRequests holds (transaction number, time of the request, time of the last barrier that found a fence),
// and the items of the tags below.
const (
	// lateMessageTag has (transaction number, 0, 0) once the transaction was granted a late message.
	lateMessageTag = 1 << 62
	// competingChoiceTag has (transaction number, 0, 0) once the reply to a suspended fetch could have preceded a choice.
	competingChoiceTag = 2 << 62
	// unlistedFenceTag has (owner, earliest time of the prepare, time of the barrier) for the last report that omitted waiters.
	unlistedFenceTag = 3 << 62

	// reportingBarrier is the operation ID of such a barrier.
	reportingBarrier = 1
	// maxFenceReportVisits bounds the fences and waiters that one barrier visits.
	maxFenceReportVisits = 2048
)

// requestCancellation applies an element of Entry.cancellation_requests. It does not decode the transaction.
func (s *State) requestCancellation(id string) {
	if number, isOpen := s.FindTransactionNumber(id); isOpen && !hasKey(&s.cancellationRequests, number) {
		s.cancellationRequests.Insert(memory.Item{Key: number, Rank: uint64(s.root.Time)})
	}
}

func (s *State) findRequestItem(key uint64) (item memory.Item, exists bool) {
	if s.cancellationRequests.GetCount() > 0 {
		item, exists = s.cancellationRequests.SeekKey(key, 0)
		if exists {
			return item, true
		}
	}
	return memory.Item{}, false
}

func (s *State) deleteRequestItem(key uint64) (isDeleted bool) {
	item, exists := s.findRequestItem(key)
	if exists {
		s.cancellationRequests.Delete(item)
	}
	return exists
}

func (s *State) hasCancellationRequests() bool {
	first, exists := s.cancellationRequests.Seek(memory.Item{})
	return exists && first.Key < lateMessageTag
}

func (s *State) deleteCancellationRequest(number uint64) {
	if !s.deleteRequestItem(number) {
		return
	}
	s.deleteRequestItem(lateMessageTag | number)
	s.deleteRequestItem(competingChoiceTag | number)
	if !s.hasCancellationRequests() {
		for owner := range uint64(s.groupCount) {
			s.deleteRequestItem(unlistedFenceTag | owner)
		}
	}
}

// ListCancellationRequests returns copies of the IDs of the transactions whose cancellation waits.
func (s *State) ListCancellationRequests() (ids []string) {
	requests := &s.cancellationRequests
	for item, exists := requests.Seek(memory.Item{}); exists; item, exists = requests.Seek(getSuccessor(item)) {
		if item.Key >= lateMessageTag {
			break
		}
		ids = append(ids, strings.Clone(s.getTransactionID(item.Key)))
	}
	return ids
}

// GetFenceReportTime returns the time of the last barrier that has found a prepared message which may precede the
// cancellation request of t, or zero.
func (s *State) GetFenceReportTime(t *Transaction) int64 {
	request, exists := s.findRequestItem(t.Number)
	if !exists {
		return 0
	}
	reportTime := request.Value
	for _, owner := range s.ListMessageOwners(t) {
		if unlisted, _ := s.findRequestItem(unlistedFenceTag | uint64(owner)); unlisted.Rank <= request.Rank {
			reportTime = max(reportTime, unlisted.Value)
		}
	}
	return int64(reportTime)
}

// reportFences sends a REPORT_FENCE for each waiter of home that is among the first candidates of a prepared channel
// message. Subscribers have their own copies of prepared publications. If the bounds omit a waiter that a message may
// reach, one report for barrierTransaction stands for all waiters.
func (s *State) reportFences(home int) {
	sendReport := func(number uint64, acceptTime int64) {
		report := s.newGroupMessage(kindReportFence, number)
		report.timestamp = max(0, s.getAcceptTime()-acceptTime)
		s.sendMessage(home, report)
	}
	budget, unlistedTime := maxFenceReportVisits, int64(math.MaxInt64)
	for fence, exists := s.fences.Seek(memory.Item{}); exists; fence, exists = s.fences.Seek(getSuccessor(fence)) {
		budget--
		if budget < 0 {
			unlistedTime = 0 // The age of the remaining fences is unknown.
			break
		}
		m := s.messages.findRecord(fence.Rank)
		if !m.IsPrepared || isTopic(m.Content.Address) {
			continue
		}
		var position uint64
		for remainingCount := min(wakeUpQuantum, budget); ; remainingCount-- {
			waiter, isFound := s.indexes.waiters.seekCandidate(fence.Key, m.Content, position)
			if !isFound {
				break
			}
			if remainingCount == 0 {
				unlistedTime = min(unlistedTime, m.AcceptTime)
				break
			}
			budget, position = budget-1, waiter.Rank+1
			if waiterHome, number := splitReference(waiter.Value); waiterHome == home {
				sendReport(number, m.AcceptTime)
			}
		}
	}
	if unlistedTime != math.MaxInt64 {
		sendReport(barrierTransaction, unlistedTime)
	}
}

// handleFenceReport ignores a message that was certainly prepared after the request, so that a busy key does not prolong
// the wait. The owner has measured its age after the barrier was sent.
func (s *State) handleFenceReport(owner int, report *groupMessage) {
	barrierTime := s.root.Streams[owner].PendingBarrierTime
	prepareTime := uint64(max(0, barrierTime-report.timestamp))
	if report.transaction == barrierTransaction && s.hasCancellationRequests() {
		key := unlistedFenceTag | uint64(owner)
		s.deleteRequestItem(key)
		s.cancellationRequests.Insert(memory.Item{Key: key, Rank: prepareTime, Value: uint64(barrierTime)})
	} else if item, exists := s.findRequestItem(report.transaction); exists && prepareTime <= item.Rank {
		s.cancellationRequests.Delete(item)
		item.Value = max(item.Value, uint64(barrierTime))
		s.cancellationRequests.Insert(item)
	}
}
