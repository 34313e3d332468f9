package relay

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// Every packet carries the acknowledgments. They get a packet of their own after maxUnacknowledgedBytes, and after each
// segment for lossyRounds after a loss, so that the next loss repeats little that has arrived.
const (
	maxUnacknowledgedBytes = 256 << 10
	lossyRounds            = 25
)

// receiver orders and joins the segments of one session of a peer.
type receiver struct {
	session uint64
	// lastSequences has the sequence of each lane up to which no segment is awaited.
	lastSequences [laneCount]uint64
	lanes         [laneCount]incomingLane
	// segmentCount includes duplicates.
	segmentCount        uint64
	unacknowledgedBytes int
	lossyUntilRound     uint64
}

type incomingLane struct {
	// waiting holds the segments behind a gap, ordered by sequence. The sender's backlog bounds them.
	waiting []*peerpb.Frame
	// fragments is the beginning of an encoded frame.
	fragments []byte
}

func (r *receiver) recordLoss(round uint64) { r.lossyUntilRound = round + lossyRounds }

func (r *receiver) needsAcknowledgment(round uint64) bool {
	return r.unacknowledgedBytes >= maxUnacknowledgedBytes || r.unacknowledgedBytes > 0 && round < r.lossyUntilRound
}

// addSegment appends the frames that segment makes deliverable to complete.
func (r *receiver) addSegment(segment *peerpb.Frame, round uint64, complete []*peerpb.Frame) []*peerpb.Frame {
	packet := segment.Packet
	lane, last := &r.lanes[packet.Lane], &r.lastSequences[packet.Lane]
	r.segmentCount++
	if packet.ReleasedSequence > *last { // The sender has dropped segments, or an earlier Layer has received them.
		*last, lane.fragments = packet.ReleasedSequence, nil
	}
	if packet.Sequence != *last+1 {
		r.recordLoss(round)
	}
	index, isDuplicate := slices.BinarySearchFunc(lane.waiting, packet.Sequence, func(other *peerpb.Frame, sequence uint64) int {
		return cmp.Compare(other.Packet.Sequence, sequence)
	})
	if !isDuplicate {
		lane.waiting = slices.Insert(lane.waiting, index, segment)
	}
	count := 0
	for ; count < len(lane.waiting) && lane.waiting[count].Packet.Sequence <= *last+1; count++ {
		if next := lane.waiting[count]; next.Packet.Sequence > *last {
			*last++
			if frame := lane.joinSegment(next); frame != nil {
				complete = append(complete, frame)
			}
		}
	}
	lane.waiting = slices.Delete(lane.waiting, 0, count)
	return complete
}

// joinSegment returns the frame that the lane's next segment completes, or nil.
func (lane *incomingLane) joinSegment(segment *peerpb.Frame) *peerpb.Frame {
	packet := segment.Packet
	if packet.FrameBytes == 0 {
		return segment
	}
	if packet.FragmentOffset != uint64(len(lane.fragments)) { // The frame's beginning was skipped.
		return nil
	}
	if lane.fragments == nil {
		lane.fragments = make([]byte, 0, min(packet.FrameBytes, maxBacklogBytes))
	}
	lane.fragments = append(lane.fragments, packet.Fragment...)
	if uint64(len(lane.fragments)) < packet.FrameBytes {
		return nil
	}
	frame, encoded := &peerpb.Frame{}, lane.fragments
	lane.fragments = nil
	if frame.UnmarshalVTUnsafe(encoded) != nil {
		return nil
	}
	return frame
}
