package consensus

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
)

// preloadEventCount is how far ahead of Apply the committed entries are passed to Config.Preload.
const preloadEventCount = 16

// maxFlushBytes ends a Client.Flush after one entry of a loaded group, so that the stage's other events, such as
// look-ups and the results of replays, never wait for a backlog of entries.
const maxFlushBytes = 32 << 10

// handleEvents handles events in order, up to one applyBudget.
func (c *Client) handleEvents() {
	handledCount, budget := 0, newApplyBudget()
	budget.byteCount = maxFlushBytes
	for ; handledCount < len(c.events) && !c.isSuspended && !c.isHalted; handledCount++ {
		next := c.events[handledCount]
		if budget.isExhausted() {
			c.scheduleWake()
			break
		}
		if next.run != nil {
			next.run(c)
			continue
		}
		if next.index > c.early.last.index {
			if !c.prepareEntry(next.entry, c.events[handledCount+1:]) {
				break
			}
			budget.chargeEntry(next.data)
		}
		c.applyEntry(next.entry)
	}
	c.events = slices.Delete(c.events, 0, handledCount)
}

func (c *Client) scheduleWake() {
	if !c.isWakeScheduled {
		c.isWakeScheduled = true
		c.stage.After(0, func() { c.isWakeScheduled = false })
	}
}

// prepareEntry reports whether next can be applied now.
func (c *Client) prepareEntry(next entry, laterEvents []event) (isReady bool) {
	if next.data != nil && c.config.PrepareEntry != nil {
		c.isSuspended = !c.config.PrepareEntry(next.index, next.data, func() { c.isSuspended = false })
	}
	if c.config.NeedsPreload != nil && c.config.NeedsPreload() {
		for _, later := range laterEvents[:min(len(laterEvents), preloadEventCount)] {
			if later.data != nil && later.index > c.preloadedIndex {
				c.preloadEntry(later.entry)
			}
		}
	}
	return !c.isSuspended && !c.isHalted
}

func (c *Client) preloadEntry(later entry) {
	c.preloadedIndex = later.index
	c.config.Preload(later.index, later.data)
}

func (c *Client) applyEntry(next entry) {
	if c.early.isContradictedBy(next.logPosition) {
		c.restartAfterContradiction(next.logPosition)
		return
	}
	isFirstOfTerm := next.term != c.applied.term
	c.applied = next.logPosition
	if gate := c.view.proposalGate; gate != nil && gate.term == next.term {
		gate.unappliedBytes.Add(-int64(len(next.data)))
	}
	startTime := c.stage.Now()
	c.setEntryTimes(next.times, startTime)
	c.config.Application.Apply(next.index, next.term, next.data)
	c.applyDuration += c.stage.Now() - startTime
	if isFirstOfTerm {
		c.notifyRoleChange()
	}
}

// writeSnapshot fills directory and the position in manifest, and then calls done on the log stage.
func (c *Client) writeSnapshot(directory string, manifest *snapshot.Manifest, done func(error)) {
	finishSnapshot := func(err error) { c.postToNode(func() { done(err) }) }
	c.config.Application.PrepareSnapshot(func(err error) {
		if err != nil {
			finishSnapshot(err)
		} else if !c.isHalted {
			manifest.Index, manifest.Term, manifest.Membership = c.applied.index, c.applied.term, c.membership
			c.applyDuration = 0
			c.config.Application.WriteSnapshot(directory, finishSnapshot)
		}
	})
}

// syncApplication calls done on the log stage.
func (c *Client) syncApplication(done func(error)) {
	finishSync := func(err error) { c.postToNode(func() { done(err) }) }
	if c.config.SyncApplication == nil {
		finishSync(nil)
	} else {
		c.config.SyncApplication(finishSync)
	}
}

// loadedSnapshot holds the functions of Application.LoadSnapshot, which may be called only on the state stage.
type loadedSnapshot struct{ install, discard func() }

// loadSnapshot calls done on the log stage.
func (c *Client) loadSnapshot(directory string, done func(loadedSnapshot, error)) {
	c.config.Application.LoadSnapshot(directory, func(install, discard func(), err error) {
		c.postToNode(func() { done(loadedSnapshot{install, discard}, err) })
	})
}

func (c *Client) installSnapshot(loaded loadedSnapshot, position logPosition, membership *consensuspb.Membership) {
	c.applied, c.membership, c.early = position, membership, earlyEntries{}
	c.applyDuration = 0
	loaded.install()
	c.reportReadiness()
}

// GetAppliedPosition returns the log position and the membership of a snapshot of the present state.
func (c *Client) GetAppliedPosition() *snapshot.Manifest {
	return &snapshot.Manifest{Index: c.applied.index, Term: c.applied.term, Membership: c.membership}
}
