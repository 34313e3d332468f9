package replica

// A follower applies an ordinary entry when it is appended, so that its hash reaches the leader no later than its
// acknowledgment. If a new leader replaces the entry, consensus restarts the replica from its disk. Until the commit, the
// entry must therefore change nothing but memory and the working copy of the data store, which a restart discards:
//
//   - recordCommit, and so the history and the audits, wait for the commit. So do the replay tasks, for promise 6.
//   - An entry with any field outside earlyFields waits for its commit, and later entries wait with it. That includes each
//     full audit, and so each snapshot and backup.
//   - A leader applies only committed entries, so no output follows from another one (journal/commit-path.md).

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// earlyFields is indexed by the field numbers of enginepb.Entry. Add a field only if no follower writes a file or sends
// a message because of the state that the field changes.
var earlyFields = func() (isListed [256]bool) {
	fields := (&enginepb.Entry{}).ProtoReflect().Descriptor().Fields()
	for _, name := range []protoreflect.Name{
		"format_version", "schema_fingerprint", "time", "latest_time", "elapsed_time", "minimum_clock", "random_seed",
		"control_allowance", "deferred_deadlines", "backlog_allowance", "audit", "audited_ids", "fetch_attesters", "acknowledgments", "barrier_groups", "archive_epoch", "archived_abort_count",
		"chunks", "starts", "start_checks", "resolved_scheduled_starts", "messages", "cancellations", "steps",
		"follows_move", "handover_updates", "fetch_claims", "fetch_updates", "fetch_replies", "decisions", "intent_requests", "intent_floors",
	} {
		isListed[fields.ByName(name).Number()] = true
	}
	return isListed
}()

// mayApplyEarly implements consensus.Config.MayApplyEarly.
func (r *Replica) mayApplyEarly(data []byte) bool {
	if r.isStopped || r.divergence.isDiverged || r.divergence.hasApplyFailed() || r.replayCheck.isPending() ||
		r.IsLeading() || r.isSealed() || isBridgeEntry(data) {
		return false
	}
	_, commands := attestation.SplitEntry(data)
	reader := wire.NewReader(commands)
	for reader.Next() {
		if number := int(reader.Tag / wire.TagStride); number >= len(earlyFields) || !earlyFields[number] {
			return false
		}
	}
	return true
}

// applyEarly implements consensus.Config.ApplyEarly.
func (r *Replica) applyEarly(index, term uint64, data []byte) {
	_, commands := attestation.SplitEntry(data)
	if r.config.Observer != nil {
		r.config.Observer.ObserveEarlyEntry(index, commands)
	}
	if len(commands) > 0 {
		if r.machine.committedHash == 0 {
			r.machine.committedHash = r.machine.state.GetAttestedHash()
		}
		r.replayTasks.HoldUntilCommit(index)
		r.applyCommands(logPosition{index, term}, commands)
	}
}

// handleEarlyCommit implements consensus.Config.ReportEarlyCommit. Only the replays precede this replica's own fsync.
func (r *Replica) handleEarlyCommit(index uint64) {
	if r.config.Observer != nil {
		r.config.Observer.ObserveEarlyCommit(index)
	}
	r.replayTasks.HandleCommit(index)
}

// commitEarlyEntry completes the oldest entry of applyEarly.
func (r *Replica) commitEarlyEntry() {
	committed := r.machine.uncommitted.Pop()
	r.replayTasks.HandleCommit(committed.index)
	r.recordCommit(committed)
}
