package relay

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// MaxSegmentBytes is what a connection must carry for the backlog to make progress.
	MaxSegmentBytes = 32 << 10
	// maxBacklogBytes is the backlog for one peer at which further frames are dropped.
	maxBacklogBytes = 32 << 20
	// segmentOverheadBytes is added to each segment's size, so that the limits in bytes also bound the count.
	segmentOverheadBytes = 128
	backlogTimeoutRounds = 40
)

// backlog holds the unacknowledged segments for one peer.
type backlog struct {
	lanes     [laneCount]outgoingLane
	byteCount int
	// progressRound is the latest round in which the backlog began, or the peer reported the arrival of a segment.
	progressRound uint64
}

type outgoingLane struct {
	// releasedSequence is the last segment that was acknowledged or dropped. segments follow it.
	releasedSequence uint64
	segments         []segment
	// headRound is the round in which the first of segments became the first. lossCount is how often an echo has since
	// shown that the present route has lost it.
	headRound uint64
	lossCount int
}

// segment is the part of frame that begins at offset.
type segment struct {
	frame  []byte
	offset int
	// sentRound is the round of the latest transmission.
	sentRound uint64
}

func (s *segment) getContent() []byte {
	return s.frame[s.offset:min(s.offset+MaxSegmentBytes, len(s.frame))]
}

// countStalledRounds returns the longest time for which a lane has waited for an acknowledgment.
func (b *backlog) countStalledRounds(round uint64) (count uint64) {
	for _, lane := range b.lanes {
		if len(lane.segments) > 0 {
			count = max(count, round-lane.headRound)
		}
	}
	return count
}

// countSegments returns how many segments were ever released, and how many were ever added.
func (b *backlog) countSegments() (releasedCount, addedCount uint64) {
	for _, lane := range b.lanes {
		releasedCount += lane.releasedSequence
		addedCount += lane.releasedSequence + uint64(len(lane.segments))
	}
	return releasedCount, addedCount
}

func (b *backlog) acknowledgeSegments(lastSequences []uint64, round uint64) {
	for index, sequence := range lastSequences[:min(len(lastSequences), laneCount)] {
		if lane := &b.lanes[index]; sequence > lane.releasedSequence {
			b.releaseSegments(lane, int(min(sequence-lane.releasedSequence, uint64(len(lane.segments)))))
			b.progressRound, lane.headRound = round, round
		}
	}
}

func (b *backlog) dropSegments() {
	for index := range b.lanes {
		b.releaseSegments(&b.lanes[index], len(b.lanes[index].segments))
	}
}

func (b *backlog) releaseSegments(lane *outgoingLane, count int) {
	for index := range count {
		b.byteCount -= len(lane.segments[index].getContent()) + segmentOverheadBytes
	}
	lane.segments, lane.lossCount = slices.Delete(lane.segments, 0, count), 0
	lane.releasedSequence += uint64(count)
}

func (l *Layer) sendFrame(network platform.Network, p *peer, laneIndex int, frame []byte) {
	b, lane := &p.backlog, &p.backlog.lanes[laneIndex]
	if b.byteCount >= maxBacklogBytes {
		return
	}
	if b.byteCount == 0 {
		b.progressRound = l.round
	}
	if len(lane.segments) == 0 {
		lane.headRound = l.round
	}
	for offset := 0; offset < len(frame); offset += MaxSegmentBytes {
		added := segment{frame: frame, offset: offset}
		b.byteCount += len(added.getContent()) + segmentOverheadBytes
		lane.segments = append(lane.segments, added)
		l.sendSegment(network, p, laneIndex, len(lane.segments)-1)
	}
}

func (l *Layer) sendSegment(network platform.Network, p *peer, laneIndex, index int) {
	lane := &p.backlog.lanes[laneIndex]
	s := &lane.segments[index]
	packet := &peerpb.Packet{
		Lane: uint32(laneIndex), Sequence: lane.releasedSequence + uint64(index) + 1, ReleasedSequence: lane.releasedSequence,
	}
	var content []byte
	if len(s.frame) <= MaxSegmentBytes {
		content = s.frame
	} else {
		packet.Fragment, packet.FragmentOffset, packet.FrameBytes = s.getContent(), uint64(s.offset), uint64(len(s.frame))
	}
	l.sendPacket(network, p, p.routing.route, packet, content)
	// The spare capacity now holds this packet, which the network may still read.
	s.frame, s.sentRound = slices.Clip(s.frame), l.round
}

func (l *Layer) repeatLane(network platform.Network, p *peer, laneIndex int) {
	for index := range p.backlog.lanes[laneIndex].segments {
		l.sendSegment(network, p, laneIndex, index)
	}
}

// repeatLostSegments repeats each lane that has an unacknowledged segment from before the ping of echoedRound.
func (l *Layer) repeatLostSegments(network platform.Network, p *peer, echoedRound uint64) {
	for index := range laneCount {
		if lane := &p.backlog.lanes[index]; len(lane.segments) > 0 && lane.segments[0].sentRound < echoedRound {
			lane.lossCount++
			l.repeatLane(network, p, index)
		}
	}
}
