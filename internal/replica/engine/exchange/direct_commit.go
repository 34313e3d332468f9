package exchange

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// A creditBatch ends at maxBatchedCredits counters, which bounds the search among them and the size of its messages.
const maxBatchedCredits = 64

// creditBatch sums the credits of consecutive direct commits with one timestamp, so that the owner of a hot counter gets one
// effect for all of them. Any other message, and the end of a chunk, ends the batch. So the credits precede everything that a
// message of their own would precede, and no chunk has a clock that reaches their timestamp before they are sent.
type creditBatch struct {
	// timestamp is zero unless a batch is open.
	timestamp int64
	credits   []batchedCredit
	// addresses backs those of credits, and encoded and effects back one message.
	addresses, encoded []byte
	effects            []progress.Effect
}

type batchedCredit struct {
	group   int
	address []byte
	amount  int64
}

// BeginDirectCommit returns the timestamp of a commit that SendDirectCommit and AddCredit then send. With mayShare it is that of the
// previous commit, if nothing has been sent and the clock has not advanced since. The caller raises the clock to the result.
func (s *State) BeginDirectCommit(mayShare bool) (timestamp int64) {
	if b := &s.batch; !mayShare || b.timestamp != s.Root.Clock || len(b.credits) >= maxBatchedCredits || s.hasFullChunk {
		s.endBatch()
		b.timestamp = s.Root.Clock + 1
	}
	return s.batch.timestamp
}

// SendDirectCommit sends group the effects of the transaction with the given number, and ends its holds there.
func (s *State) SendDirectCommit(group int, number uint64, effects []progress.Effect) {
	message := Message{Kind: KindDirectCommit, Transaction: number, Timestamp: s.batch.timestamp, Effects: effects}
	s.outgoing[group] = message.appendField(s.outgoing[group], ChunkMessagesTag)
	s.hasFullChunk = s.hasFullChunk || len(s.outgoing[group]) >= chunkTargetBytes
}

// AddCredit is SendDirectCommit for one effect in a group in which the transaction has no holds.
func (s *State) AddCredit(group int, address []byte, amount int64) {
	b := &s.batch
	if index := slices.IndexFunc(b.credits, func(c batchedCredit) bool { return c.group == group && bytes.Equal(c.address, address) }); index >= 0 {
		b.credits[index].amount += amount
		return
	}
	b.addresses = append(b.addresses, address...)
	b.credits = append(b.credits, batchedCredit{group, b.addresses[len(b.addresses)-len(address):], amount})
}

// endBatch sends the credits of the open batch, and seals the chunks that it has filled.
func (s *State) endBatch() {
	b := &s.batch
	slices.SortStableFunc(b.credits, func(a, b batchedCredit) int { return a.group - b.group })
	for index, credit := range b.credits {
		offset := len(b.encoded)
		b.encoded = progress.AppendCounterChange(b.encoded, credit.address, credit.amount)
		b.effects = append(b.effects, progress.Effect{Encoded: b.encoded[offset:]})
		if index+1 == len(b.credits) || b.credits[index+1].group != credit.group {
			s.SendDirectCommit(credit.group, 0, b.effects)
			b.encoded, b.effects = b.encoded[:0], b.effects[:0]
		}
	}
	b.timestamp, b.credits, b.addresses = 0, b.credits[:0], b.addresses[:0]
	for group := 0; s.hasFullChunk && group < len(s.outgoing); group++ {
		if len(s.outgoing[group]) >= chunkTargetBytes {
			s.sealChunk(group)
		}
	}
	s.hasFullChunk = false
}
