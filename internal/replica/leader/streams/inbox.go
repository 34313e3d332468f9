package streams

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
)

const (
	// maxQueuedBytesForChunks is the size of the proposals.Queue at which no chunk is proposed. Every write of a client
	// is refused before.
	maxQueuedBytesForChunks = 64 << 20

	chunkMessagesTag = 2*wire.TagStride + wire.BytesTag
)

// Inbox proposes the chunks of other groups. Most of their messages finish transactions, so they wait for no other work,
// but only for the log. The groups take turns. A queued chunk is unacknowledged, so the sender's window bounds each queue.
type Inbox struct {
	proposals *proposals.Queue
	// predictAnswers is called for each chunk that is proposed without a wait.
	predictAnswers func(*enginepb.Chunk)
	// queues is indexed by group.
	queues    []fifo.Queue[queuedChunk]
	nextGroup int
	// queuedCount counts chunks, and unappliedCount the messages of the proposed ones.
	queuedCount, unappliedCount int
	// lateCount is the number of unapplied messages up to the last chunk that has had to wait.
	lateCount int
	// hadQueue is set if the last ProposeChunks has left a chunk.
	hadQueue bool
}

type queuedChunk struct {
	chunk       *enginepb.Chunk
	arrivalTime time.Duration
}

// NewInbox returns an empty Inbox.
func NewInbox(queue *proposals.Queue, predictAnswers func(*enginepb.Chunk)) *Inbox {
	return &Inbox{proposals: queue, predictAnswers: predictAnswers}
}

// countMessages returns at least 1.
func countMessages(chunk *enginepb.Chunk) (messageCount int) {
	for reader := wire.NewReader(chunk.Content); reader.Next(); {
		if reader.Tag == chunkMessagesTag {
			messageCount++
		}
	}
	return max(1, messageCount)
}

func (b *Inbox) addChunk(chunk *enginepb.Chunk, now time.Duration) {
	for len(b.queues) <= int(chunk.Group) {
		b.queues = append(b.queues, fifo.Queue[queuedChunk]{})
	}
	b.queues[chunk.Group].Push(queuedChunk{chunk, now})
	b.queuedCount++
}

// ProposeChunks proposes chunks until maxMessageCount of their messages are unapplied. That bounds the time for which
// they delay the other commands.
func (b *Inbox) ProposeChunks(maxMessageCount int) {
	if b.hadQueue && b.hasCapacity(maxMessageCount) {
		// A backlog gets entries of its own, so that the steps that it enables are known.
		b.proposals.SealEntry()
		defer b.proposals.SealEntry()
	}
	for b.queuedCount > 0 && b.hasCapacity(maxMessageCount) {
		queue := &b.queues[b.nextGroup]
		b.nextGroup = (b.nextGroup + 1) % len(b.queues)
		if queue.Len() == 0 {
			continue
		}
		next := queue.Pop()
		b.queuedCount--
		b.unappliedCount += countMessages(next.chunk)
		entry := b.proposals.ReserveEntry(len(next.chunk.Content))
		entry.Chunks = append(entry.Chunks, next.chunk)
		if !b.IsCatchingUp() {
			b.predictAnswers(next.chunk)
		}
	}
	if b.queuedCount > 0 || b.hadQueue {
		b.lateCount, b.hadQueue = b.unappliedCount, b.queuedCount > 0
	}
}

func (b *Inbox) hasCapacity(maxMessageCount int) bool {
	return b.unappliedCount < maxMessageCount && b.proposals.GetQueuedBytes() < maxQueuedBytesForChunks
}

// IsCatchingUp reports whether the next chunks to be applied are part of a backlog.
func (b *Inbox) IsCatchingUp() bool { return b.lateCount > 0 }

// HandleApplied must be called for each applied entry.
func (b *Inbox) HandleApplied(entry *enginepb.Entry) {
	for _, chunk := range entry.Chunks {
		messageCount := countMessages(chunk)
		b.unappliedCount, b.lateCount = b.unappliedCount-messageCount, max(0, b.lateCount-messageCount)
	}
}

// getQueueDelay returns for how long the oldest chunk of group has waited.
func (b *Inbox) getQueueDelay(group int, now time.Duration) time.Duration {
	if group < len(b.queues) && b.queues[group].Len() > 0 {
		return now - b.queues[group].Peek().arrivalTime
	}
	return 0
}
