package consensus

import (
	"errors"
	"fmt"
	"slices"
)

// ErrAppliedEntryReplaced is the cause of the restart of a replica whose state includes an entry that will never commit.
var ErrAppliedEntryReplaced = errors.New("a new leader has replaced an entry that was applied before its commit")

// maxEarlyEntries bounds earlyEntries.waiting. An entry that is left out is applied at its commit.
const maxEarlyEntries = 64

// earlyEntries tracks a follower's calls of Config.ApplyEarly.
//
// Invariant: the entries from Client.applied to last have one term and no gap. An index and a term identify a log prefix,
// so the state is that of the committed log as long as each entry up to last commits with that term.
type earlyEntries struct {
	// waiting holds appended entries in ascending order, possibly with gaps.
	waiting []entry
	// last is the last entry that was applied early. It may precede Client.applied.
	last logPosition
}

func (e *earlyEntries) addEntry(appended entry) {
	e.waiting = slices.DeleteFunc(e.waiting, func(earlier entry) bool { return earlier.index >= appended.index })
	if len(e.waiting) < maxEarlyEntries {
		e.waiting = append(e.waiting, appended)
	}
}

// findNext returns the entry that may follow the state, whose last committed entry is committed.
func (e *earlyEntries) findNext(committed logPosition) (next entry, exists bool) {
	lastIndex := max(e.last.index, committed.index)
	e.waiting = slices.DeleteFunc(e.waiting, func(earlier entry) bool { return earlier.index <= lastIndex })
	if len(e.waiting) == 0 || e.waiting[0].logPosition != (logPosition{term: committed.term, index: lastIndex + 1}) {
		return entry{}, false
	}
	return e.waiting[0], true
}

// isContradictedBy reports whether the state includes another entry at the index of committed.
func (e *earlyEntries) isContradictedBy(committed logPosition) bool {
	return committed.index <= e.last.index && committed.term != e.last.term
}

// applyEarlyEntry applies at most one uncommitted entry, once all committed ones are applied.
func (c *Client) applyEarlyEntry() {
	next, exists := c.early.findNext(c.applied)
	status := &c.view.status
	if !exists || len(c.events) > 0 || c.isSuspended || c.isHalted || status.Role != RoleFollower || status.Term != next.term {
		return
	}
	if !c.config.MayApplyEarly(next.data) || !c.prepareEntry(next, nil) {
		return
	}
	c.early.last = next.logPosition
	startTime := c.stage.Now()
	c.config.ApplyEarly(next.index, next.term, next.data)
	c.applyDuration += c.stage.Now() - startTime
	if len(c.early.waiting) > 1 {
		c.scheduleWake()
	}
}

// reportEarlyCommit relies on the term: its leader has every committed entry, and has sent those that were applied early.
func (c *Client) reportEarlyCommit() {
	status := &c.view.status
	index := min(status.CommitIndex, c.early.last.index)
	if index > c.applied.index && status.Term == c.early.last.term && c.config.ReportEarlyCommit != nil {
		c.config.ReportEarlyCommit(index)
	}
}

// restartAfterContradiction discards the state, which has no means to undo an entry.
func (c *Client) restartAfterContradiction(committed logPosition) {
	c.isHalted = true
	c.stage.Restart(fmt.Errorf("%w: index %d has term %d instead of %d", ErrAppliedEntryReplaced, committed.index, committed.term, c.early.last.term))
}
