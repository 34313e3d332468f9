package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
)

// A message without an explicit TTL must not expire while its recipient is open and may still receive it.
// At the end of the default TTL, the group therefore asks the home group of each key part in turn whether that part is
// the ID of an open transaction. The message stays available meanwhile.
//
// A program can also wait on any other key. From format version 4 on, the group then asks every group in turn for an
// open transaction that has started within the original TTL or before, and whose deployment declares the channel or topic.
// That extension ends early if memory is short; see eviction.go.

// recipientQueryInterval is the time by which an open recipient extends a TTL.
const recipientQueryInterval = 24 * time.Hour

// An outbox of queryOutboxBytesPerWork times the work budget gets no query for an evictable message. Such queries outlast
// their messages, so the message limit does not bound them. The group counts as having a recipient instead.
const queryOutboxBytesPerWork = 8 << 10

// expireMessage is called when the timer of m has fired.
func (s *State) expireMessage(m *storedMessage) { s.queryRecipient(m, 0) }

func (s *State) queryRecipient(m *storedMessage, keyPartIndex uint32) {
	var keyParts []string
	if m.HasDefaultTtl {
		_, keyParts = keyspace.SplitAddress(m.Content.Address)
	}
	if offset := int(keyPartIndex) - len(keyParts); m.HasDefaultTtl && offset >= 0 && offset < s.groupCount {
		s.retained.Insert(newSurplusItem(m))
		group := (s.group + offset) % s.groupCount
		if int(s.root.Streams[group].UnacknowledgedBytes) >= s.workBudget*queryOutboxBytesPerWork {
			s.extendDefaultTTL(m)
			return
		}
		// AcceptTime is zero while a restore holds the timers.
		acceptTime := cmp.Or(m.AcceptTime, s.root.Restoration.GetResumptionTime())
		s.sendMessage(group, &groupMessage{kind: kindQueryRecipient, recipient: &enginepb.RecipientQuery{
			Message: m.Number, KeyPartIndex: keyPartIndex, Address: m.Content.Address,
			StartTime: acceptTime + limits.DefaultMessageTTL.Microseconds(),
		}})
		return
	}
	if int(keyPartIndex) >= len(keyParts) {
		m.HasDefaultTtl = false
		s.retained.Delete(newSurplusItem(m))
		s.updateMessageIndex(m)
		return
	}
	query := &enginepb.RecipientQuery{Message: m.Number, KeyPartIndex: keyPartIndex, KeyPart: keyParts[keyPartIndex]}
	s.sendMessage(s.getHome(query.KeyPart), &groupMessage{kind: kindQueryRecipient, recipient: query})
}

func (s *State) handleRecipientQuery(source int, query *enginepb.RecipientQuery) {
	_, isOpen := s.FindTransactionNumber(query.KeyPart)
	isOpen = isOpen || (len(query.Address) > 0 && s.hasPossibleRecipient(query))
	report := &enginepb.RecipientQuery{Message: query.Message, KeyPartIndex: query.KeyPartIndex, IsOpen: isOpen}
	s.sendMessage(source, &groupMessage{kind: kindReportRecipient, recipient: report})
}

func (s *State) hasPossibleRecipient(query *enginepb.RecipientQuery) bool {
	name, _ := keyspace.SplitAddress(query.Address)
	return slices.ContainsFunc(s.root.Deployments, func(deployment *enginepb.Deployment) bool {
		declaredNames := deployment.Manifest.GetChannels()
		if isTopic(query.Address) {
			declaredNames = deployment.Manifest.GetTopics()
		}
		return s.indexes.startDays.hasStartBefore(deployment.Number, query.StartTime) && slices.Contains(declaredNames, name)
	})
}

func (s *State) handleRecipientReport(report *enginepb.RecipientQuery) {
	m := s.messages.modifyRecord(report.Message)
	switch {
	// A message that was unlisted and listed again has fired its timer twice, and gets two reports.
	case m == nil || !m.HasDefaultTtl || m.ExpiryTime > s.root.Time:
	case report.IsOpen:
		if _, keyParts := keyspace.SplitAddress(m.Content.Address); int(report.KeyPartIndex) < len(keyParts) {
			s.retained.Delete(newSurplusItem(m))
		}
		s.extendDefaultTTL(m)
	default:
		s.queryRecipient(m, report.KeyPartIndex+1)
	}
}

func (s *State) extendDefaultTTL(m *storedMessage) {
	s.setExpiryTime(m, s.root.Time+recipientQueryInterval.Microseconds())
	if !m.isCopy() {
		s.renewReceipt(m)
	}
}

// setRenewalTime replaces the timer that renews the receipt of the message of h. dueTime is zero for none.
func (s *State) setRenewalTime(p *participation, h *hold, dueTime int64) {
	if h.startTime != 0 {
		s.timers.Delete(newTimer(h.startTime, timerHeldMessage, h.id, p.getReference()))
	}
	h.startTime = dueTime
	if dueTime != 0 {
		s.timers.Insert(newTimer(dueTime, timerHeldMessage, h.id, p.getReference()))
	}
}

// renewHeldMessage is called beyond the default TTL of a granted message, which an abort would make available again.
func (s *State) renewHeldMessage(p *participation, operationID uint32) {
	h := p.findHold(operationID)
	if h == nil || h.message == 0 || h.isRejected {
		return
	}
	var renewed storedMessage
	renewed.Number, renewed.Content = h.message, h.owned.content
	renewed.ExpiryTime = s.root.Time + recipientQueryInterval.Microseconds()
	if renewed.Content == nil {
		m := s.messages.findRecord(h.message)
		renewed.Content, renewed.ConsumerCount = m.Content, m.ConsumerCount
	}
	s.renewReceipt(&renewed)
	s.setRenewalTime(p, h, renewed.ExpiryTime)
}

// renewReceipt lets the deduplication of the ID of m last as long as its extended TTL.
func (s *State) renewReceipt(m *storedMessage) {
	digest := deduplication.HashMessageID(m.Content)
	receipt := &historypb.MessageReceipt{
		Digest: digest[:], ExpiryTime: m.ExpiryTime,
		ContentDigest: deduplication.HashMessage(&enginepb.Message{Content: m.Content, Consumers: m.ConsumerCount}),
	}
	if m.Number <= s.root.LastVersion2Sequence {
		receipt.ContentDigest = 0 // The original number of consumers is unknown.
	}
	s.result.Block.Messages = append(s.result.Block.Messages, receipt)
	s.blockBuilder.addReceipt(receipt)
}
