package replica

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

type logPosition struct{ index, term uint64 }

// appliedEntry is the part of an entry's result that may take effect only after its commit.
type appliedEntry struct {
	index, stateHash uint64
	// auditHash is zero unless the entry is an audit of verified state.
	auditHash            uint64
	blockSequence        uint64
	encodedBlock         []byte
	entryTime, stateTime int64
	// archivePoint is nil without an archive.
	archivePoint *archive.Point
	// previousShardMap is the map before the entry.
	previousShardMap *keyspace.ShardMap
	// notifyObserver may be nil.
	notifyObserver func()
}

// Apply implements consensus.Application.
func (r *Replica) Apply(index, term uint64, data []byte) {
	if r.isStopped || r.divergence.hasApplyFailed() {
		return
	}
	r.appliedIndex = index
	confirmation, data := attestation.SplitEntry(data)
	if !r.checkConfirmation(index, confirmation) {
		return
	}
	if isBridgeEntry(data) && !r.machine.isNewGroup() {
		data = nil
	}
	if r.config.Observer != nil {
		r.config.Observer.ObserveEntry(index, data)
	}
	switch {
	case len(data) == 0:
	case r.machine.uncommitted.Len() > 0:
		r.commitEarlyEntry()
	default:
		r.applyCommands(logPosition{index, term}, data)
	}
}

// applyCommands has three phases: decodeEntry, applyToState and distributeResult.
func (r *Replica) applyCommands(position logPosition, data []byte) {
	index := position.index
	// Applying takes milliseconds under load. The replays and messages of earlier entries must not wait for it.
	r.replayTasks.Flush()
	r.flushFrames()
	entry := &r.entry
	if err := decodeEntry(entry, index, data); err != nil {
		r.stopForReplacement(err)
		return
	}
	if r.isSealed() {
		r.machine.state.ApplyPhaseChange(entry)
		r.followSeal(entry)
		return
	}
	// The cut precedes the entry, whose chunks may already belong to the next backup epoch.
	if r.machine.state.BeginsBackupEpoch(entry) {
		r.checkpoints.handleCut(index-1, entry, r.configuration.getConfiguration().GetRetention(), r.estimateTime())
	}
	result := r.applyToState(index, entry)
	// No component may see a result that rests on a failed read of the data store or on a wrong shard map.
	if err := r.machine.data.Err(); err != nil {
		r.stopForReplacement(fmt.Errorf("applying log entry %d: %w", index, err))
		return
	}
	if result == nil {
		return
	}
	r.handleOwnershipError(index, result.OwnershipError)
	if !r.isStopped {
		r.distributeResult(position, entry, result)
		r.followSeal(entry)
	}
}

// checkConfirmation reports whether the replica may apply the entry at index, which has confirmation. A replica with
// another hash may have damaged memory, so it is rebuilt or reloaded as after a panic in Apply.
func (r *Replica) checkConfirmation(index uint64, confirmation attestation.Confirmation) (mayApply bool) {
	if confirmation.Index == 0 || r.divergence.isDiverged {
		return true
	}
	r.revocations.HandleConfirmation(confirmation.LeaderIndex)
	err := r.replayCheck.checkLoggedHash(indexedHash{confirmation.Index, confirmation.Hash})
	if errors.Is(err, platform.ErrIrreproducibleState) {
		r.stopForReplacement(err)
	} else if err != nil {
		r.divergence.recordApplyFailure(index, err)
	}
	return err == nil
}

// isBridgeEntry recognizes the entries that follow the snapshot of a converted state, and that the sealed bridge has
// ignored too. Their first field is format_version.
func isBridgeEntry(data []byte) bool {
	const formatVersionTag = 1*wire.TagStride + wire.VarintTag
	return len(data) >= 2 && data[0] == formatVersionTag && data[1] == formatversion.Previous
}

func decodeEntry(entry *enginepb.Entry, index uint64, data []byte) error {
	if err := engine.DecodeEntry(entry, data); err != nil {
		return fmt.Errorf("%w: log entry %d does not decode: %w", platform.ErrCorrupt, index, err)
	}
	if err := formatversion.CheckSchema(entry.FormatVersion, entry.SchemaFingerprint); err != nil {
		return fmt.Errorf("applying log entry %d: %w", index, err)
	}
	return nil
}

// applyToState returns nil if State.Apply has panicked. The replica then applies and serves nothing, but keeps its
// vote: only its peers can tell damaged state from a bug, which would stop them all and must not erase their data.
func (r *Replica) applyToState(index uint64, entry *enginepb.Entry) *engine.Result {
	defer r.recoverApplyFailure(index)
	return r.machine.state.Apply(entry)
}

// recoverApplyFailure must be deferred directly.
func (r *Replica) recoverApplyFailure(index uint64) {
	failure := recover()
	if err, isError := failure.(error); isError && errors.Is(err, platform.ErrDamagedMemory) {
		r.stopForReplacement(err)
	} else if failure != nil {
		r.config.Logger.Error("Apply has panicked",
			"index", index, "failure", failure, "stack", string(debug.Stack()))
		r.divergence.recordApplyFailure(index, failure)
	}
}

// handleOwnershipError deals with the Result.OwnershipError of the entry at index. It may stop the replica.
func (r *Replica) handleOwnershipError(index uint64, err error) {
	switch {
	case err == nil:
	case !r.machine.state.IsShardMapReplicated():
		r.stopForReplacement(fmt.Errorf("%w: in log entry %d, %w", keyspace.ErrShardMapMismatch, index, err))
	case r.IsLeading():
		// Every replica voids the command alike, so only its acknowledgment must be prevented.
		r.stopForReplacement(fmt.Errorf("this leader has proposed a void command in log entry %d: %w", index, err))
	default:
		r.alarms.raiseAlarm(alarmShardMap, eventAlarmDuration,
			fmt.Sprintf("a command of log entry %d is void: %v", index, err))
	}
}

// distributeResult passes the result of the entry at position to the components.
func (r *Replica) distributeResult(position logPosition, entry *enginepb.Entry, result *engine.Result) {
	state, index := r.machine.state, position.index
	stateHash := state.GetAttestedHash()
	if err := r.replayCheck.checkEntry(index, stateHash); err != nil {
		r.stopForReplacement(err)
		return
	}
	applied := appliedEntry{
		index: index, stateHash: stateHash, blockSequence: result.Block.Sequence, encodedBlock: result.EncodedBlock,
		entryTime: entry.Time, stateTime: state.GetTime(), archivePoint: r.archive.describeEntry(index, entry),
		previousShardMap: result.PreviousShardMap,
	}
	if r.config.Observer != nil {
		applied.notifyObserver = r.config.Observer.ObserveApplied(index)
	}
	r.revocations.HandleApplied(index, entry, result)
	r.config.Statistics.recordTerm(r.consensus.GetStatus().Term)
	if !r.IsLeading() {
		// The leader's outputs wait for the confirmation, so it leaves before the audit and the replays.
		r.appliedHash.Index, r.appliedHash.Term, r.appliedHash.Hash = index, position.term, stateHash
		r.sendConfirmation()
		r.flushFrames()
	}
	auditHash := stateHash
	if entry.FullAudit {
		auditHash = state.GetHash()
	}
	// Replicas that replay alike and wrongly must not outvote those that have kept running, or confirm a snapshot.
	isVerified := !r.replayCheck.isPending()
	if (entry.FullAudit || entry.Audit) && isVerified {
		applied.auditHash = auditHash
	}
	if index > r.appliedIndex {
		r.machine.uncommitted.Push(applied)
	} else {
		// The history precedes the Leader. An ID that has just left the state would otherwise be in neither, and could
		// be admitted again.
		r.recordCommit(applied)
	}
	if r.isStopped {
		return
	}
	if result.DeploymentsChanged {
		r.replicator.requireExecutables()
	}

	// The replays precede the Leader, so that the workers run while it handles the entry.
	if len(result.Fetches) > 0 && entry.FetchAttesters&(1<<r.config.Self.Slot) != 0 {
		r.replayer.ReplayFetches(index, stateview.ListFetchKeys(result.Fetches))
	}
	if count := len(result.Replays); count > 0 {
		replays := stateview.NewReader(state).ViewReplays(result)
		if r.IsLeading() && attestation.HasExecuted(entry) {
			r.replayer.RecordExecutions(count, replays)
		} else {
			r.replayer.ReplayTransactions(index, stateHash, count, replays)
		}
	}
	r.replayTasks.Flush()
	r.replayer.DeleteReplays(result.Ended)
	if serving := r.leadership.leader; serving != nil {
		serving.HandleApplied(index, stateHash, entry, result, r.prepareOwnEntry(index, entry, result))
		// The watchers follow the Leader, whose AwaitConfirmation covers this entry only after HandleApplied.
		r.watchers.notifyOutcomes(result, serving.AwaitConfirmation)
		if shardMap := state.GetShardMap(); shardMap != result.PreviousShardMap {
			r.watchers.notifyMatching(func(id string) bool { return shardMap.GetHome(id) != r.config.Self.Group })
		}
	}
	// This may begin a snapshot, which must find the entry's block in the history.
	if entry.FullAudit && isVerified && !r.isStopped {
		r.confirmation.recordFullAudit(index, auditHash)
	}
}

// recordCommit passes on what a restart could not undo.
func (r *Replica) recordCommit(committed appliedEntry) {
	r.machine.committedHash = committed.stateHash
	// The configuration precedes the history, which would otherwise expire results by an outdated retention.
	r.configuration.propagateSettings()
	if committed.notifyObserver != nil {
		committed.notifyObserver()
	}
	r.clock.ObserveEntry(committed.entryTime)
	if committed.auditHash != 0 {
		r.divergence.recordOwnHash(committed.index, committed.auditHash)
	}
	if committed.encodedBlock != nil {
		r.history.Append(committed.blockSequence, committed.encodedBlock)
	}
	r.history.VerifyNotAhead(committed.stateTime)
	r.archive.handleCommit(committed.archivePoint)
}

// sendConfirmation tells the leader the state hash after the last applied entry. A replica that is far behind
// sends none, since a peer has long confirmed that entry.
func (r *Replica) sendConfirmation() {
	index := r.appliedHash.Index
	if index != 0 && !r.IsLeading() && !r.divergence.isDiverged && !r.isFarBehindCommitIndex(index) {
		r.peers.SendToScheduler(r.config.Self.Group, &peerpb.Frame{Confirmation: &r.appliedHash})
	}
}

func (r *Replica) isFarBehindCommitIndex(index uint64) bool {
	return r.consensus.GetStatus().CommitIndex > index+attestation.MaxEntryLag
}

func (r *Replica) flushFrames() {
	r.peers.Flush()
	r.config.Stages[platform.StageState].FlushOutput()
}
