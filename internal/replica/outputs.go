package replica

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// holdAnswer returns a done callback that passes an answer on only once a peer has confirmed the state that it was
// derived from. CheckServing must have succeeded.
func holdAnswer[T any](r *Replica, done func(T, *reprisev1.Error)) func(T, *reprisev1.Error) {
	return holdAnswerWithCode(r, reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER, done)
}

// holdWriteAnswer is holdAnswer for a request that may have taken effect.
func holdWriteAnswer[T any](r *Replica, done func(T, *reprisev1.Error)) func(T, *reprisev1.Error) {
	return holdAnswerWithCode(r, reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, done)
}

func holdAnswerWithCode[T any](
	r *Replica, code reprisev1.ErrorCode, done func(T, *reprisev1.Error),
) func(T, *reprisev1.Error) {
	serving := r.leader
	return func(answer T, err *reprisev1.Error) {
		serving.AwaitConfirmation(func(isConfirmed bool) {
			if isConfirmed {
				done(answer, err)
				return
			}
			var zero T
			done(zero, reprisev1.NewError(code,
				"node %v stopped leading its group before a peer had confirmed the answer", r.config.Self))
		})
	}
}

// sendConfirmation tells the leader the state hash after the last applied entry. A replica that is far behind
// stays silent, since a peer has long confirmed that entry.
func (g *groupMonitor) sendConfirmation() {
	if g.lastApplied.Index != 0 && g.leader == nil && !g.isDiverged &&
		g.consensus.GetStatus().CommitIndex <= g.lastApplied.Index+maxReplayEntryLag {
		g.peers.SendToLeader(g.config.Self.Group, &peerpb.Frame{Confirmation: &g.lastApplied})
	}
}
