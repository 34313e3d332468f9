package read

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// maxAnswerBytes bounds the chunks in an answer. An owner that is further behind waits for its log, so that reads add little
// work to an overloaded one.
const maxAnswerBytes = 8 << 10

// answerQuery is the home's side of a read. A query that it cannot answer is repeated by the owner.
func (s *Server) answerQuery(from platform.NodeID, query *peerpb.CommitQuery) {
	state, answer := s.config.State, &peerpb.CommitAnswer{Id: query.Id}
	s.confirmLeadership(query.Timestamp, func() {
		answer.ArrivalClock, answer.ArrivalSequence = state.GetClock(), state.GetStream(from.Group).LastSent
	}, func(isLeader bool) {
		if !isLeader || s.isClosed {
			return
		}
		stream, byteCount := state.GetStream(from.Group), 0
		answer.Clock, answer.LastSequence = state.GetClock(), stream.LastSent
		for sequence := stream.LastSent; sequence > max(stream.LastAcknowledged, query.ReceivedSequence); sequence-- {
			content := state.GetChunk(from.Group, sequence)
			byteCount += len(content)
			if byteCount > maxAnswerBytes {
				s.config.Counters.countEvent(AnswerTruncated)
				break
			}
			answer.Chunks = append(answer.Chunks, bytes.Clone(content))
		}
		slices.Reverse(answer.Chunks)
		s.config.AwaitConfirmation(func(isConfirmed bool) {
			if isConfirmed {
				s.config.Peers.Send(from, &peerpb.Frame{CommitAnswers: []*peerpb.CommitAnswer{answer}})
			}
		})
	})
}

// homeAnswer is a peerpb.CommitAnswer as the owner has decoded it. The sessions of one query share it.
type homeAnswer struct {
	clock int64
	// changes has all changes of sampled addresses in the chunks after baseSequence, up to lastSequence.
	baseSequence, lastSequence uint64
	changes                    []pendingChange

	arrivalClock    int64
	arrivalSequence uint64
	// lastDecidedTimestamp is the highest of the commits in the chunks after omittedSequence, up to arrivalSequence.
	omittedSequence      uint64
	lastDecidedTimestamp int64
}

// pendingChange is a change of a counter in the chunk with the given sequence.
type pendingChange struct {
	log              *changeLog
	sequence         uint64
	timestamp, delta int64
}

func (s *Server) decodeAnswer(home int, received *peerpb.CommitAnswer) *homeAnswer {
	sequence := received.LastSequence - uint64(len(received.Chunks))
	answer := &homeAnswer{
		clock: received.Clock, baseSequence: sequence, lastSequence: received.LastSequence,
		arrivalClock: received.ArrivalClock, arrivalSequence: received.ArrivalSequence, omittedSequence: sequence,
	}
	for _, content := range received.Chunks {
		sequence++
		lastTimestamp, isComplete := s.config.State.PreviewChunk(home, content, func(change engine.Change) {
			if log := s.changes.byAddress[string(change.Address)]; log != nil {
				answer.changes = append(answer.changes, pendingChange{log, sequence, change.Timestamp, change.Delta})
			}
		})
		if !isComplete {
			answer.baseSequence, answer.changes = sequence, answer.changes[:0]
		}
		if sequence <= received.ArrivalSequence {
			answer.lastDecidedTimestamp = max(answer.lastDecidedTimestamp, lastTimestamp)
		}
	}
	return answer
}

// getDecidedTimestamp bounds the commits that the home had decided when the query arrived, in the chunks after sampledSequence.
func (a *homeAnswer) getDecidedTimestamp(sampledSequence uint64) int64 {
	switch {
	case a.arrivalSequence <= sampledSequence:
		return 0
	case a.omittedSequence > sampledSequence:
		return a.arrivalClock
	}
	return a.lastDecidedTimestamp
}
