package replica

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// application implements consensus.Application, without adding those methods to Replica's own.
type application struct{ *Replica }

func (a application) Apply(index, _ uint64, data []byte) {
	if a.stopped || a.monitor.failedIndex != 0 {
		return
	}
	a.appliedIndex = index
	observer := a.config.Observer
	if observer != nil {
		observer.ObserveEntry(index, data)
	}
	if len(data) == 0 {
		return
	}
	// Applying takes milliseconds under load. The news that this entry is committed must not wait for it.
	a.flushFrames()
	entry := &a.entry
	entry.ResetVT()
	if err := entry.UnmarshalVTUnsafe(data); err != nil {
		a.stopForReplacement(fmt.Errorf("%w: log entry %d does not decode: %w", platform.ErrCorrupt, index, err))
		return
	}
	if err := formatversion.CheckSupported(entry.FormatVersion); err != nil {
		a.stopForReplacement(fmt.Errorf("applying log entry %d: %w", index, err))
		return
	}
	if a.state.BeginsBackupEpoch(entry) {
		a.backups.handleCut(index-1, entry)
	}
	result := a.monitor.applyEntry(index, entry)
	if err := a.data.Err(); err != nil {
		a.stopForReplacement(fmt.Errorf("applying log entry %d: %w", index, err))
		return
	}
	if result == nil {
		return
	}
	a.handleOwnershipError(index, result.OwnershipError)
	if a.stopped {
		return
	}
	a.followConfiguration()
	if observer != nil {
		observer.ObserveApplied(index)
	}
	a.hasUnflushedEntries = true
	a.clock.ObserveEntry(entry.Time)
	a.recordEntry(entry, result)

	stateHash := a.state.GetAttestedHash()
	if a.leader == nil && a.state.GetFormatVersion() >= formatversion.Confirmations {
		// The leader's outputs wait for this, so it leaves before the replays are prepared.
		a.monitor.lastApplied.Index, a.monitor.lastApplied.Hash = index, stateHash
		a.monitor.sendConfirmation()
		a.flushFrames()
	}
	if entry.FullAudit {
		a.monitor.recordFullStateHash(index, a.state.GetHash())
	} else if entry.Audit {
		a.monitor.recordStateHash(index, stateHash)
	}
	if result.EncodedBlock != nil {
		a.history.Append(result.Block.Sequence, result.EncodedBlock)
	}
	a.history.VerifyNotAhead(a.state.GetTime())
	if a.stopped {
		return
	}
	if result.DeploymentsChanged {
		a.monitor.requireExecutables()
	}
	if len(result.Fetches) > 0 && entry.FetchAttesters&(1<<a.config.Self.Slot) != 0 && !a.replayer.isBehind() {
		a.replayer.fetches.replayIssued(index, result.Fetches)
	}
	if len(result.Replays) > 0 && (a.leader == nil || !attestation.HasExecuted(entry)) {
		a.replayer.replayTransactions(index, stateHash, result.Replays)
	}
	a.replayer.tasks.Flush()
	if a.leader != nil {
		a.leader.HandleApplied(index, entry, result, stateHash)
		a.notifyWatchers(result)
	}
}

func (r *Replica) flushFrames() {
	r.peers.Flush()
	if r.config.FlushNetwork != nil {
		r.config.FlushNetwork()
	}
}

func (a application) ChangeRole() { a.updateLeadership() }

func (a application) CanLead() bool { return a.findReasonNotToLead() == "" }

// CanVote lets a rebuilt replica vote before its history is complete, as long as three others have all of it.
func (a application) CanVote() bool {
	return a.state != nil && a.hasActiveExecutables() &&
		(a.history.IsComplete() || a.monitor.countPeers(hasCompleteHistory) >= platform.Majority)
}
