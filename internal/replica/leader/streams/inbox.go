package streams

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
)

const (
	// maxQueuedBytesForChunks is the size of the proposals.Queue at which no chunk is proposed. Every write of a client
	// is refused before.
	maxQueuedBytesForChunks = 64 << 20
	// messagesPerSlot messages cost a group about as much as one write, step or decision.
	messagesPerSlot = 2
	// A chunk does not wait for the scheduler while the unapplied ones occupy less than 1/directDivisor of the window.
	directDivisor = 8
	// An entry with chunks of a backlog occupies at least 1/backlogEntryDivisor of the window.
	backlogEntryDivisor = 16
	// A stream that was silent for maxQueueLag can deliver a backlog within resumptionPeriod.
	resumptionPeriod = 250 * time.Millisecond

	chunkMessagesTag = 2*wire.TagStride + wire.BytesTag
)

// Inbox proposes the chunks of other groups. Most of their messages finish transactions, so some are always in flight.
// Beyond those, each group has a share of the window. It is large, because a lasting queue lowers the capacity; see
// CongestionControl. A backlog would thus displace the group's clients, so it is background work unless those overload the
// group anyway. A queued chunk is unacknowledged, so the sender's window bounds each queue.
//
// Only an interruption causes a backlog. The queue of a stream that was flowing belongs to the present clients of both
// groups, so it would keep growing if it yielded to them (journal/stall-becomes-a-backlog.md).
type Inbox struct {
	proposals *proposals.Queue
	scheduler *scheduler.Scheduler
	// predictAnswers is called for each chunk that is not part of a backlog.
	predictAnswers func(*enginepb.Chunk)
	// queues is indexed by group.
	queues    []*chunkQueue
	nextGroup int
	// queuedCount counts chunks, and unappliedCount the messages of the proposed ones.
	queuedCount, unappliedCount int
	// backlogEntries holds the unapplied entries that have only chunks of a backlog. lastBacklogEntry is the newest.
	backlogEntries   fifo.Queue[*enginepb.Entry]
	lastBacklogEntry *enginepb.Entry
}

// chunkQueue holds the chunks of one group.
type chunkQueue struct {
	chunks fifo.Queue[queuedChunk]
	// messageCount covers chunks, and unappliedCount is the queue's part of Inbox.unappliedCount.
	messageCount, unappliedCount int
	flow                         *scheduler.Flow
	// overdraftCount is the number of proposed messages for which the scheduler has yet to grant slots.
	overdraftCount int
	// isBacklog is set from when more messages are queued or unapplied than the window has slots, until none is queued.
	// It can begin only before resumptionEndTime. The stream counts as interrupted if no chunk arrives before silenceTime.
	isBacklog                      bool
	resumptionEndTime, silenceTime time.Duration
}

type queuedChunk struct {
	chunk        *enginepb.Chunk
	messageCount int
	arrivalTime  time.Duration
}

// NewInbox returns an empty Inbox.
func NewInbox(queue *proposals.Queue, s *scheduler.Scheduler, predictAnswers func(*enginepb.Chunk)) *Inbox {
	return &Inbox{proposals: queue, scheduler: s, predictAnswers: predictAnswers}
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

func (b *Inbox) ensureQueue(group int) *chunkQueue {
	for len(b.queues) <= group {
		queue := &chunkQueue{}
		queue.flow = b.scheduler.NewFlow(scheduler.ClassChunk, func(limit int) int { return b.useSlots(queue, limit) })
		b.queues = append(b.queues, queue)
	}
	return b.queues[group]
}

func (b *Inbox) addChunk(chunk *enginepb.Chunk, now time.Duration) {
	queue, messageCount := b.ensureQueue(int(chunk.Group)), countMessages(chunk)
	queue.chunks.Push(queuedChunk{chunk, messageCount, now})
	queue.messageCount += messageCount
	if now >= queue.silenceTime {
		queue.resumptionEndTime = max(queue.resumptionEndTime, now+resumptionPeriod)
	}
	queue.silenceTime = now + maxQueueLag
	queue.isBacklog = queue.isBacklog || now < queue.resumptionEndTime && queue.messageCount+queue.unappliedCount > b.scheduler.GetWindow()
	b.queuedCount++
}

// recordLag takes Manager.GetLag. The answers to an interrupted stream to group are a backlog too.
func (b *Inbox) recordLag(group int, lag, now time.Duration) {
	if lag >= maxQueueLag {
		b.ensureQueue(group).resumptionEndTime = now + maxQueueLag
	}
}

// ProposeChunks precedes each Dispatch. It proposes the chunks that need not wait, and asks for slots for the others.
func (b *Inbox) ProposeChunks() {
	isServingClients, window := b.scheduler.IsServingPromptly(), b.scheduler.GetWindow()
	for skippedCount := 0; b.queuedCount > 0 && skippedCount < len(b.queues) && b.GetActiveCount() <= window/directDivisor && b.hasFreeBytes(); {
		b.nextGroup = (b.nextGroup + 1) % len(b.queues)
		skippedCount++
		if queue := b.queues[b.nextGroup]; queue.messageCount > 0 && !(isServingClients && queue.isBacklog) {
			b.proposeNext(queue)
			skippedCount = 0
		}
	}
	for _, queue := range b.queues {
		if queue.messageCount == 0 {
			queue.overdraftCount = 0
		}
		queue.flow.SetBackground(isServingClients && queue.isBacklog)
		queue.flow.SetLength((queue.overdraftCount + queue.messageCount + messagesPerSlot - 1) / messagesPerSlot)
	}
}

func (b *Inbox) hasFreeBytes() bool { return b.proposals.GetQueuedBytes() < maxQueuedBytesForChunks }

func (b *Inbox) useSlots(queue *chunkQueue, slotCount int) (usedCount int) {
	if !b.hasFreeBytes() {
		return 0
	}
	queue.overdraftCount -= slotCount * messagesPerSlot
	for queue.overdraftCount < 0 && queue.messageCount > 0 {
		queue.overdraftCount += b.proposeNext(queue)
	}
	return slotCount
}

// proposeNext proposes at least one chunk. A backlog gets entries of its own, so that the steps that it enables are known.
func (b *Inbox) proposeNext(queue *chunkQueue) (messageCount int) {
	previousCount, window := queue.messageCount, b.scheduler.GetWindow()
	if !queue.isBacklog {
		b.predictAnswers(queue.chunks.Peek().chunk)
		b.proposeChunk(queue)
		return previousCount - queue.messageCount
	}
	b.proposals.SealEntry()
	for queue.messageCount > 0 && previousCount-queue.messageCount <= window*messagesPerSlot/backlogEntryDivisor {
		if entry := b.proposeChunk(queue); entry != b.lastBacklogEntry {
			b.lastBacklogEntry = entry
			b.backlogEntries.Push(entry)
		}
	}
	b.proposals.SealEntry()
	queue.isBacklog = queue.messageCount > 0
	return previousCount - queue.messageCount
}

func (b *Inbox) proposeChunk(queue *chunkQueue) *enginepb.Entry {
	next := queue.chunks.Pop()
	queue.messageCount, queue.unappliedCount = queue.messageCount-next.messageCount, queue.unappliedCount+next.messageCount
	b.queuedCount, b.unappliedCount = b.queuedCount-1, b.unappliedCount+next.messageCount
	entry := b.proposals.ReserveEntry(len(next.chunk.Content))
	entry.Chunks = append(entry.Chunks, next.chunk)
	return entry
}

// GetActiveCount returns the number of slots that the unapplied chunks occupy.
func (b *Inbox) GetActiveCount() int { return b.unappliedCount / messagesPerSlot }

// HandleApplied must be called for each applied entry. It returns the slots that the entry's chunks have occupied, and
// whether those were part of a backlog.
func (b *Inbox) HandleApplied(entry *enginepb.Entry) (slotCount int, isBacklog bool) {
	previousCount := b.GetActiveCount()
	for _, chunk := range entry.Chunks {
		messageCount := countMessages(chunk)
		b.unappliedCount -= messageCount
		b.queues[chunk.Group].unappliedCount -= messageCount
		// The first chunks of a backlog are proposed before its length is known.
		isBacklog = isBacklog || b.queues[chunk.Group].isBacklog
	}
	if b.backlogEntries.Len() > 0 && b.backlogEntries.Peek() == entry {
		isBacklog = true
		if b.backlogEntries.Pop() == b.lastBacklogEntry {
			b.lastBacklogEntry = nil
		}
	}
	return previousCount - b.GetActiveCount(), isBacklog
}

// getQueueDelay returns for how long the oldest chunk of group has waited.
func (b *Inbox) getQueueDelay(group int, now time.Duration) time.Duration {
	if queue := b.ensureQueue(group); queue.messageCount > 0 {
		return now - queue.chunks.Peek().arrivalTime
	}
	return 0
}
