package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// bridgeState is what a replica needs for the upgrade to format version 5. A group that is sealed, or has format version
// 3, has no Leader, so its elected replica proposes single entries itself.
type bridgeState struct {
	// proposal is nil unless such an entry is in flight.
	proposal *directProposal
	// holdEntries remain to be proposed in holdTerm.
	holdEntries []*enginepb.Entry
	holdTerm    uint64
	// supportsVersion4 has the last report of each slot. Every stage reads it.
	supportsVersion4 [platform.GroupSize]atomic.Bool
}

type directProposal struct {
	term uint64
	seed []byte
	done func(isApplied bool)
}

// UpgradeStatus describes the applied state of a replica.
type UpgradeStatus struct {
	FormatVersion uint32
	// Change must not be modified.
	Change                                     *enginepb.PhaseChange
	IsHeld, HasSuspectKeys, IsHistoryConverted bool
	// IsElected is set if the replica accepts AdvanceUpgrade, and IsCaughtUp if it has applied what it knows as committed.
	IsElected, HasLeader, IsCaughtUp bool
	Streams                          []StreamPosition
	OpenTransactionCount             int
	// Failure says why the replica cannot convert its data.
	Failure string
	// Only AdvanceUpgrade sets these.
	UnsettledWork string
	Damage        engine.Damage
}

// GetUpgradeStatus takes constant time.
func (r *Replica) GetUpgradeStatus() UpgradeStatus {
	state, node := r.machine.state, r.consensus.GetStatus()
	status := UpgradeStatus{
		FormatVersion:      r.machine.getFormatVersion(),
		IsHistoryConverted: r.history.IsConverted() && state != nil && !state.NeedsMessageRepair(),
		IsElected:          node.Serving, HasLeader: node.LeaderSlot != platform.NoSlot, IsCaughtUp: node.AppliedIndex >= node.CommitIndex,
	}
	if node.IsHalted {
		status.Failure = node.Reason
	} else if r.divergence.hasApplyFailed() {
		status.Failure = fmt.Sprint(r.alarms.getCause(alarmDiverged))
	} else if err := r.checkLogProven(); err != nil {
		status.Failure = err.Error()
	}
	if state == nil || status.Failure != "" {
		return status
	}
	upgrade := state.GetUpgrade()
	status.Change, status.IsHeld, status.HasSuspectKeys = upgrade.GetChange(), upgrade.GetIsHeld(), len(upgrade.GetSuspectKeys()) > 0
	status.OpenTransactionCount = state.GetUsage().OpenTransactionCount
	for group := range r.config.GroupCount {
		stream := state.GetStream(group)
		status.Streams = append(status.Streams, StreamPosition{stream.LastSent, stream.LastAcknowledged, stream.LastReceived})
	}
	return status
}

// checkLogProven returns an error if this replica has the whole log of format version 3, and cannot prove its results.
func (r *Replica) checkLogProven() error {
	if !r.config.IsBridge || r.machine.state == nil || !r.consensus.GetStatus().Serving {
		return nil
	}
	return r.machine.state.CheckLogProven()
}

// AdvanceUpgrade logs change or hold. damage is that of all groups. done gets the status afterwards.
func (r *Replica) AdvanceUpgrade(
	change *enginepb.PhaseChange, hold *enginepb.UpgradeHold, damage []engine.Damage, done func(UpgradeStatus, *request.Error),
) {
	answer := func(result leader.UpgradeResult) {
		if !result.IsApplied || r.isStopped {
			done(UpgradeStatus{}, r.leadership.newLostLeaderError("advanced its upgrade"))
			return
		}
		status := r.GetUpgradeStatus()
		if result.HasRequestsInFlight {
			status.UnsettledWork = "requests in flight"
		} else if status.Change.GetPhase() == engine.PhaseDraining {
			status.UnsettledWork = r.machine.state.DescribeUnsettledWork()
		}
		if status.UnsettledWork == "" {
			status.Damage = r.machine.state.DescribeDamage()
		}
		done(status, nil)
	}
	if change != nil && r.isSealed() && r.consensus.GetStatus().Serving {
		entry := &enginepb.Entry{FormatVersion: formatversion.Version4, Time: r.estimateTime(), PhaseChange: change}
		r.proposeDirectly(entry, func(isApplied bool) { answer(leader.UpgradeResult{IsApplied: isApplied}) })
	} else if err := r.leadership.checkServing(); err != nil {
		done(UpgradeStatus{}, err)
	} else {
		if change.GetPhase() == engine.PhaseSealed {
			change.Readers = r.machine.state.ListReaders(damage)
		}
		r.leadership.leader.ProposeUpgrade(change, hold, answer)
	}
}

func (r *Replica) isSealed() bool { return r.machine.state != nil && r.machine.state.IsSealed() }

// proposeDirectly fails while another entry is in flight.
func (r *Replica) proposeDirectly(entry *enginepb.Entry, done func(isApplied bool)) {
	if r.bridge.proposal != nil {
		done(false)
		return
	}
	entry.FormatVersion += formatversion.BridgeOffset
	entry.RandomSeed = binary.LittleEndian.AppendUint64(nil, r.config.Loop.Random().Uint64())
	proposal := &directProposal{r.consensus.GetStatus().Term, entry.RandomSeed, done}
	r.bridge.proposal = proposal
	// The entry must follow the last ones of a scheduler that has just been closed.
	r.config.Stages[platform.StageState].PostTo(platform.StageScheduling, func() {
		r.config.Stages[platform.StageScheduling].PostTo(platform.StageLog, func() {
			r.config.Stages[platform.StageLog].PostTo(platform.StageState, func() {
				if r.bridge.proposal == proposal && r.consensus.Propose(wire.Encode(entry)) != nil {
					r.finishProposal(false)
				}
			})
		})
	})
}

func (r *Replica) finishProposal(isApplied bool) {
	proposal := r.bridge.proposal
	r.bridge.proposal = nil
	proposal.done(isApplied)
}

// handleBridgeEntry is called after each entry.
func (r *Replica) handleBridgeEntry(entry *enginepb.Entry) {
	if r.isSealed() {
		// The same term gets another Leader if the group serves again.
		r.leadership.stopLeading()
		r.leadership.term = 0
	}
	if proposal := r.bridge.proposal; proposal != nil && bytes.Equal(proposal.seed, entry.RandomSeed) {
		r.finishProposal(true)
		r.config.Loop.After(0, r.updateLeadership)
	}
}

// abandonProposal fails the direct proposal of an earlier term.
func (r *Replica) abandonProposal(status consensus.Status) {
	if proposal := r.bridge.proposal; proposal != nil && (proposal.term != status.Term || status.Role != consensus.RoleLeader) {
		r.finishProposal(false)
	}
}

// prepareLeading is called on an elected replica, and reports whether it may start a Leader. It first holds a group of
// format version 3 and raises it, so that no step, timer or request depends on damaged data.
func (r *Replica) prepareLeading(status consensus.Status) bool {
	if r.isSealed() || r.bridge.proposal != nil {
		return false
	}
	if !r.config.IsBridge || r.machine.getFormatVersion() != formatversion.MinActive {
		return true
	}
	if !status.Serving || r.divergence.isDiverged || r.checkLogProven() != nil {
		return false
	}
	b := &r.bridge
	if b.holdTerm != status.Term || len(b.holdEntries) == 0 {
		b.holdTerm, b.holdEntries = status.Term, r.machine.state.NewHoldEntries()
	}
	r.proposeDirectly(b.holdEntries[0], func(isApplied bool) {
		b.holdEntries = b.holdEntries[1:]
		if !isApplied {
			b.holdEntries = nil
		}
	})
	return false
}

// ignoresPeer reports whether from is a node of this group that may run the release of format version 3.
func (r *Replica) ignoresPeer(from platform.NodeID) bool {
	return r.config.IsBridge && from.Group == r.config.Self.Group && from != r.config.Self && !r.bridge.supportsVersion4[from.Slot].Load()
}

// findUpgradeFault returns an error while an upgrade keeps the group from serving.
func (r *Replica) findUpgradeFault() error {
	if err := r.checkLogProven(); err != nil {
		return err
	}
	if r.machine.state != nil && r.machine.state.IsQuiesced() && r.consensus.GetStatus().Serving {
		return errors.New("the group is paused for the upgrade; 'reprise cluster upgrade --to 5' completes it")
	}
	return nil
}

// ExportSealed makes the history durable, and passes the rows of the state that attempt has sealed to add. It blocks the
// state stage meanwhile. done gets the log position at which the group has that state.
func (r *Replica) ExportSealed(attempt uint64, add func(*exportpb.Batch) error, done func(*consensuspb.SnapshotManifest, error)) {
	machine := *r.machine
	finishPart := joinCompletions(2, func(err error) {
		if err == nil && (r.isStopped || r.machine.state != machine.state || !r.isSealed() || machine.state.GetUpgrade().Change.Attempt != attempt) {
			err = fmt.Errorf("the state is no longer sealed in attempt %d", attempt)
		}
		if err == nil {
			err = machine.state.Export(machine.data.ScanWritten, add)
		}
		done(r.consensus.GetAppliedPosition(), err)
	})
	if !r.isSealed() {
		done(nil, errors.New("the state is not sealed"))
		return
	}
	r.history.Sync(finishPart)
	machine.data.WriteBack(finishPart)
}
