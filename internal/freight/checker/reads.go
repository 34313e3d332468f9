package checker

import (
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func (c *Checker) reportRead(account *account, observed accountRead, format string, arguments ...any) {
	read := &c.Reads[observed.index]
	c.reportViolation(RuleRead, "read %d (sent at %v, received at %v) saw %d in account %q, "+format,
		append([]any{observed.index, read.sentAt, read.ReceivedAt, observed.balance, account.name}, arguments...)...)
}

// checkReadBounds uses only the times that players and the feed observed. A read includes every commit
// that was acknowledged before it was sent, and none that was impossible when it was received.
func (c *Checker) checkReadBounds(account *account, bounds *balanceBounds) {
	for _, observed := range account.reads {
		read := &c.Reads[observed.index]
		sentAt, receivedAt := read.sentAt-c.PlayerTolerance, read.ReceivedAt+c.PlayerTolerance
		lowest := bounds.initial.addTotal(bounds.acknowledgedCredits.sumBefore(sentAt)).subtractTotal(bounds.possibleDebits.sumUntil(receivedAt))
		highest := bounds.initial.addTotal(bounds.possibleCredits.sumUntil(receivedAt)).subtractTotal(bounds.acknowledgedDebits.sumBefore(sentAt))
		if lowest.compareTo(observed.balance) > 0 || highest.compareTo(observed.balance) < 0 || observed.balance < 0 {
			c.reportRead(account, observed, "but the commits known by then allow only %v to %v, and nothing negative", lowest, highest)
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
	getPrefixLength := func(read *Read) int {
		return sort.Search(len(postings), func(index int) bool { return postings[index].timestamp > read.timestamp })
	}
	snapshots := make([]snapshot, len(postings)+1)
	snapshots[0].balance, snapshots[len(postings)].supersededAt = account.initial, trace.Never
	for index, posting := range postings {
		snapshots[index].supersededAt = posting.acknowledgedAt
		snapshots[index+1].balance = snapshots[index].balance.addTotal(newTotal(posting.amount))
		snapshots[index+1].earliestAt = max(snapshots[index].earliestAt, posting.earliestAt)
	}
	for _, observed := range account.reads {
		read := &c.Reads[observed.index]
		if length := getPrefixLength(read); length > 0 {
			snapshots[length-1].supersededAt = min(snapshots[length-1].supersededAt, read.ReceivedAt)
		}
	}
	for index := len(postings) - 1; index >= 0; index-- {
		snapshots[index].supersededAt = min(snapshots[index].supersededAt, snapshots[index+1].supersededAt)
	}

	for _, observed := range account.reads {
		read := &c.Reads[observed.index]
		switch seen := snapshots[getPrefixLength(read)]; {
		case read.timestamp == 0:
		case seen.balance.compareTo(observed.balance) != 0:
			c.reportRead(account, observed, "but the commits up to its timestamp %d give %v", read.timestamp, seen.balance)
		case seen.supersededAt < read.sentAt-c.PlayerTolerance:
			c.reportRead(account, observed, "which omits a commit that a client knew at %v", seen.supersededAt)
		case seen.earliestAt > read.ReceivedAt+c.PlayerTolerance:
			c.reportRead(account, observed, "which includes a commit that was impossible before %v", seen.earliestAt)
		}
	}
}
