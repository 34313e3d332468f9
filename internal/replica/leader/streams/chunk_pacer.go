package streams

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
)

const (
	// maxQueuedBytesForChunks is the size of the proposals.Queue at which no chunk is proposed.
	maxQueuedBytesForChunks = 64 << 20
	// Without free capacity, minChunkMessages are proposed per maxChunkPause, because the capacity may be used by work
	// that cannot finish.
	maxChunkPause    = 250 * time.Millisecond
	minChunkMessages = 256
	chunkMessagesTag = 2*wire.TagStride + wire.BytesTag
)

type ChunkPacerConfig struct {
	MaxBacklog int
	Proposals  *proposals.Queue
	// PredictAnswers is called for each chunk that is queued for the log.
	PredictAnswers func(*enginepb.Chunk)
	// GetFreeCapacity is admission.LoadMeter.GetFreeCapacity.
	GetFreeCapacity func() int
}

// ChunkPacer proposes the chunks of other groups at the rate at which this group finishes the work that they cause.
// The groups take turns. A queued chunk is unacknowledged, so the sender's window bounds each queue.
type ChunkPacer struct {
	ChunkPacerConfig
	// queues is indexed by group.
	queues    []fifo.Queue[*enginepb.Chunk]
	nextGroup int
	// queuedCount and unappliedCount count the messages of the queued and of the proposed chunks.
	queuedCount, unappliedCount int
	// progressTime is when a chunk was last proposed, or none was queued.
	progressTime time.Duration
}

func NewChunkPacer(config ChunkPacerConfig, groupCount int) *ChunkPacer {
	return &ChunkPacer{ChunkPacerConfig: config, queues: make([]fifo.Queue[*enginepb.Chunk], groupCount)}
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

func (p *ChunkPacer) addChunk(chunk *enginepb.Chunk) {
	p.queues[chunk.Group].Push(chunk)
	p.queuedCount += countMessages(chunk)
}

func (p *ChunkPacer) ProposeChunks(now time.Duration) {
	if p.queuedCount == 0 {
		p.progressTime = now
		return
	}
	budget := p.GetFreeCapacity() - p.unappliedCount
	if now-p.progressTime >= maxChunkPause && p.unappliedCount == 0 {
		budget = max(budget, min(minChunkMessages, 1+p.MaxBacklog/64))
	}
	for budget > 0 && p.queuedCount > 0 && p.Proposals.GetQueuedBytes() < maxQueuedBytesForChunks {
		queue := &p.queues[p.nextGroup]
		p.nextGroup = (p.nextGroup + 1) % len(p.queues)
		if queue.Len() == 0 {
			continue
		}
		chunk := queue.Pop()
		messageCount := countMessages(chunk)
		budget -= messageCount
		p.queuedCount -= messageCount
		p.unappliedCount += messageCount
		entry := p.Proposals.ReserveEntry(len(chunk.Content))
		entry.Chunks, p.progressTime = append(entry.Chunks, chunk), now
		p.PredictAnswers(chunk)
	}
}

func (p *ChunkPacer) HandleApplied(entry *enginepb.Entry) {
	for _, chunk := range entry.Chunks {
		p.unappliedCount -= countMessages(chunk)
	}
}

// GetQueuedCount returns the number of messages in the chunks that are not yet proposed.
func (p *ChunkPacer) GetQueuedCount() int { return p.queuedCount }
