package holds

import (
	"bytes"
	"math"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// A short request or a release can lead to thousands of answers, each of which copies a large value into a record or
// the outbox. An entry copies a bounded number of bytes. The grant of any further answer
// takes effect at once, but its delivery waits in the answerQueue, where equal values are stored once.
//
// The answers of one transaction keep their order. While the disks of its home have a limit, the sequence of a deferred answer
// begins with its priority, so that those which the limit admits can pass the others.
const (
	// maxSmallAnswerBytes covers a message that admission counts as small.
	maxSmallAnswerBytes = 2 << 10
	// While a group has deferred answers, the limit of its new ones is divided by backlogDivisor.
	backlogDivisor = 64
	// No deferred answer is added to an outbox of maxAnswerOutboxBytes, and no new one to twice that.
	maxAnswerOutboxBytes = 8 << 20
	priorityShift        = 56
)

// answerQueue holds the deferred messages to the home groups of transactions.
type answerQueue struct {
	// messages maps a sequence to a group message whose choice has only the operation and the case index.
	// values maps a value key to the rest of a choice.
	messages tables.NumberMap
	values   tables.RecordTable[answerValue, *answerValue]
	byHome   tables.Set[deferredAnswer]
	// The key of byTransaction is a reference, and that of byValue a value key.
	byTransaction, byValue tables.Set[keyedAnswer]

	// valueKeys saves hashing a value once per answer. It lasts for one entry, and has no effect on a result.
	valueKeys map[valueIdentity]uint64
}

type deferredAnswer struct{ home, sequence, valueKey uint64 }

type keyedAnswer struct{ key, sequence uint64 }

// valueIdentity is equal for two choices that share the memory of their value and attributes.
type valueIdentity struct {
	value             *byte
	attributes        **programpb.Attribute
	valueLength       int
	number            int64
	messageID, sender string
}

func (q *answerQueue) hasTransaction(transaction core.Reference) bool {
	return q.byTransaction.HasKey(transaction)
}

// storeValue returns the value key for choice.
func (q *answerQueue) storeValue(choice *programpb.Choice) uint64 {
	identity := valueIdentity{
		unsafe.SliceData(choice.Value), unsafe.SliceData(choice.Attributes), len(choice.Value), choice.Number,
		choice.MessageId, choice.Sender,
	}
	if valueKey, exists := q.valueKeys[identity]; exists {
		return valueKey
	}
	encoded := wire.Encode(&programpb.Choice{
		Value: choice.Value, Attributes: choice.Attributes, Number: choice.Number, MessageId: choice.MessageId,
		Sender: choice.Sender,
	})
	for valueKey := xxh3.Hash(encoded) | 1; ; valueKey += 2 {
		if stored := q.values.FindRecord(valueKey); stored == nil {
			q.values.RecreateRecord(valueKey).encoded = encoded
		} else if !bytes.Equal(stored.encoded, encoded) {
			continue
		}
		if q.valueKeys == nil {
			q.valueKeys = map[valueIdentity]uint64{}
		}
		q.valueKeys[identity] = valueKey
		return valueKey
	}
}

// takeAnswerBytes reports whether this entry can deliver choice to the transaction of p, and then charges its size.
func (s *State) takeAnswerBytes(p *Participation, h *Hold, choice *programpb.Choice) bool {
	q := &s.answers
	if q.hasTransaction(p.GetReference()) {
		return false
	}
	size, limit := choice.SizeVT(), s.GetAnswerByteLimit()
	if size <= progress.MaxFreeChoiceBytes {
		return true
	}
	// A small answer must not queue behind large ones that wait for the disks, since it may end a transaction and free its row.
	groupLimit, priority := s.GetGroupLimit(p.Home), getAnswerPriority(p, h, choice)
	isExempt := size <= maxSmallAnswerBytes && groupLimit.AnswerBytes != math.MaxInt && (!groupLimit.LimitsSmallAnswers || priority == core.MaxPriority)
	if q.byHome.HasKey(uint64(p.Home)) && !isExempt {
		limit /= backlogDivisor
	}
	hasRoom := isExempt || priority >= groupLimit.MinPriority && s.hasRoom(p.Home, s.UsedAnswerBytes)
	if s.UsedAnswerBytes+size > limit || s.Root.Streams[p.Home].UnacknowledgedBytes >= 2*maxAnswerOutboxBytes || !hasRoom {
		return false
	}
	s.UsedAnswerBytes += size
	return true
}

// getAnswerPriority gives a small message on a channel the priority with which it was admitted.
func getAnswerPriority(p *Participation, h *Hold, choice *programpb.Choice) int {
	priority := int(p.GetPriority())
	switch {
	case choice.SizeVT() > maxSmallAnswerBytes:
	case h.Message != 0 && choice.Number == 0:
		return core.MaxPriority
	case priority < core.GetRecordPriority(core.MaxSmallRecordBytes):
		return core.MaxRecordPriority
	}
	return priority
}

// hasRoom reports whether the disks of home can take another answer, after its outbox and usedBytes.
func (s *State) hasRoom(home, usedBytes int) bool {
	return int(s.Root.Streams[home].UnacknowledgedBytes)+usedBytes < s.GetGroupLimit(home).AnswerBytes
}

// deferAnswer queues an ANSWER.
func (s *State) deferAnswer(home, priority int, message *exchange.Message) {
	q, sequence, choice := &s.answers, s.TakeSequence(), message.Choice
	transaction := core.NewReference(home, message.Transaction)
	if q.hasTransaction(transaction) {
		sequence |= q.byTransaction.GetFirstRank(transaction) >> priorityShift << priorityShift
	} else if s.GetGroupLimit(home).AnswerBytes != math.MaxInt {
		sequence |= uint64(priority) << priorityShift
	}
	valueKey := q.storeValue(choice)
	q.byValue.Insert(keyedAnswer{key: valueKey, sequence: sequence})
	message.Choice = &programpb.Choice{Operation: choice.Operation, CaseIndex: choice.CaseIndex, Status: choice.Status}
	q.messages.Put(sequence, message.EncodeStored())
	q.byHome.Insert(deferredAnswer{home: uint64(home), sequence: sequence, valueKey: valueKey})
	q.byTransaction.Insert(keyedAnswer{key: transaction, sequence: sequence})
	s.scheduleAnswers(home)
}

// findDeliverableAnswer returns the first item of the highest priority for a group whose outbox and disks have room.
func (s *State) findDeliverableAnswer(home int) (item deferredAnswer, exists bool) {
	if s.answers.byHome.GetCount() == 0 || s.Root.Streams[home].UnacknowledgedBytes >= maxAnswerOutboxBytes || !s.hasRoom(home, 0) {
		return item, false
	}
	for priority := uint64(s.GetGroupLimit(home).MinPriority); ; priority = item.sequence>>priorityShift + 1 {
		higher, hasHigher := s.answers.byHome.SeekKey(uint64(home), priority<<priorityShift)
		if !hasHigher {
			return item, exists
		}
		item, exists = higher, true
	}
}

// DeliverAnswers is the turn of a tasks.Answers.
func (s *State) DeliverAnswers(home int) (answerCount int) {
	for ; answerCount < tasks.Quantum && s.HasWork() && s.UsedAnswerBytes < s.GetAnswerByteLimit(); answerCount++ {
		item, exists := s.findDeliverableAnswer(home)
		if !exists || !s.hasRoom(home, s.UsedAnswerBytes) {
			break
		}
		s.UsedAnswerBytes += s.deliverAnswer(item)
		s.UsedWork++
		s.FinishCommand()
	}
	s.scheduleAnswers(home)
	return answerCount
}

// ScheduleAllAnswers follows the acknowledgments and the group limits of each entry.
func (s *State) ScheduleAllAnswers() {
	for home := 0; s.answers.byHome.GetCount() > 0 && home < len(s.Root.Streams); home++ {
		s.scheduleAnswers(home)
	}
}

func (s *State) scheduleAnswers(home int) {
	if _, exists := s.findDeliverableAnswer(home); exists {
		s.tasks.Add(tasks.New(tasks.Answers, uint64(home), 0))
	}
}

// deliverAnswer removes an item of byHome, and sends its message unless the transaction has ended. It returns the
// number of bytes that this copies.
func (s *State) deliverAnswer(item deferredAnswer) (byteCount int) {
	q, home, sequence, valueKey := &s.answers, int(item.home), item.sequence, item.valueKey
	encoded, _ := q.messages.Get(sequence)
	message := s.exchange.DecodeStoredMessage(encoded)
	transaction := core.NewReference(home, message.Transaction)
	if p := s.FindParticipation(transaction); p != nil {
		value := q.values.FindRecord(valueKey).encoded
		tables.DecodeMessage(value, message.Choice)
		byteCount = len(value) + p.GetRecordBytes()
		s.exchange.SendMessage(home, message)
	}
	q.messages.Delete(sequence)
	q.byHome.Delete(item)
	q.byTransaction.Delete(keyedAnswer{key: transaction, sequence: sequence})
	q.byValue.Delete(keyedAnswer{key: valueKey, sequence: sequence})
	if !q.byValue.HasKey(valueKey) {
		q.values.DeleteRecord(q.values.FindRecord(valueKey))
		q.valueKeys = nil
	}
	return byteCount
}

// HasDeferredAnswer reports whether an answer to transaction is queued.
func (s *State) HasDeferredAnswer(transaction core.Reference) bool {
	return s.answers.hasTransaction(transaction)
}

// FlushDeferredAnswers sends the queued answers to transaction regardless of any budget.
func (s *State) FlushDeferredAnswers(transaction core.Reference) {
	home, _ := core.SplitReference(transaction)
	for s.answers.hasTransaction(transaction) {
		item, _ := s.answers.byHome.SeekKey(uint64(home), s.answers.byTransaction.GetFirstRank(transaction))
		s.deliverAnswer(item)
	}
}

// GetDeferredAnswerCount returns the number of queued answers.
func (s *State) GetDeferredAnswerCount() int { return s.answers.messages.GetCount() }

// AnswerHold passes the choice for a hold to its transaction. sequence is from getAnswerSequence, or zero.
func (s *State) AnswerHold(p *Participation, h *Hold, choice *programpb.Choice, sequence uint64) {
	p.Record.Modified, choice.Operation = true, h.ID
	isDeferred := !s.takeAnswerBytes(p, h, choice)
	var flags uint32
	if h.Message != 0 {
		flags = uint32(tables.EncodeFlag(exchange.TentativeAnswer, h.NeedsConfirmation()) | tables.EncodeFlag(exchange.WithdrawableAnswer, h.IsWithdrawable()))
	}
	if p.Transaction != nil && !isDeferred {
		s.exchange.SendLocalAnswer(exchange.LocalAnswer{Number: p.Number, Choice: choice, Flags: flags, Sequence: sequence})
		return
	}
	message := s.exchange.NewMessage(exchange.KindAnswer, p.Number)
	message.Choice, message.OperationID, message.Sequence = choice, flags, sequence
	if isDeferred {
		s.deferAnswer(p.Home, getAnswerPriority(p, h, choice), message)
	} else {
		s.exchange.SendMessage(p.Home, message)
	}
}
