package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A message without an explicit TTL must not expire while its recipient is open and may still receive it.
// At the end of the default TTL, the group therefore asks the home group of each key part in turn whether that part is
// the ID of an open transaction. The message stays available meanwhile.
//
// A program can also wait on any other key. The group then asks every group in turn for an
// open transaction that has started within the original TTL or before, and whose deployment declares the channel or topic.

// RecipientQueryInterval is the time by which an open recipient extends a TTL.
const RecipientQueryInterval = 24 * time.Hour

const (
	retainedByRecipient  = enginepb.RetentionCause_RETENTION_CAUSE_RECIPIENT
	retainedByDeployment = enginepb.RetentionCause_RETENTION_CAUSE_DEPLOYMENT
	retainedByQuery      = enginepb.RetentionCause_RETENTION_CAUSE_QUERY
	retainedByWait       = enginepb.RetentionCause_RETENTION_CAUSE_WAIT
)

func (s *State) queryRecipient(m *StoredMessage, keyPartIndex uint32) {
	var keyParts []string
	if m.HasDefaultTtl {
		_, keyParts = keyspace.SplitAddress(m.Content.Address)
	}
	offset := int(keyPartIndex) - len(keyParts)
	if !m.HasDefaultTtl || m.Content.HasRecipient && keyPartIndex > 0 || offset >= s.GroupCount {
		m.HasDefaultTtl = false
		s.updateMessageIndex(m)
		return
	}
	query, group := &enginepb.RecipientQuery{Message: m.Number, KeyPartIndex: keyPartIndex}, (s.Group+offset)%s.GroupCount
	query.MapChangeCount = s.GetMapChangeCount()
	if offset >= 0 && s.ShardMap.CountShards(group) == 0 {
		s.queryRecipient(m, keyPartIndex+1)
		return
	}
	if offset < 0 {
		query.KeyPart, group = keyParts[keyPartIndex], s.GetHome(keyParts[keyPartIndex])
	} else {
		query.Address, query.StartTime = m.Content.Address, s.GetLogTime(cmp.Or(m.AcceptTime, s.Root.Time)+limits.DefaultMessageTTL.Microseconds())
	}
	s.setRetention(m, &enginepb.MessageRetention{Cause: retainedByQuery, Group: uint32(group)})
	s.timers.Insert(s.newReceiptTimer(m.Number))
	s.exchange.SendMessage(group, &exchange.Message{Kind: exchange.KindQueryRecipient, Recipient: query})
}

func (s *State) setRetention(m *StoredMessage, retention *enginepb.MessageRetention) {
	if m.Listed {
		s.listed.buffer.updateShare(m, -1)
		defer s.listed.buffer.updateShare(m, 1)
	}
	m.Retention, m.Modified = retention, true
}

// HandleRecipientReport extends a default TTL, or asks about the next possible recipient.
func (s *State) HandleRecipientReport(source int, report *enginepb.RecipientQuery) {
	m := s.messages.ModifyRecord(report.Message)
	if m == nil || m.HasDefaultTtl { // Otherwise retainMessage may have set an equal timer.
		s.timers.Delete(s.newReceiptTimer(report.Message))
	}
	switch {
	// A message that was unlisted and listed again has fired its timer twice, and gets two reports.
	case m == nil || !m.HasDefaultTtl || m.ExpiryTime > s.Root.Time:
	case report.IsOpen:
		retention := &enginepb.MessageRetention{Cause: retainedByDeployment, Group: uint32(source), Deployment: report.Deployment}
		if _, keyParts := keyspace.SplitAddress(m.Content.Address); int(report.KeyPartIndex) < len(keyParts) {
			retention.Cause, retention.Transaction = retainedByRecipient, keyParts[report.KeyPartIndex]
		}
		s.setRetention(m, retention)
		s.extendDefaultTTL(m)
	case report.MapChangeCount != s.GetMapChangeCount():
		s.queryRecipient(m, 0) // The recipient may have moved to a group that has answered already.
	default:
		s.queryRecipient(m, report.KeyPartIndex+1)
	}
}

func (s *State) extendDefaultTTL(m *StoredMessage) {
	s.setExpiryTime(m, s.renewReceipt(m))
}

// retentionInterval is the time between two checks of an expired message.
const retentionInterval = time.Second

// retainMessage reports whether the expired message m must stay listed for a wait that began within its TTL, but that a
// fence, a scan or another group delays. It then schedules the next check.
func (s *State) retainMessage(m *StoredMessage) bool {
	if !s.hasEarlierWaiter(m) && !s.awaitsSubscriber(m) && !s.awaitsMovingWaiters(m) {
		return false
	}
	// The due time is rounded, so that repeated calls set one timer.
	interval := retentionInterval.Microseconds()
	s.timers.Insert(timers.New((s.GetTimerTime()/interval+1)*interval, timers.Retention, 0, m.Number))
	s.setRetention(m, &enginepb.MessageRetention{Cause: retainedByWait})
	return true
}

// hasEarlierWaiter reports whether a wait that began within the TTL of m may still receive it.
func (s *State) hasEarlierWaiter(m *StoredMessage) bool {
	addressHash, position := s.HashAddress(m.Content.Address), uint64(0)
	for range tasks.Quantum {
		item, exists := s.waiters.seekCandidate(addressHash, m.Content, position)
		if !exists {
			return false
		}
		p, h := s.holds.FindWaiter(item)
		for c := range h.VisitCases {
			if s.canReceive(p, h, &c, m) && uint64(c.AfterSequence) < m.getSequence() {
				return true
			}
		}
		position = item.Position + 1
	}
	return s.blockedReceivers.HasKey(addressHash) || s.scannedAddresses.HasKey(addressHash)
}

// awaitsSubscriber reports whether m is a publication that a subscriber has still to catch up with.
func (s *State) awaitsSubscriber(m *StoredMessage) bool {
	var list enginepb.Subscribers
	return !m.isCopy() && s.subscribers.Read(m.Content.Address, &list) &&
		slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
			return !hasReachedPublication(subscriber, m)
		})
}

// CheckRetention is called when a timers.Retention has fired.
func (s *State) CheckRetention(sequence uint64) {
	if m := s.messages.ModifyRecord(sequence); m != nil {
		s.renewQueriedReceipt(m)
		s.updateMessageIndex(m)
	}
}
