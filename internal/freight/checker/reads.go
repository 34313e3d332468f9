package checker

import (
	"fmt"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func (c *Checker) reportRead(account *account, read accountRead, format string, arguments ...any) {
	name := fmt.Sprint("read ", read.Index)
	if c.Peers != nil {
		name += fmt.Sprint(" of player ", read.Player)
	}
	c.reportViolation(RuleRead, "%s (sent at %v, received at %v) saw %d in account %q, "+format,
		append([]any{name, read.SentAt, read.ReceivedAt, read.Balance, account.name}, arguments...)...)
}

// checkReadBounds uses only the times that players and the feed observed. A read includes every commit
// that was acknowledged before it was sent, and none that was impossible when it was received.
func (c *Checker) checkReadBounds(account *account, bounds *balanceBounds) {
	for _, read := range account.reads {
		sentAt, receivedAt := read.SentAt-c.PlayerTolerance, read.ReceivedAt+c.PlayerTolerance
		lowest := bounds.initial.addTotal(bounds.acknowledgedCredits.sumBefore(sentAt)).subtractTotal(bounds.possibleDebits.sumUntil(receivedAt))
		highest := bounds.initial.addTotal(bounds.possibleCredits.sumUntil(receivedAt)).subtractTotal(bounds.acknowledgedDebits.sumBefore(sentAt))
		if lowest.compareTo(read.Balance) > 0 || highest.compareTo(read.Balance) < 0 || read.Balance < 0 {
			c.reportRead(account, read, "but the commits known by then allow only %v to %v, and nothing negative", lowest, highest)
		}
	}
}

// snapshot is the state of an account after a prefix of its commits in timestamp order.
type snapshot struct {
	balance int128
	// earliestAt is the earliest time at which the whole prefix could have committed.
	earliestAt trace.Time
	// supersededAt is the first time that a client knew a commit outside the prefix: by its
	// acknowledgment, or by a read that included it.
	supersededAt trace.Time
}

// checkSnapshots checks that each read saw exactly the commits up to its timestamp, which makes it one
// snapshot of all its accounts, and that this choice of commits agrees with observed times. It needs a
// timestamp on every commit.
func (c *Checker) checkSnapshots(account *account, postings []posting) {
	if len(account.reads) == 0 || slices.ContainsFunc(postings, func(p posting) bool { return p.timestamp == 0 }) {
		return
	}
	compact.SortByKey(postings, func(p *posting) int64 { return p.timestamp })
	getPrefixLength := func(read accountRead) int {
		return sort.Search(len(postings), func(index int) bool { return postings[index].timestamp > read.Timestamp })
	}
	snapshots := make([]snapshot, len(postings)+1)
	snapshots[0].balance, snapshots[len(postings)].supersededAt = account.initial, trace.Never
	for index, posting := range postings {
		snapshots[index].supersededAt = posting.acknowledgedAt
		snapshots[index+1].balance = snapshots[index].balance.addTotal(newTotal(posting.amount))
		snapshots[index+1].earliestAt = max(snapshots[index].earliestAt, posting.earliestAt)
	}
	for _, read := range account.reads {
		if length := getPrefixLength(read); length > 0 {
			snapshots[length-1].supersededAt = min(snapshots[length-1].supersededAt, read.ReceivedAt)
		}
	}
	for index := len(postings) - 1; index >= 0; index-- {
		snapshots[index].supersededAt = min(snapshots[index].supersededAt, snapshots[index+1].supersededAt)
	}

	for _, read := range account.reads {
		switch seen := snapshots[getPrefixLength(read)]; {
		case read.Timestamp == 0:
		case seen.balance.compareTo(read.Balance) != 0:
			c.reportRead(account, read, "but the commits up to its timestamp %d give %v", read.Timestamp, seen.balance)
		case seen.supersededAt < read.SentAt-c.PlayerTolerance:
			c.reportRead(account, read, "which omits a commit that a client knew at %v", seen.supersededAt)
		case seen.earliestAt > read.ReceivedAt+c.PlayerTolerance:
			c.reportRead(account, read, "which includes a commit that was impossible before %v", seen.earliestAt)
		}
	}
}
