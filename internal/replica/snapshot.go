package replica

import (
	"errors"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
)

// PrepareSnapshot implements consensus.Application. It first moves the rows in memory to segments, which the snapshot only links.
func (r *Replica) PrepareSnapshot(done func(error)) {
	r.rows.spillRows(func() {
		if !r.isStopped {
			r.confirmation.awaitFullAudit(done)
			r.requestFullAudit()
		}
	})
}

// WriteSnapshot implements consensus.Application. It writes the memory and a checkpoint of the data at the same entry.
// It also makes the history durable, because the log that could recreate the history is about to be compacted.
func (r *Replica) WriteSnapshot(directory string, done func(error)) {
	finishPart := joinCompletions(4, done)
	frozen := r.machine.state.Freeze()
	r.machine.data.Checkpoint(filepath.Join(directory, checkpointDirectoryName), finishPart)
	r.history.Sync(finishPart)
	r.archive.recordSnapshot(r.appliedIndex)
	r.confirmation.awaitConfirmation(r.appliedIndex, frozen.GetHash(), finishPart)
	r.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		err := r.loader.dumpMemory(frozen, directory)
		return func() {
			frozen.Release()
			if errors.Is(err, platform.ErrDamagedMemory) {
				r.stopForReplacement(err)
			}
			finishPart(err)
		}
	})
}

// requestFullAudit follows awaitFullAudit, because a follower's request is the AwaitsFullAudit of its status.
func (r *Replica) requestFullAudit() {
	leaderSlot := r.consensus.GetStatus().LeaderSlot
	if r.IsLeading() {
		r.leadership.leader.RequestFullAudit()
	} else if leaderSlot != platform.NoSlot && leaderSlot != r.config.Self.Slot {
		r.sendStatus(leaderSlot)
	}
}

// joinCompletions returns a callback whose call number partCount passes the errors of all calls to done.
func joinCompletions(partCount int, done func(error)) func(error) {
	var failure error
	return func(err error) {
		failure = errors.Join(failure, err)
		partCount--
		if partCount == 0 {
			done(failure)
		}
	}
}

// LoadSnapshot implements consensus.Application.
func (r *Replica) LoadSnapshot(directory string, done func(install, discard func(), err error)) {
	r.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		loaded, err := r.loader.loadState(directory)
		if err != nil {
			return func() { done(nil, nil, err) }
		}
		return func() { done(func() { r.installState(loaded) }, func() { r.loader.closeStores(&loaded) }, nil) }
	})
}

func (r *Replica) installState(loaded stateMachine) {
	// The Leader refers to the previous state and data store, so it stops before they are replaced.
	r.leadership.stopLeading()
	if r.machine.data != nil {
		// The queued replays hold copies of the previous state, and would prolong any damage in it.
		r.replayTasks.DropTasks()
		r.replayTasks.HoldUntilCommit(0)
		r.loader.closeStores(r.machine)
	}
	*r.machine = loaded
	r.divergence.forgetOwnHashes()
	r.replayCheck.handleSnapshot(r.consensus.GetStatus().AppliedIndex)
	r.revocations.HandleSnapshot(r.consensus.GetStatus().AppliedIndex)
	r.archive.handleInstalledState()
	r.announceState()
}

// announceState informs the components of a state that no entry has led to.
func (r *Replica) announceState() {
	if r.config.Observer != nil {
		r.config.Observer.ObserveState(r.machine.state, r.machine.data, r.history)
	}
	// The configuration precedes the history, as in distributeResult.
	r.configuration.propagateSettings()
	r.history.SetPosition(r.machine.state.GetHistoryPosition())
	r.clock.ObserveEntry(r.machine.state.GetTime())
	r.replicator.requireExecutables()
}
