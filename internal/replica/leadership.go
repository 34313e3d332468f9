package replica

import (
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// consensusReader is the part of consensus.Node that tells whether this replica leads.
type consensusReader interface {
	GetStatus() consensus.Status
	ReadIndex(done func(error))
}

// leadership holds the Leader of the current term, and decides whether the replica may answer a request.
type leadership struct {
	environment
	consensus consensusReader
	history   interface{ IsComplete() bool }
	shardMap  *shardMapGuard
	alarms    *alarmSet
	watchers  watcherSet

	// leader is nil unless this replica leads in term. Replica.startLeading sets both.
	leader *leader.Leader
	term   uint64
	// electedTerm is the last term that this replica won, at electedTime.
	electedTerm uint64
	electedTime time.Duration
}

func newLeadership(
	env environment, node consensusReader, store interface{ IsComplete() bool }, shardMap *shardMapGuard,
	alarms *alarmSet, watchers watcherSet,
) *leadership {
	return &leadership{
		environment: env, consensus: node, history: store, shardMap: shardMap, alarms: alarms, watchers: watchers,
	}
}

func (l *leadership) stopLeading() {
	if stopping := l.leader; stopping != nil {
		// The field is cleared first, because Close runs callbacks that must find the replica not serving.
		l.leader = nil
		stopping.Close()
		l.watchers.notifyAll()
	}
}

func (l *leadership) isServing() bool {
	return l.leader != nil && l.shardMap.refusal == nil && l.consensus.GetStatus().Serving && l.history.IsComplete() &&
		l.shardMap.hasWitness()
}

// checkServing returns an error unless isServing is true.
func (l *leadership) checkServing() *request.Error {
	if l.isServing() {
		return nil
	}
	if l.shardMap.refusal != nil {
		return newOwnershipError(l.shardMap.refusal)
	}
	if cause := l.alarms.getCause(alarmLostState); cause != nil {
		return request.NewError(request.NotLeader, "%v", cause)
	}
	err := request.NewError(request.NotLeader, "node %v does not lead its group", l.self)
	if slot := l.consensus.GetStatus().LeaderSlot; slot != platform.NoSlot && slot != l.self.Slot {
		err.LeaderSlot = new(uint32(slot))
	}
	return err
}

// newUnavailableError prefers the error of checkServing, which can name the new leader.
func (l *leadership) newUnavailableError(cause error) *request.Error {
	if err := l.checkServing(); err != nil {
		return err
	}
	return request.NewError(request.Unavailable, "group %d is unavailable: %v", l.self.Group, cause)
}

func (l *leadership) newLostLeaderError(activity string) *request.Error {
	return request.NewError(request.OutcomeUnknown,
		"group %d lost its leader while it %s; repeat the call", l.self.Group, activity)
}

// runAfterReadIndex calls action once this leader has applied everything that was committed before the call.
// Otherwise it passes an error to done.
func runAfterReadIndex[T any](l *leadership, done func(T, *request.Error), action func()) {
	var zero T
	if err := l.checkServing(); err != nil {
		done(zero, err)
		return
	}
	l.consensus.ReadIndex(func(err error) {
		if err != nil {
			done(zero, l.newUnavailableError(err))
		} else {
			action()
		}
	})
}

// holdAnswer returns a callback that passes an answer to done only once a peer has confirmed the state that the answer
// was derived from. If the term ends first, done gets an error with stopCode. checkServing must have succeeded.
func holdAnswer[T any](l *leadership, stopCode request.Code, done func(T, *request.Error)) func(T, *request.Error) {
	serving := l.leader
	return func(answer T, err *request.Error) {
		serving.AwaitConfirmation(func(isConfirmed bool) {
			if isConfirmed {
				done(answer, err)
				return
			}
			var zero T
			done(zero, leader.NewUnconfirmedError(stopCode, l.self))
		})
	}
}
