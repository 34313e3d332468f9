package engine

import (
	"cmp"
	"fmt"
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
// A program can also wait on any other key. The group then asks every group in turn for an
// open transaction that has started within the original TTL or before, and whose deployment declares the channel or topic.

// recipientQueryInterval is the time by which an open recipient extends a TTL.
const recipientQueryInterval = 24 * time.Hour

const (
	retainedByRecipient  = enginepb.RetentionCause_RETENTION_CAUSE_RECIPIENT
	retainedByDeployment = enginepb.RetentionCause_RETENTION_CAUSE_DEPLOYMENT
	retainedByQuery      = enginepb.RetentionCause_RETENTION_CAUSE_QUERY
	retainedByWait       = enginepb.RetentionCause_RETENTION_CAUSE_WAIT
)

// shortDigestBytes of a deployment's digest identify it for an operator.
const shortDigestBytes = 6

func (s *State) queryRecipient(m *storedMessage, keyPartIndex uint32) {
	var keyParts []string
	if m.HasDefaultTtl {
		_, keyParts = keyspace.SplitAddress(m.Content.Address)
	}
	offset := int(keyPartIndex) - len(keyParts)
	if !m.HasDefaultTtl || offset >= s.groupCount {
		m.HasDefaultTtl = false
		s.updateMessageIndex(m)
		return
	}
	query, group := &enginepb.RecipientQuery{Message: m.Number, KeyPartIndex: keyPartIndex}, (s.group+offset)%s.groupCount
	if offset < 0 {
		query.KeyPart, group = keyParts[keyPartIndex], s.getHome(keyParts[keyPartIndex])
	} else {
		query.Address, query.StartTime = m.Content.Address, s.getLogTime(cmp.Or(m.AcceptTime, s.root.Time)+limits.DefaultMessageTTL.Microseconds())
	}
	s.setRetention(m, &enginepb.MessageRetention{Cause: retainedByQuery, Group: uint32(group)})
	s.sendMessage(group, &groupMessage{kind: kindQueryRecipient, recipient: query})
}

func (s *State) setRetention(m *storedMessage, retention *enginepb.MessageRetention) {
	if m.Listed {
		s.indexes.messages.buffer.updateShare(m, -1)
		defer s.indexes.messages.buffer.updateShare(m, 1)
	}
	m.Retention, m.modified = retention, true
}

func (s *State) handleRecipientQuery(source int, query *enginepb.RecipientQuery) {
	report := &enginepb.RecipientQuery{Message: query.Message, KeyPartIndex: query.KeyPartIndex}
	if len(query.Address) == 0 {
		_, report.IsOpen = s.FindTransactionNumber(query.KeyPart)
	} else if index := s.findRecipientDeployment(query); index >= 0 {
		report.IsOpen, report.Deployment = true, fmt.Sprintf("%.*x", shortDigestBytes, s.root.Deployments[index].Digest)
	}
	s.sendMessage(source, &groupMessage{kind: kindReportRecipient, recipient: report})
}

// findRecipientDeployment returns an index of Root.deployments, or -1.
func (s *State) findRecipientDeployment(query *enginepb.RecipientQuery) int {
	name, _ := keyspace.SplitAddress(query.Address)
	return slices.IndexFunc(s.root.Deployments, func(deployment *enginepb.Deployment) bool {
		declaredNames := deployment.Manifest.GetChannels()
		if isTopic(query.Address) {
			declaredNames = deployment.Manifest.GetTopics()
		}
		return s.indexes.startDays.hasStartBefore(deployment.Number, query.StartTime) && slices.Contains(declaredNames, name)
	})
}

func (s *State) handleRecipientReport(source int, report *enginepb.RecipientQuery) {
	m := s.messages.modifyRecord(report.Message)
	switch {
	// A message that was unlisted and listed again has fired its timer twice, and gets two reports.
	case m == nil || !m.HasDefaultTtl || m.ExpiryTime > s.root.Time:
	case report.IsOpen:
		retention := &enginepb.MessageRetention{Cause: retainedByDeployment, Group: uint32(source), Deployment: report.Deployment}
		if _, keyParts := keyspace.SplitAddress(m.Content.Address); int(report.KeyPartIndex) < len(keyParts) {
			retention.Cause, retention.Transaction = retainedByRecipient, keyParts[report.KeyPartIndex]
		}
		s.setRetention(m, retention)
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
	s.result.Block.Messages = append(s.result.Block.Messages, receipt)
	s.blockBuilder.addReceipt(receipt)
}
