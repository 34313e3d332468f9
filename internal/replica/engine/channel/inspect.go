package channel

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The engine never deletes a message that a transaction may need, so a full buffer refuses senders. This file lets an
// operator see what retains the messages, and delete them.

// bufferIndex is derived from the listed messages. Apply does not read it.
type bufferIndex struct {
	// sequences holds (sequence, 0) for each listed message that is neither a copy nor prepared.
	sequences memory.Timeline
	// shares lists the values of sharesByKey. Their number is bounded by the names, groups and deployments.
	shares      []*BufferShare
	sharesByKey map[bufferShareKey]*BufferShare
}

type bufferShareKey struct {
	nameHash   uint64
	cause      enginepb.RetentionCause
	group      uint32
	deployment string
}

// BufferShare sums the listed messages of one channel or topic that have the same cause of retention.
type BufferShare struct {
	// Source names the channel or topic, and Retention is a result of DescribeRetention.
	Source, Retention string
	ByteCount         int
	nameHash          uint64
}

// updateMessage adds m if sign is 1, and removes it if sign is -1.
func (x *bufferIndex) updateMessage(m *StoredMessage, sign int) {
	if m.IsPrepared {
		return
	}
	if event := (memory.Event{Time: m.Number}); !m.isCopy() && sign > 0 {
		x.sequences.Insert(event)
	} else if !m.isCopy() {
		x.sequences.Delete(event)
	}
	x.updateShare(m, sign)
}

func (x *bufferIndex) updateShare(m *StoredMessage, sign int) {
	address, retention := m.Content.Address, m.Retention
	key := bufferShareKey{xxh3.Hash(keyspace.TrimKey(address)), retention.GetCause(), retention.GetGroup(), retention.GetDeployment()}
	share := x.sharesByKey[key]
	if share == nil {
		name, _ := keyspace.SplitAddress(address)
		key.deployment = strings.Clone(key.deployment) // The original shares memory with the record.
		share = &BufferShare{
			nameHash:  key.nameHash,
			Source:    fmt.Sprintf("%s %q", programtext.FormatAddressKind(address), name),
			Retention: DescribeRetention(&enginepb.MessageRetention{Cause: key.cause, Group: key.group, Deployment: key.deployment}),
		}
		if x.sharesByKey == nil {
			x.sharesByKey = map[bufferShareKey]*BufferShare{}
		}
		x.sharesByKey[key], x.shares = share, append(x.shares, share)
	}
	share.ByteCount += sign * m.Content.SizeVT()
}

// GetLargestBufferShare returns an empty share if no message is listed.
func (s *State) GetLargestBufferShare() BufferShare {
	largest := BufferShare{Source: "all channels and topics", Retention: DescribeRetention(nil)}
	for _, share := range s.listed.buffer.shares {
		if share.ByteCount > largest.ByteCount {
			largest = *share
		}
	}
	return largest
}

// DescribeRetention returns a noun phrase that completes "retained by". retention may be nil.
func DescribeRetention(retention *enginepb.MessageRetention) string {
	switch retention.GetCause() {
	case retainedByRecipient:
		if retention.Transaction == "" {
			return fmt.Sprintf("open transactions of group %d that the keys name", retention.Group)
		}
		return fmt.Sprintf("the open transaction %q", retention.Transaction)
	case retainedByDeployment:
		return fmt.Sprintf("open transactions of deployment %s in group %d", retention.Deployment, retention.Group)
	case retainedByQuery:
		return fmt.Sprintf("an unanswered query to group %d", retention.Group)
	case retainedByWait:
		return "a wait that began within the TTL"
	}
	return "the TTL"
}

// BufferedMessage is a copy of a listed message.
type BufferedMessage struct {
	*enginepb.StoredMessage
	Sequence uint64
}

// MessageSlice is a part of a scan of the buffer. NextSequence is zero at the end.
type MessageSlice struct {
	Messages     []BufferedMessage
	NextSequence uint64
}

// ScanMessages copies the available messages of this group's keys from firstSequence on. It stops once it has visited
// maxCount messages or maxBytes.
func (s *State) ScanMessages(firstSequence uint64, maxCount, maxBytes int) (slice MessageSlice) {
	sequences := &s.listed.buffer.sequences
	event, exists := sequences.Seek(memory.Event{Time: firstSequence})
	for ; exists; event, exists = sequences.Seek(memory.Event{Time: event.Time + 1}) {
		if maxCount <= 0 || maxBytes <= 0 {
			slice.NextSequence = event.Time
			break
		}
		message := s.copyMessage(event.Time)
		maxCount, maxBytes = maxCount-1, maxBytes-message.Content.SizeVT()
		if message.RemainingCount > 0 || progress.IsTopic(message.Content.Address) {
			slice.Messages = append(slice.Messages, BufferedMessage{message, event.Time})
		}
	}
	return slice
}

// DeleteBufferedMessage is an operator's command. The grants of the message remain.
func (s *State) DeleteBufferedMessage(sequence uint64) {
	switch m := s.messages.ModifyRecord(sequence); {
	case m == nil || !m.Listed || m.IsPrepared || m.isCopy():
	case progress.IsTopic(m.Content.Address):
		s.forwardDiscard(m)
		s.deleteMessage(m)
	case m.RemainingCount > 0:
		m.RemainingCount, m.HasDefaultTtl = 0, false
		s.setExpiryTime(m, min(m.ExpiryTime, s.GetTimerTime()))
		s.startWakeUp(m) // It ends at once, and resumes the waiters that m has blocked.
	}
}

// GetSourceBytes returns the size of the listed messages of the channel or topic of address.
func (s *State) GetSourceBytes(address []byte) (byteCount int) {
	nameHash := xxh3.Hash(keyspace.TrimKey(address))
	for _, share := range s.listed.buffer.shares {
		if share.nameHash == nameHash {
			byteCount += share.ByteCount
		}
	}
	return byteCount
}

// GetBufferedBytes returns the approximate size of the listed messages of sender.
func (s *State) GetBufferedBytes(sender string) int {
	return s.listed.bytesBySender[xxh3.HashString(sender)]
}

// FindWaiterPriority reports whether content passes the filter of one of the first candidates among its key's waiters.
func (s *State) FindWaiterPriority(content *enginepb.MessageContent) (priority int, exists bool) {
	addressHash, position := s.HashAddress(content.Address), uint64(0)
	for range tasks.Quantum {
		waiter, exists := s.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			break
		}
		p, h := s.holds.FindWaiter(waiter)
		for c := range h.VisitCases {
			if progress.MatchesCase(content, &c) {
				return int(p.GetPriority()), true
			}
		}
		position = waiter.Position + 1
	}
	return 0, false
}

// ListSubscribedGroups returns the groups that subscribe to the topic key at address.
func (s *State) ListSubscribedGroups(address []byte) (groups []int) {
	var list enginepb.Subscribers
	s.subscribers.Read(address, &list)
	for _, subscriber := range list.Subscribers {
		groups = append(groups, int(subscriber.Group))
	}
	return groups
}

const maxCopiedMessagesPerKey = 16

// ListedMessage is a message on the key of Case.
type ListedMessage struct {
	*enginepb.StoredMessage
	Number uint64
	Case   *programpb.SelectCase
}

func (s *State) copyMessage(sequence uint64) *enginepb.StoredMessage {
	copied := &enginepb.StoredMessage{}
	tables.DecodeMessage(wire.Encode(s.messages.PeekRecord(sequence, &StoredMessage{})), copied)
	return copied
}

// CopyGrantedContent returns the message of h, which is granted and not rejected.
func (s *State) CopyGrantedContent(h *holds.Hold) *enginepb.MessageContent {
	if h.Owned.Content == nil {
		return s.copyMessage(h.Message).Content
	}
	copied := &enginepb.MessageContent{}
	tables.DecodeMessage(wire.Encode(h.Owned.Content), copied)
	return copied
}

// CopyListedMessages returns the oldest messages on the key of c. It subtracts those that it visits from messageBudget.
func (s *State) CopyListedMessages(c *programpb.SelectCase, messageBudget *int) (listed []ListedMessage, hasMore bool) {
	index, addressHash := s.listed.getReceivable(c.Address), s.HashAddress(c.Address)
	// The publications up to AfterSequence have been received.
	item, exists := index.SeekKey(addressHash, uint64(c.AfterSequence)+1)
	for count := 0; exists && count < maxCopiedMessagesPerKey && *messageBudget > 0; count++ {
		*messageBudget--
		message := s.copyMessage(item.message)
		isAvailable := !message.IsPrepared && (message.RemainingCount > 0 || progress.IsTopic(c.Address))
		if isAvailable && bytes.Equal(message.Content.Address, c.Address) {
			listed = append(listed, ListedMessage{message, item.message, c})
		}
		item, exists = index.Seek(item.getSuccessor())
	}
	return listed, exists
}

// CountPrecedingReceivers counts the waiters on address before position.
func (s *State) CountPrecedingReceivers(address []byte, position uint64) int {
	return holds.CountPrecedingWaiters(s.waiters.byAddress.SeekKey, s.HashAddress(address), position)
}
