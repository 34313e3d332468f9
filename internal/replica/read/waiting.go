package read

import (
	"slices"
	"sort"
)

// noGroup is the blocking group of a session that waits for no prepared transaction.
const noGroup = -1

// waitKind is a condition on the timestamp of a session.
type waitKind uint8

const (
	waitForClock           waitKind = iota // The group's clock has reached the timestamp.
	waitForReportedCommits                 // The home of each transaction that is prepared on one address at or below it has answered.
	waitForEarlierCommits                  // The watermark of each such home has reached the timestamp.
	waitForAllAddresses                    // No transaction is prepared at or below it.
)

type waitKey struct {
	kind    waitKind
	address string
}

// waitQueue lists the sessions that wait for one condition, by ascending timestamp. The condition holds first for the
// lowest timestamp, so an entry costs one check per queue, however many sessions wait.
type waitQueue struct {
	key      waitKey
	address  []byte
	sessions []*readSession
	// blockingGroup is the home of the transaction for which the first session waits, or noGroup.
	blockingGroup int
}

// waitingSessions holds the sessions that wait for an entry.
type waitingSessions struct {
	state State
	byKey map[waitKey]*waitQueue
	// queues lists the values of byKey.
	queues []*waitQueue
}

func newWaitingSessions(state State) *waitingSessions {
	return &waitingSessions{state: state, byKey: map[waitKey]*waitQueue{}}
}

func (w *waitingSessions) findBlocker(kind waitKind, address []byte, session *readSession) (group int, isBlocked bool) {
	switch timestamp := session.timestamp; kind {
	case waitForClock:
		return noGroup, w.state.GetClock() < timestamp
	case waitForReportedCommits:
		return w.state.FindPrepared(address, timestamp, func(home int) bool {
			return session.round == nil || !session.round.hasAnswered(home)
		})
	case waitForEarlierCommits:
		isMoving := w.state.GetFrozenShards() != nil // A move can change the home of a transaction.
		return w.state.FindPrepared(address, timestamp, func(home int) bool {
			return isMoving || w.state.GetCommitWatermark(home) < timestamp
		})
	default:
		return w.state.FindAnyPrepared(timestamp)
	}
}

// enqueueIfBlocked reports whether the condition does not hold for the session's timestamp, and then adds the session.
func (w *waitingSessions) enqueueIfBlocked(session *readSession, kind waitKind, address []byte) bool {
	group, isBlocked := w.findBlocker(kind, address, session)
	if !isBlocked {
		return false
	}
	queue := w.byKey[waitKey{kind, string(address)}]
	if queue == nil {
		queue = &waitQueue{key: waitKey{kind, string(address)}, address: slices.Clone(address), blockingGroup: group}
		w.byKey[queue.key], w.queues = queue, append(w.queues, queue)
	}
	index := sort.Search(len(queue.sessions), func(i int) bool {
		return queue.sessions[i].timestamp > session.timestamp
	})
	queue.sessions, session.queue = slices.Insert(queue.sessions, index, session), queue
	return true
}

// resumeSessions removes the sessions whose condition holds, and calls resume for each, which may enqueue it again.
func (w *waitingSessions) resumeSessions(resume func(*readSession)) {
	for _, queue := range w.queues {
		for len(queue.sessions) > 0 {
			session := queue.sessions[0]
			group, isBlocked := w.findBlocker(queue.key.kind, queue.address, session)
			if isBlocked && session.phase != readClosed {
				queue.blockingGroup = group
				break
			}
			queue.sessions[0], queue.sessions, session.queue = nil, queue.sessions[1:], nil
			if session.phase != readClosed {
				resume(session)
			}
		}
	}
	w.queues = slices.DeleteFunc(w.queues, func(queue *waitQueue) bool {
		if len(queue.sessions) == 0 {
			delete(w.byKey, queue.key)
		}
		return len(queue.sessions) == 0
	})
}
