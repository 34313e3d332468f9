package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/replica/leader/migration"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// This file has the operations that the replica requests on the state stage. Most are passed to the dispatcher.

// callDispatcher runs start on the scheduling stage, and passes its answer to done on the state stage. After Close, done
// gets the zero value at once.
func callDispatcher[Answer any](l *Leader, start func(d *dispatcher, answer func(Answer)), done func(Answer)) {
	if l.isClosed {
		var zero Answer
		done(zero)
		return
	}
	l.postToDispatcher(func(d *dispatcher) {
		start(d, func(answer Answer) { d.stage.PostTo(platform.StageState, func() { done(answer) }) })
	})
}

func (l *Leader) raiseClock(timestamp int64, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		d.intentResponder.ObserveRead(timestamp)
		entry := d.proposals.ReserveEntryWithCallback(0, answer)
		entry.MinimumClock = max(entry.MinimumClock, timestamp)
	}, done)
}

// SendBarrier proposes a chunk for group that changes no data.
func (l *Leader) SendBarrier(group int) {
	l.postToDispatcher(func(d *dispatcher) {
		entry := d.proposals.ReserveEntry(0)
		entry.BarrierGroups = append(entry.BarrierGroups, uint32(group))
	})
}

// ProposeEntry proposes an entry, even if it has no command. done gets true once it is applied, or false if the term
// ends first.
func (l *Leader) ProposeEntry(done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) { d.proposals.ReserveEntryWithCallback(0, answer) }, done)
}

// DeleteMessages proposes the deletion of buffered messages. done is as for ProposeEntry.
func (l *Leader) DeleteMessages(sequences []uint64, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		// One request bounds the work of an entry.
		if len(d.proposals.GetOpenEntry().GetMessageDeletions()) > 0 {
			d.proposals.SealEntry()
		}
		d.proposals.ReserveEntryWithCallback(0, answer).MessageDeletions = sequences
	}, done)
}

// ChangePlacement proposes change in a new entry. done is as for ProposeEntry.
func (l *Leader) ChangePlacement(change *enginepb.PlacementChange, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		d.proposals.SealEntry()
		d.proposals.ReserveEntryWithCallback(change.SizeVT(), answer).PlacementChange = change
	}, done)
}

// ExtendDeadlines proposes changes. done is as for ProposeEntry.
func (l *Leader) ExtendDeadlines(changes []*enginepb.DeadlineChange, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		// One request bounds the work of an entry.
		if len(d.proposals.GetOpenEntry().GetDeadlineChanges()) > 0 {
			d.proposals.SealEntry()
		}
		d.proposals.ReserveEntryWithCallback((&enginepb.Entry{DeadlineChanges: changes}).SizeVT(), answer).DeadlineChanges = changes
	}, done)
}

// ConfirmTransactions proposes confirmations. done is as for ProposeEntry.
func (l *Leader) ConfirmTransactions(confirmations []*enginepb.Confirmation, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		// One request bounds the work of an entry.
		if len(d.proposals.GetOpenEntry().GetConfirmations()) > 0 {
			d.proposals.SealEntry()
		}
		d.proposals.ReserveEntryWithCallback((&enginepb.Entry{Confirmations: confirmations}).SizeVT(), answer).Confirmations = confirmations
	}, done)
}

// GetReadServer returns the server of this term's reads and exports.
func (l *Leader) GetReadServer() *read.Server { return l.reads }

// AwaitConfirmation is attestation.OutputGate.AwaitConfirmation.
func (l *Leader) AwaitConfirmation(done func(isConfirmed bool)) { l.outputs.AwaitConfirmation(done) }

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (l *Leader) RequestFullAudit() {
	l.postToDispatcher(func(d *dispatcher) { d.proposer.RequestFullAudit() })
}

// SetConfiguration replicates agreed, which a majority of the group has in its topology files. The caller must not
// modify it.
func (l *Leader) SetConfiguration(agreed *enginepb.Configuration) {
	l.postToDispatcher(func(d *dispatcher) { d.configuration.SetConfiguration(agreed) })
}

// BeginBackup cuts for epoch, unless the group has reached it. done gets true once the cut is applied, or false
// if the term ends first.
func (l *Leader) BeginBackup(epoch uint64, done func(isApplied bool)) {
	l.UpdateGroupStatus()
	callDispatcher(l, func(d *dispatcher, answer func(bool)) { d.backups.BeginBackup(epoch, answer) }, done)
}

// UpdateRestore proposes update. done gets true once it is applied, or false if the term ends first.
func (l *Leader) UpdateRestore(update *enginepb.RestoreUpdate, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) { d.backups.UpdateRestore(update, answer) }, done)
}

// MigrateTransactions moves the next chunk of open transactions to target or, in a dry run, only replays them.
func (l *Leader) MigrateTransactions(
	target *enginepb.Deployment, migration migration.Request, done func(*migration.Result, *request.Error),
) {
	chunk := l.migrator.AddChunk(target, migration, done)
	if chunk == nil {
		return
	}
	otherChunkCount := l.migrator.GetChunkCount() - 1
	callDispatcher(l, func(d *dispatcher, answer func(*request.Error)) {
		answer(d.checkMigration(migration.Cursor == "", otherChunkCount))
	}, func(refusal *request.Error) {
		if !l.isClosed {
			l.migrator.RunChunk(chunk, refusal)
		}
	})
}

func (d *dispatcher) checkMigration(beginsScan bool, otherChunkCount int) *request.Error {
	// The scan would miss a start that was admitted before the activation and is applied after the scan began.
	hasOldRoute := func(start *enginepb.Start) bool {
		return start.Deployment != 0 &&
			start.Deployment != d.state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if beginsScan && d.admission.HasStart(hasOldRoute) {
		return request.NewError(request.Unavailable,
			"group %d still has starts in flight for the previous deployment", d.self.Group)
	}
	if otherChunkCount >= migration.MaxConcurrentChunks {
		return request.NewError(request.Overloaded, "group %d is overloaded: it has %d migration requests, and the limit is %d",
			d.self.Group, otherChunkCount, migration.MaxConcurrentChunks)
	}
	// A migration yields before starts are refused.
	if _, wait := d.scheduler.MeasureClass(scheduler.ClassStart); wait > d.scheduler.GetMaxWait(scheduler.ClassStart)/2 {
		return request.NewError(request.Overloaded, "group %d is overloaded: its starts wait for about %v", d.self.Group, wait.Round(time.Millisecond))
	}
	return nil
}

func (l *Leader) proposeMigration(migration *enginepb.Migration, handleApplied func()) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		endMigration := d.fetches.BeginMigration(migration.Transaction)
		entry := d.proposals.ReserveEntryWithCallback(0, func(isApplied bool) {
			endMigration()
			answer(isApplied)
		})
		entry.Migrations = append(entry.Migrations, migration)
	}, func(isApplied bool) {
		if isApplied && !l.isClosed {
			handleApplied()
		}
	})
}

// PauseClaims is fetches.Scheduler.PauseClaims.
func (l *Leader) PauseClaims(done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) { d.fetches.PauseClaims(answer) }, done)
}

// ResumeClaims ends PauseClaims.
func (l *Leader) ResumeClaims() {
	l.postToDispatcher(func(d *dispatcher) { d.fetches.ResumeClaims() })
}

// ResolveRequests is fetches.Scheduler.ResolveRequests.
func (l *Leader) ResolveRequests(resolutions []*enginepb.FetchResolution, done func(refusals []*request.Error)) {
	call := fetches.NewResolutionCall(l.config.State, resolutions)
	callDispatcher(l, func(d *dispatcher, answer func([]*request.Error)) { d.fetches.ResolveRequests(call, answer) }, done)
}

// UpgradeResult is the answer of ProposeUpgrade.
type UpgradeResult struct {
	// IsApplied is false if the term has ended first.
	IsApplied bool
	// HasRequestsInFlight means that a reply is not yet in the log. The group was then not sealed.
	HasRequestsInFlight bool
}

// ProposeUpgrade proposes change, unless it is a seal and requests are in flight.
func (l *Leader) ProposeUpgrade(change *enginepb.PhaseChange, done func(UpgradeResult)) {
	callDispatcher(l, func(d *dispatcher, answer func(UpgradeResult)) {
		hasRequestsInFlight := d.fetches.HasRequestsInFlight()
		entry := d.proposals.ReserveEntryWithCallback(change.SizeVT(), func(isApplied bool) {
			answer(UpgradeResult{isApplied, hasRequestsInFlight})
		})
		if !hasRequestsInFlight || change.GetPhase() != engine.PhaseSealed {
			entry.PhaseChange = change
		}
		d.proposals.SealEntry()
	}, done)
}
