package channel

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// addTopicWait reports whether the topic key at address is the first of h that belongs to its group, unless that is this one.
func (s *State) addTopicWait(h *holds.Hold, address []byte) bool {
	owner := s.GetOwner(address)
	if owner == s.Group || h.FindTopicWait(owner) != nil {
		return false
	}
	h.TopicWaits = append(h.TopicWaits, holds.TopicWait{Owner: owner})
	return true
}

// startTopicWait is called for each topic key of a new waiter.
func (s *State) startTopicWait(p *holds.Participation, h *holds.Hold, address []byte) {
	s.addSubscriptionWaiter(address)
	if s.addTopicWait(h, address) {
		start := s.exchange.NewMessage(exchange.KindStart, p.Number)
		start.OperationID, start.StartTime = h.ID, s.GetIssueTime()
		s.exchange.WriteTimeout(start, p.FindPending(h.ID))
		s.exchange.SendMessage(s.GetOwner(address), start)
	}
}

// HandleStart reports the start and the timeout of a wait on this group's clock.
func (s *State) HandleStart(home int, start *exchange.Message) {
	reply, timeout := s.exchange.NewMessage(exchange.KindStarted, start.Transaction), s.exchange.ReadTimeout(start)
	reply.OperationID, reply.Timeout, reply.StartTime = start.OperationID, start.Timeout, s.ConvertIssueTime(start.StartTime)
	reply.Timestamp, reply.MonotonicTime = timeout.Time, timeout.MonotonicTime
	s.exchange.SendMessage(home, reply)
	if timeout.Time >= core.UnconvertedCutoff {
		s.timers.Insert(timers.New(timeout.Time, timers.TopicTimeout, start.OperationID, core.NewReference(home, start.Transaction)))
	}
}

// ConvertTopicCutoff answers a START again at the resumption of a restore, before any publication can be too late for it.
func (s *State) ConvertTopicCutoff(timer timers.Timer) {
	home, number := core.SplitReference(timer.Subject)
	s.HandleStart(home, &exchange.Message{Transaction: number, OperationID: timer.GetOperationID(), Timestamp: core.RemoveCutoffMark(timer.GetTime())})
}

// HandleStarted lets a waiter receive the copies from owner.
func (s *State) HandleStarted(owner int, reply *exchange.Message) {
	p, h := s.holds.ModifyWait(core.NewReference(s.Group, reply.Transaction), reply.OperationID)
	w := h.FindTopicWait(owner)
	if w == nil || reply.StartTime == 0 {
		return
	}
	w.StartTime, w.Timeout = cmp.Or(w.StartTime, reply.StartTime), core.DueTime{Time: reply.Timestamp, MonotonicTime: reply.MonotonicTime}
	if h.IsScanning() {
		clear(h.ScanRanks)
	} else if s.retryReceiver(p, h) == receiveGranted {
		return
	}
	s.expireTopicWait(p, h, w)
}

// ExpireTopicWaits is called when the timer of h has fired.
func (s *State) ExpireTopicWaits(p *holds.Participation, h *holds.Hold) {
	for i := range h.TopicWaits {
		h.TopicWaits[i].IsDue = true
		s.expireTopicWait(p, h, &h.TopicWaits[i])
	}
}

// expireTopicWait has no effect until w has started, is due, and has a timeout on the clock of its owner.
func (s *State) expireTopicWait(p *holds.Participation, h *holds.Hold, w *holds.TopicWait) {
	if w.IsDue && w.StartTime != 0 && w.Timeout.Time < core.UnconvertedCutoff {
		s.sendExpire(w.Owner, p.Number, h.ID, w.Timeout)
	}
}

func (s *State) expireCopy(m *StoredMessage) {
	s.sendExpire(s.GetOwner(m.Content.Address), m.Number, exchange.CopyOperation, core.DueTime{Time: m.OriginExpiryTime, MonotonicTime: m.OriginMonotonicTime})
}

func (s *State) sendExpire(owner int, number uint64, operationID uint32, due core.DueTime) {
	expiry := s.exchange.NewMessage(exchange.KindExpire, number)
	expiry.OperationID, expiry.Timestamp, expiry.MonotonicTime = operationID, due.Time, due.MonotonicTime
	s.exchange.SendMessage(owner, expiry)
}

// isCopyInTime reports whether, by the clock of its owner, the publication of the copy m was accepted before the timeout
// of h and had not expired at its start.
func (s *State) isCopyInTime(h *holds.Hold, m *StoredMessage) bool {
	startTime, timeoutTime := h.StartTime, h.TimeoutTime
	if owner := s.GetOwner(m.Content.Address); owner != s.Group {
		w := h.FindTopicWait(owner)
		if w == nil && h.Position != 0 && s.GetMapChangeCount() > 0 {
			w = new(inheritTopicWait(h, owner))
		}
		if w == nil || w.StartTime == 0 {
			return false
		}
		startTime, timeoutTime = w.StartTime, w.Timeout.Time
	}
	return (timeoutTime == 0 || m.AcceptTime < timeoutTime) && (m.HasDefaultTtl || m.IsPrepared || startTime < m.OriginExpiryTime)
}

// ConfirmCopyExpiry is called when the TTL of a copy has ended on the clock of its owner.
func (s *State) ConfirmCopyExpiry(sequence uint64) {
	if m := s.messages.ModifyRecord(sequence); m != nil {
		m.AwaitsOwner = false
		s.setExpiryTime(m, s.GetTimerTime()+1) // It follows the start of every present waiter.
	}
}
