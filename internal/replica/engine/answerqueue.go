package engine

import (
	"bytes"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A short request or a release can lead to thousands of answers, each of which copies a large value into a record or
// the outbox. An entry copies a bounded number of bytes. The grant of any further answer
// takes effect at once, but its delivery waits in the answerQueue, where equal values are stored once.
//
// The answers of one transaction keep their order.
const (
	// An answer of up to freeAnswerBytes is covered by its request.
	freeAnswerBytes = 256
	// answerBytesPerWork times the work budget limits the new answers of one entry. It delivers as many deferred bytes.
	answerBytesPerWork = 2 << 10
	// While a group has deferred answers, the limit of its new ones is divided by backlogDivisor.
	backlogDivisor = 64
	// No deferred answer is added to an outbox of maxAnswerOutboxBytes, and no new one to twice that.
	maxAnswerOutboxBytes = 8 << 20
)

// answerQueue holds the deferred messages to the home groups of transactions.
type answerQueue struct {
	// messages maps a sequence to a group message whose choice has only the operation and the case index.
	// values maps a value key to the rest of a choice.
	messages, values memory.Table
	// byHome holds (home, sequence, value key), byTransaction (reference, sequence, 0), and byValue
	// (value key, sequence, 0).
	byHome, byTransaction, byValue memory.Set

	// The remaining fields are reset for each entry.
	usedBytes int
	// defersAll is set during the continuation of a lock's grants. Each answer leads to a step, so the leader must be
	// able to pause them.
	defersAll bool
	// valueKeys saves hashing a value once per answer. It has no effect on a result.
	valueKeys map[valueIdentity]uint64
}

// valueIdentity is equal for two choices that share the memory of their value and attributes.
type valueIdentity struct {
	value             *byte
	attributes        **programpb.Attribute
	valueLength       int
	number            int64
	messageID, sender string
}

func (q *answerQueue) hasTransaction(transaction reference) bool {
	return hasKey(&q.byTransaction, transaction)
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
	var key numberKey
	for valueKey := xxh3.Hash(encoded) | 1; ; valueKey += 2 {
		if stored, exists := q.values.Get(key.encodeKey(valueKey)); !exists {
			q.values.Put(key.encodeKey(valueKey), encoded)
		} else if !bytes.Equal(stored, encoded) {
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
func (s *State) takeAnswerBytes(p *participation, choice *programpb.Choice) bool {
	q := &s.answers
	if q.defersAll || q.hasTransaction(p.getReference()) {
		return false
	}
	size, limit := choice.SizeVT(), s.workBudget*answerBytesPerWork
	if size <= freeAnswerBytes {
		return true
	}
	if hasKey(&q.byHome, uint64(p.home)) {
		limit /= backlogDivisor
	}
	if q.usedBytes+size > limit || s.root.Streams[p.home].UnacknowledgedBytes >= 2*maxAnswerOutboxBytes {
		return false
	}
	q.usedBytes += size
	return true
}

// deferAnswer queues an ANSWER.
func (s *State) deferAnswer(home int, message *groupMessage) {
	q, sequence, choice := &s.answers, s.takeSequence(), message.choice
	valueKey := q.storeValue(choice)
	q.byValue.Insert(memory.Item{Key: valueKey, Rank: sequence})
	message.choice = &programpb.Choice{Operation: choice.Operation, CaseIndex: choice.CaseIndex, Status: choice.Status}
	var key numberKey
	q.messages.Put(key.encodeKey(sequence), message.encodeStored())
	q.byHome.Insert(memory.Item{Key: uint64(home), Rank: sequence, Value: valueKey})
	q.byTransaction.Insert(memory.Item{Key: newReference(home, message.transaction), Rank: sequence})
}

// findDeliverableAnswer returns the first item of byHome for a group whose outbox has room.
func (s *State) findDeliverableAnswer(home int) (item memory.Item, exists bool) {
	if s.answers.byHome.GetCount() == 0 || s.root.Streams[home].UnacknowledgedBytes >= maxAnswerOutboxBytes {
		return item, false
	}
	return s.answers.byHome.SeekKey(uint64(home), 0)
}

func (s *State) hasDeliverableAnswers() bool {
	for home := range s.groupCount {
		if _, exists := s.findDeliverableAnswer(home); exists {
			return true
		}
	}
	return false
}

// deliverAnswers serves the groups in rotation.
func (s *State) deliverAnswers() {
	remainingCount, remainingBytes := s.workBudget, s.workBudget*answerBytesPerWork
	for remainingCount > 0 && remainingBytes > 0 && s.hasDeliverableAnswers() {
		for home := range s.groupCount {
			if item, exists := s.findDeliverableAnswer(home); exists {
				remainingCount, remainingBytes = remainingCount-1, remainingBytes-s.deliverAnswer(item)
				s.finishCommand()
			}
		}
	}
}

// deliverAnswer removes an item of byHome, and sends its message unless the transaction has ended. It returns the
// number of bytes that this copies.
func (s *State) deliverAnswer(item memory.Item) (byteCount int) {
	var key numberKey
	q, home, sequence, valueKey := &s.answers, int(item.Key), item.Rank, item.Value
	encoded, _ := q.messages.Get(key.encodeKey(sequence))
	message := s.decodeStoredGroupMessage(encoded)
	transaction := newReference(home, message.transaction)
	if p := s.findParticipation(transaction); p != nil {
		value, _ := q.values.Get(key.encodeKey(valueKey))
		decodeMessage(value, message.choice)
		byteCount = len(value) + p.getRecordBytes()
		s.sendMessage(home, message)
	}
	q.messages.Delete(key.encodeKey(sequence))
	q.byHome.Delete(item)
	q.byTransaction.Delete(memory.Item{Key: transaction, Rank: sequence})
	q.byValue.Delete(memory.Item{Key: valueKey, Rank: sequence})
	if !hasKey(&q.byValue, valueKey) {
		q.values.Delete(key.encodeKey(valueKey))
		q.valueKeys = nil
	}
	return byteCount
}
