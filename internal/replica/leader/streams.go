package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/peers"
)

const (
	streamWindowBytes = 4 << 20
	// acknowledgmentDelay is how long an acknowledgment waits for a chunk to travel with.
	acknowledgmentDelay = 100 * time.Millisecond
	retransmitTimeout   = 400 * time.Millisecond
	// maxQueuedBytesForChunks is the size of the proposalQueue at which incoming chunks are dropped.
	maxQueuedBytesForChunks = 2 * resumptionFactor * maxQueuedEntryBytes
)

type streamConfig struct {
	groupCount int
	loop       platform.Loop
	state      *engine.State
	peers      *peers.Directory
	outputs    *attestation.OutputGate
	proposals  *proposalQueue
	// predictAnswers is called for each incoming chunk that is queued for the log.
	predictAnswers func(*enginepb.Chunk)
}

// streamManager carries the chunks of the outbox to the leaders of other groups, and proposes theirs.
// The receiver accepts chunks in order only and acknowledges what it has applied. After a timeout or a
// change of leader the sender starts again behind the last acknowledgment.
type streamManager struct {
	streamConfig
	// streams is indexed by group.
	streams []stream
	// hasWork is set when a chunk may be ready to send.
	hasWork bool
	// isPeerRecovering is set while the recovery of any stream is active.
	isPeerRecovering bool
}

// streamPosition is the last chunk that Apply has sealed for a group, and the last that it has applied from it.
type streamPosition struct{ lastSealed, lastReceived uint64 }

type stream struct {
	// confirmed is the position in the latest state that a peer has confirmed. Nothing beyond it is sent.
	confirmed streamPosition
	// lastAcknowledged <= lastSent. lastTrimmed is the acknowledgment that was last proposed.
	lastSent, lastAcknowledged, lastTrimmed uint64
	// sentSizes holds the sizes of the chunks between lastAcknowledged and lastSent.
	sentSizes     fifo.Queue[int]
	bytesInFlight int
	progressTime  time.Duration
	recovery      peerRecovery

	// lastProposed is the last incoming chunk that is applied or queued for the log. lastReported is the
	// last one that the sender was told about, at reportTime.
	lastProposed, lastReported uint64
	reportTime                 time.Duration
}

// newStreamManager probes the leader of each group, which then repeats its unacknowledged chunks.
func newStreamManager(config streamConfig) *streamManager {
	m := &streamManager{streamConfig: config, streams: make([]stream, config.groupCount), hasWork: true}
	for group := range m.streams {
		position, now := m.state.GetStream(group), m.loop.Now()
		acknowledged := position.LastAcknowledged
		m.streams[group] = stream{
			lastSent: acknowledged, lastAcknowledged: acknowledged, lastTrimmed: acknowledged,
			lastProposed: position.LastReceived, progressTime: now, recovery: peerRecovery{sampleTime: now},
		}
		m.peers.ProbeGroup(group)
	}
	return m
}

func (m *streamManager) hasRecoveringPeer() bool { return m.isPeerRecovering }

func (m *streamManager) handleApplied() {
	positions := make([]streamPosition, len(m.streams))
	for group := range positions {
		position := m.state.GetStream(group)
		positions[group] = streamPosition{position.LastSent, position.LastReceived}
	}
	m.outputs.RunIfConfirmed(func() {
		for group, position := range positions {
			m.streams[group].confirmed = position
		}
		m.hasWork = true
	})
}

func (m *streamManager) flushStreams() {
	if !m.hasWork {
		return
	}
	m.hasWork = false
	for group := range m.streams {
		s := &m.streams[group]
		for s.lastSent < s.confirmed.lastSealed && s.bytesInFlight < streamWindowBytes {
			chunk := &enginepb.Chunk{Sequence: s.lastSent + 1, Content: m.state.GetChunk(group, s.lastSent+1)}
			if !m.sendFrame(group, chunk) {
				break
			}
			if s.lastSent == s.lastAcknowledged {
				s.progressTime = m.loop.Now()
			}
			s.lastSent++
			s.sentSizes.Push(len(chunk.Content))
			s.bytesInFlight += len(chunk.Content)
		}
	}
}

func (m *streamManager) sendFrame(group int, chunks ...*enginepb.Chunk) bool {
	s, lastReceived := &m.streams[group], m.streams[group].confirmed.lastReceived
	s.lastReported, s.reportTime = lastReceived, m.loop.Now()
	return m.peers.SendToLeader(group, &peerpb.Frame{
		Chunks: chunks, AcknowledgedSequence: lastReceived, BackupEpoch: m.state.GetBackupCut().GetEpoch(),
	})
}

func (m *streamManager) rewindStream(s *stream) {
	s.lastSent, s.sentSizes, s.bytesInFlight, s.progressTime = s.lastAcknowledged, fifo.Queue[int]{}, 0, m.loop.Now()
	m.hasWork = true
}

func (m *streamManager) handleTick(now time.Duration) {
	m.isPeerRecovering = false
	for group := range m.streams {
		s, position := &m.streams[group], m.state.GetStream(group)
		s.recovery.handleTick(now, s.lastAcknowledged, position.LastSent)
		m.isPeerRecovering = m.isPeerRecovering || s.recovery.isActive
		if s.lastReported < s.confirmed.lastReceived && now-s.reportTime >= acknowledgmentDelay {
			m.sendFrame(group)
		}
		if s.lastAcknowledged >= position.LastSent {
			s.progressTime = now
		} else if now-s.progressTime >= retransmitTimeout {
			m.peers.ProbeGroup(group)
			m.rewindStream(s)
		}
	}
}

func (m *streamManager) receiveFrame(from platform.NodeID, frame *peerpb.Frame, leaderChanged bool) {
	s, position := &m.streams[from.Group], m.state.GetStream(from.Group)
	// The previous leader may have sent chunks that this one has only just applied.
	if acknowledged := min(frame.AcknowledgedSequence, position.LastSent); acknowledged > s.lastAcknowledged {
		for ; s.lastAcknowledged < acknowledged && s.sentSizes.Len() > 0; s.lastAcknowledged++ {
			s.bytesInFlight -= s.sentSizes.Pop()
		}
		s.lastAcknowledged, s.lastSent, s.progressTime = acknowledged, max(s.lastSent, acknowledged), m.loop.Now()
		m.hasWork = true
	}
	// A leader probes when it starts to lead and when it misses acknowledgments.
	if leaderChanged || (frame.Probe && frame.LeaderSlot != nil && int(*frame.LeaderSlot) == from.Slot) {
		m.rewindStream(s)
		m.sendFrame(from.Group)
	}
	for _, chunk := range frame.Chunks {
		if chunk.Sequence <= position.LastReceived {
			s.lastReported = 0
		} else if chunk.Sequence == s.lastProposed+1 && m.proposals.getQueuedBytes() < maxQueuedBytesForChunks {
			s.lastProposed++
			chunk.Group = uint32(from.Group)
			entry := m.proposals.reserveEntry(len(chunk.Content))
			entry.Chunks = append(entry.Chunks, chunk)
			m.predictAnswers(chunk)
		}
	}
}

// appendAcknowledgments lets the next entry trim the outbox.
func (m *streamManager) appendAcknowledgments(acknowledgments []*enginepb.Acknowledgment) []*enginepb.Acknowledgment {
	for group := range m.streams {
		if s := &m.streams[group]; s.lastTrimmed < s.lastAcknowledged {
			s.lastTrimmed = s.lastAcknowledged
			acknowledgment := &enginepb.Acknowledgment{Group: uint32(group), Sequence: s.lastTrimmed}
			acknowledgments = append(acknowledgments, acknowledgment)
		}
	}
	return acknowledgments
}
