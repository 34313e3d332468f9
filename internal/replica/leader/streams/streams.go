package streams

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	streamWindowBytes = 4 << 20
	// acknowledgmentDelay is how long an acknowledgment waits for a chunk to travel with.
	acknowledgmentDelay = 100 * time.Millisecond
	retransmitTimeout   = 400 * time.Millisecond
)

// Config holds the dependencies of a Manager.
type Config struct {
	Loop    platform.Loop
	State   *stateview.Summary
	Link    term.StateLink
	Peers   *peers.Directory
	Outputs *attestation.OutputGate
	Chunks  *Inbox
	// GetCapacity returns peerpb.Frame.Capacity.
	GetCapacity func() *peerpb.Capacity
	// GetTime returns peerpb.Frame.EntryTime.
	GetTime func() int64
}

// Manager holds the streams to and from all other groups.
type Manager struct {
	Config
	// streams is indexed by group.
	streams []*stream
	// hasWork is set when a chunk may be ready to send.
	hasWork bool
}

type stream struct {
	// confirmed is the position in the latest state that a peer has confirmed. Nothing beyond it is sent.
	confirmed stateview.StreamPosition
	// lastAcknowledged <= lastSent. lastTrimmed is the acknowledgment that was last proposed.
	lastSent, lastAcknowledged, lastTrimmed uint64
	// unsent holds the chunks that follow lastSent, up to about streamWindowBytes. Others are copied from the outbox
	// when it is their turn, while isLoading is set.
	unsent      fifo.Queue[*enginepb.Chunk]
	unsentBytes int
	isLoading   bool
	// sentSizes holds the sizes of the chunks between lastAcknowledged and lastSent.
	sentSizes     fifo.Queue[int]
	bytesInFlight int
	progressTime  time.Duration
	// markSequence was the last chunk of the outbox at markTime, and is replaced once it is acknowledged.
	markSequence uint64
	markTime     time.Duration
	// queueDelay is the last peerpb.Frame.QueueDelay of the other group, which arrived at queueDelayTime.
	queueDelay, queueDelayTime time.Duration
	// transmission is peerpb.Frame.Transmission.
	transmission uint64

	// lastProposed is the last incoming chunk that is applied or passed to the Inbox. lastReported is the
	// last one that the sender was told about, at reportTime.
	lastProposed, lastReported uint64
	reportTime                 time.Duration
}

// New probes the leader of each group, which then repeats its unacknowledged chunks.
func New(config Config) *Manager {
	m := &Manager{Config: config, hasWork: true}
	m.addStreams()
	return m
}

// addStreams follows the groups of the state.
func (m *Manager) addStreams() {
	for group := len(m.streams); group < len(m.State.Streams); group++ {
		position, now := m.State.Streams[group], m.Loop.Now()
		acknowledged := position.LastAcknowledged
		m.streams = append(m.streams, &stream{
			lastSent: acknowledged, lastAcknowledged: acknowledged, lastTrimmed: acknowledged, transmission: 1,
			lastProposed: position.LastReceived, progressTime: now,
		})
		if !m.State.ShardMap.IsRemoved(group) {
			m.Peers.ProbeGroup(group)
		}
	}
}

// GetQueueDelay returns for how long the chunks for group wait in its Inbox, or zero if that group is silent.
func (m *Manager) GetQueueDelay(group int) time.Duration {
	if s := m.streams[group]; s.queueDelay > 0 && m.Loop.Now()-s.queueDelayTime < retransmitTimeout {
		return s.queueDelay
	}
	return 0
}

// GetLag returns a lower bound of the time for which the oldest chunk for group has been unacknowledged. It restarts
// at zero whenever the outbox of an earlier moment is acknowledged, so a stream that advances blocks no step forever.
func (m *Manager) GetLag(group int) time.Duration { return m.Loop.Now() - m.streams[group].markTime }

// HandleApplied queues the chunks of applied, and releases them once that entry is confirmed.
func (m *Manager) HandleApplied(applied *stateview.AppliedEntry) {
	m.addStreams()
	m.queueChunks(applied.Chunks)
	positions := applied.Summary.Streams
	m.Outputs.RunIfConfirmed(func() {
		for group, position := range positions {
			m.streams[group].confirmed = position
		}
		m.hasWork = true
	})
}

// queueChunks drops the chunks that do not continue their stream's unsent ones.
func (m *Manager) queueChunks(chunks []*enginepb.Chunk) {
	for _, chunk := range chunks {
		s := m.streams[chunk.Group]
		if chunk.Sequence == s.lastSent+uint64(s.unsent.Len())+1 && s.unsentBytes < streamWindowBytes {
			s.unsent.Push(chunk)
			s.unsentBytes += len(chunk.Content)
		}
	}
}

// setLastSent makes the chunk that follows sequence the next one to send.
func (s *stream) setLastSent(sequence uint64) {
	if sequence != s.lastSent {
		s.lastSent, s.unsent, s.unsentBytes = sequence, fifo.Queue[*enginepb.Chunk]{}, 0
	}
}

func (m *Manager) loadChunks(group int) {
	s := m.streams[group]
	if s.isLoading {
		return
	}
	s.isLoading = true
	firstSequence := s.lastSent + 1
	term.QueryState(m.Link, func(copier *stateview.Copier) []*enginepb.Chunk {
		return copier.CopyChunks(group, firstSequence, streamWindowBytes)
	}, func(chunks []*enginepb.Chunk) {
		s.isLoading, m.hasWork = false, true
		m.queueChunks(chunks)
	})
}

// FlushStreams sends the confirmed chunks that fit the windows.
func (m *Manager) FlushStreams() {
	if !m.hasWork {
		return
	}
	m.hasWork = false
	for group := range m.streams {
		s := m.streams[group]
		for s.lastSent < s.confirmed.LastSent && !m.State.ShardMap.IsRemoved(group) && s.bytesInFlight < streamWindowBytes {
			if s.unsent.Len() == 0 {
				m.loadChunks(group)
				break
			}
			chunk := s.unsent.Peek()
			if !m.SendFrame(group, &peerpb.Frame{Chunks: []*enginepb.Chunk{chunk}}) {
				break
			}
			if s.lastSent == s.lastAcknowledged {
				s.progressTime = m.Loop.Now()
			}
			s.lastSent++
			s.unsentBytes -= len(s.unsent.Pop().Content)
			s.sentSizes.Push(len(chunk.Content))
			s.bytesInFlight += len(chunk.Content)
		}
	}
}

// SendFrame adds the acknowledgment, the backup epoch, the load and the time to frame, and sends it if the leader of group is known.
func (m *Manager) SendFrame(group int, frame *peerpb.Frame) (isSent bool) {
	s, lastHandled := m.streams[group], m.streams[group].confirmed.LastHandled
	s.lastReported, s.reportTime = lastHandled, m.Loop.Now()
	frame.AcknowledgedSequence, frame.BackupEpoch, frame.Transmission = lastHandled, m.State.BackupEpoch, s.transmission
	frame.Capacity, frame.QueueDelay = m.GetCapacity(), new(uint64(m.Chunks.getQueueDelay(group, s.reportTime).Microseconds()))
	frame.EntryTime = m.GetTime()
	return m.Peers.SendToScheduler(group, frame)
}

func (m *Manager) requestGapReport(group int) {
	s := m.streams[group]
	m.Peers.SendToScheduler(group, &peerpb.Frame{Transmission: s.transmission, SentSequence: s.lastSent})
	m.Peers.Flush() // A later part of this frame could replace Transmission.
}

func (m *Manager) rewindStream(s *stream) {
	s.transmission++
	s.setLastSent(s.lastAcknowledged)
	s.sentSizes, s.bytesInFlight, s.progressTime = fifo.Queue[int]{}, 0, m.Loop.Now()
	m.hasWork = true
}

// HandleTick sends delayed acknowledgments, and runs the timeouts.
func (m *Manager) HandleTick(now time.Duration) {
	for group := range m.streams {
		s, position := m.streams[group], m.State.Streams[group]
		if s.lastAcknowledged >= s.markSequence {
			s.markSequence, s.markTime = position.LastSent, now
		}
		m.Chunks.recordLag(group, now-s.markTime, now)
		if s.lastReported < s.confirmed.LastHandled && now-s.reportTime >= acknowledgmentDelay {
			m.SendFrame(group, &peerpb.Frame{})
		}
		if s.lastAcknowledged >= position.LastSent || m.State.ShardMap.IsRemoved(group) {
			s.progressTime = now
		} else if now-s.progressTime >= retransmitTimeout {
			m.Peers.ProbeGroup(group)
			m.requestGapReport(group)
			s.progressTime = now
		}
	}
}

// IsLeaderProbe reports whether frame is the probe of a leader, which has started to lead or misses acknowledgments.
func IsLeaderProbe(from platform.NodeID, frame *peerpb.Frame) bool {
	return frame.Probe && frame.LeaderSlot != nil && int(*frame.LeaderSlot) == from.Slot
}

// ReceiveFrame handles a frame of another group. leaderChanged tells whether it has named a new leader.
func (m *Manager) ReceiveFrame(from platform.NodeID, frame *peerpb.Frame, leaderChanged bool) {
	if from.Group >= len(m.streams) {
		return // It repeats its chunks after the probe of addStreams.
	}
	s, position := m.streams[from.Group], m.State.Streams[from.Group]
	// The previous leader may have sent chunks that this one has only just applied.
	if acknowledged := min(frame.AcknowledgedSequence, position.LastSent); acknowledged > s.lastAcknowledged {
		for ; s.lastAcknowledged < acknowledged && s.sentSizes.Len() > 0; s.lastAcknowledged++ {
			s.bytesInFlight -= s.sentSizes.Pop()
		}
		s.setLastSent(max(s.lastSent, acknowledged))
		s.lastAcknowledged, s.progressTime, m.hasWork = acknowledged, m.Loop.Now(), true
	}
	if frame.QueueDelay != nil {
		s.queueDelay, s.queueDelayTime = time.Duration(*frame.QueueDelay)*time.Microsecond, m.Loop.Now()
	}
	isLeaderProbe := IsLeaderProbe(from, frame)
	if leaderChanged || isLeaderProbe {
		m.SendFrame(from.Group, &peerpb.Frame{})
	}
	if leaderChanged || frame.IncompleteTransmission == s.transmission {
		m.rewindStream(s)
	} else if isLeaderProbe && s.lastSent > s.lastAcknowledged {
		m.requestGapReport(from.Group)
	}
	for _, chunk := range frame.Chunks {
		if chunk.Sequence <= position.LastReceived {
			s.lastReported = 0
		} else if chunk.Sequence == s.lastProposed+1 {
			s.lastProposed++
			chunk.Group = uint32(from.Group)
			m.Chunks.addChunk(chunk, m.Loop.Now())
		}
	}
	if frame.SentSequence > s.lastProposed {
		m.Peers.SendToScheduler(from.Group, &peerpb.Frame{IncompleteTransmission: frame.Transmission})
	}
}

// AppendAcknowledgments lets the next entry trim the outbox.
func (m *Manager) AppendAcknowledgments(acknowledgments []*enginepb.Acknowledgment) []*enginepb.Acknowledgment {
	for group := range m.streams {
		if s := m.streams[group]; s.lastTrimmed < s.lastAcknowledged {
			s.lastTrimmed = s.lastAcknowledged
			acknowledgment := &enginepb.Acknowledgment{Group: uint32(group), Sequence: s.lastTrimmed}
			acknowledgments = append(acknowledgments, acknowledgment)
		}
	}
	return acknowledgments
}

// HasNewAcknowledgment reports whether AppendAcknowledgments would append one.
func (m *Manager) HasNewAcknowledgment() bool {
	return slices.ContainsFunc(m.streams, func(s *stream) bool { return s.lastTrimmed < s.lastAcknowledged })
}
