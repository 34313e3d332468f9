package intentmodel

import "slices"

const (
	groupCount = 3
	// Each key is a counter in a shard of its own.
	keyCount = 4
	noKey    = -1
	// maxTransactionCount is the capacity of a transactionSet.
	maxTransactionCount = 64

	maxAmount = 1000
	// creditQuota is the sum of the credits that a stream may carry under intents between two resets.
	creditQuota = 6
	// maxIntentAmount leaves room for the quotas of all homes.
	maxIntentAmount = maxAmount - (groupCount-1)*creditQuota
	// idWindow is the number of valid intent IDs from a floor on.
	idWindow = 256
)

// transactionSet has one bit for each transaction ID. Only the checks use it.
type transactionSet uint64

func newTransactionSet(id int) transactionSet { return 1 << id }

// groupState is the replicated state of one group.
type groupState struct {
	group, logIndex, clock int
	owners                 [keyCount]int
	counters               [keyCount]counter
	streams                [groupCount]stream
	transactions           []transaction
	commits                []commit
	move                   moveState
	// entryTimestamp is that of the last commit of the entry that is being applied, or zero.
	entryTimestamp int
}

// stream has both directions between a group and one other. Positions count messages from zero.
type stream struct {
	// outbox has all messages. The group knows only those from acknowledgedCount on.
	outbox            []message
	acknowledgedCount int
	// entryStart is the position of the first message of the entry that is being applied.
	entryStart            int
	sentFloor, usedCredit int
	// requiredIndex is the highest log index of the other group at which it has granted an intent that a commit has used.
	requiredIndex int

	// inbox has the messages that were received and acknowledged, but are deferred.
	inbox                                   []message
	receivedCount, receivedFloor            int
	pendingBarrierClock, passedBarrierClock int
}

func (s *stream) getAppliedCount() int { return s.receivedCount - len(s.inbox) }

type counter struct {
	amount  int
	applied transactionSet
	changes []change
	holds   []hold
	intents []intent
}

type change struct{ timestamp, delta int }

// intent permits home to commit on a key. since is the owner's clock when it was logged.
type intent struct{ home, id, since int }

type holdKind int

const (
	reservation holdKind = iota
	preparedEffect
	waitingReserve
	waitingRead
	waitingCredit
)

type hold struct {
	kind                             holdKind
	transaction, home, amount, since int
	// earlier has the commits on the key that were decided before the request.
	earlier transactionSet
}

func (c *counter) sumHolds(kind holdKind) (sum int) {
	for _, h := range c.holds {
		if h.kind == kind {
			sum += max(0, h.amount)
		}
	}
	return sum
}

type messageKind int

const (
	kindReserve messageKind = iota
	kindRead
	kindAnswer
	kindPrepare
	kindPrepared
	kindCommit
	kindAbort
	kindFloor
	kindBarrier
	kindBarrierAnswer
	kindDrain
	kindDrained
	kindMoveDecision
)

type message struct {
	kind messageKind
	// clock is the sender's.
	clock, transaction, key, amount int
	isRefusal                       bool
	earlier                         transactionSet

	// A COMMIT applies deltas, and releases the holds of the transactions in committed.
	timestamp int
	deltas    [keyCount]int
	committed [keyCount]transactionSet

	move *move
}

// commit is the record from which the checks compute expected amounts.
type commit struct {
	transaction, timestamp int
	deltas                 [keyCount]int
	keys                   []int
}

// cloneState shares only lists that never change in place, and clips those.
func cloneState(s *groupState) *groupState {
	clone := *s
	clone.transactions, clone.commits = slices.Clone(s.transactions), slices.Clip(s.commits)
	for key := range clone.counters {
		c := &clone.counters[key]
		c.changes, c.holds, c.intents = slices.Clip(c.changes), slices.Clone(c.holds), slices.Clone(c.intents)
	}
	for group := range clone.streams {
		other := &clone.streams[group]
		other.outbox, other.inbox = slices.Clip(other.outbox), slices.Clone(other.inbox)
	}
	return &clone
}
