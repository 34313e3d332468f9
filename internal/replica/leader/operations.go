package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// This file has the operations that the replica requests on the state stage. Most are passed to the scheduler.

// callScheduler runs start on the scheduling stage, and passes its answer to done on the state stage. After Close, done
// gets the zero value at once.
func callScheduler[Answer any](l *Leader, start func(s *scheduler, answer func(Answer)), done func(Answer)) {
	if l.isClosed {
		var zero Answer
		done(zero)
		return
	}
	l.postToScheduler(func(s *scheduler) {
		start(s, func(answer Answer) { s.stage.PostTo(platform.StageState, func() { done(answer) }) })
	})
}

func (l *Leader) raiseClock(timestamp int64) {
	l.postToScheduler(func(s *scheduler) {
		entry := s.proposals.reserveEntry(0)
		entry.MinimumClock = max(entry.MinimumClock, timestamp)
	})
}

// SendBarrier proposes a chunk for group that changes no data.
func (l *Leader) SendBarrier(group int) {
	l.postToScheduler(func(s *scheduler) {
		entry := s.proposals.reserveEntry(0)
		entry.BarrierGroups = append(entry.BarrierGroups, uint32(group))
	})
}

// ProposeEntry proposes an entry, even if it has no command. done gets true once it is applied, or false if the term
// ends first.
func (l *Leader) ProposeEntry(done func(isApplied bool)) {
	callScheduler(l, func(s *scheduler, answer func(bool)) { s.proposals.reserveEntryWithCallback(0, answer) }, done)
}

// DeleteMessages proposes the deletion of buffered messages. done is as for ProposeEntry.
func (l *Leader) DeleteMessages(sequences []uint64, done func(isApplied bool)) {
	callScheduler(l, func(s *scheduler, answer func(bool)) {
		// One request bounds the work of an entry.
		if len(s.proposals.getOpenEntry().GetMessageDeletions()) > 0 {
			s.proposals.sealEntry()
		}
		s.proposals.reserveEntryWithCallback(0, answer).MessageDeletions = sequences
	}, done)
}

// EndQuarantine proposes release. done is as for ProposeEntry, and must precede the next call.
func (l *Leader) EndQuarantine(release *enginepb.QuarantineRelease, done func(isApplied bool)) {
	callScheduler(l, func(s *scheduler, answer func(bool)) {
		s.proposals.reserveEntryWithCallback(release.SizeVT(), answer).QuarantineRelease = release
	}, done)
}

// GetReadServer returns the server of this term's reads and exports.
func (l *Leader) GetReadServer() *read.Server { return l.reads }

// AwaitConfirmation is attestation.OutputGate.AwaitConfirmation.
func (l *Leader) AwaitConfirmation(done func(isConfirmed bool)) { l.outputs.AwaitConfirmation(done) }

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (l *Leader) RequestFullAudit() {
	l.postToScheduler(func(s *scheduler) { s.proposer.requestFullAudit() })
}

// SetConfiguration replicates agreed, which a majority of the group has in its topology files. The caller must not
// modify it.
func (l *Leader) SetConfiguration(agreed *enginepb.Configuration) {
	l.postToScheduler(func(s *scheduler) { s.configuration.setConfiguration(agreed) })
}

// BeginBackup cuts for epoch, unless the group has reached it. done gets true once the cut is applied, or false
// if the term ends first.
func (l *Leader) BeginBackup(epoch uint64, done func(isApplied bool)) {
	l.UpdateGroupStatus()
	callScheduler(l, func(s *scheduler, answer func(bool)) { s.backups.beginBackup(epoch, answer) }, done)
}

// UpdateRestore proposes update. done gets true once it is applied, or false if the term ends first.
func (l *Leader) UpdateRestore(update *enginepb.RestoreUpdate, done func(isApplied bool)) {
	callScheduler(l, func(s *scheduler, answer func(bool)) { s.backups.updateRestore(update, answer) }, done)
}

// MigrateTransactions moves the next chunk of open transactions to target or, in a dry run, only replays them.
func (l *Leader) MigrateTransactions(
	target *enginepb.Deployment, migration MigrationRequest, done func(*MigrationResult, *request.Error),
) {
	chunk := l.migrator.addChunk(target, migration, done)
	if chunk == nil {
		return
	}
	otherChunkCount := l.migrator.getChunkCount() - 1
	callScheduler(l, func(s *scheduler, answer func(*request.Error)) {
		answer(s.checkMigration(migration.Cursor == "", otherChunkCount))
	}, func(refusal *request.Error) {
		if !l.isClosed {
			l.migrator.runChunk(chunk, refusal)
		}
	})
}

func (s *scheduler) checkMigration(beginsScan bool, otherChunkCount int) *request.Error {
	// The scan would miss a start that was admitted before the activation and is applied after the scan began.
	hasOldRoute := func(start *enginepb.Start) bool {
		return start.Deployment != 0 &&
			start.Deployment != s.state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if beginsScan && s.admission.hasStart(hasOldRoute) {
		return request.NewError(request.Unavailable,
			"group %d still has starts in flight for the previous deployment", s.self.Group)
	}
	return s.load.checkMigrationLoad(otherChunkCount)
}

func (l *Leader) proposeMigration(migration *enginepb.Migration, handleApplied func()) {
	callScheduler(l, func(s *scheduler, answer func(bool)) {
		entry := s.proposals.reserveEntryWithCallback(0, answer)
		entry.Migrations = append(entry.Migrations, migration)
	}, func(isApplied bool) {
		if isApplied && !l.isClosed {
			handleApplied()
		}
	})
}
