package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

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

// directProposal is an entry in flight. A sealed group has no Leader, so its elected replica proposes single entries itself.
type directProposal struct {
	term uint64
	seed []byte
	done func(isApplied bool)
}

// UpgradeStatus describes the applied state of a replica.
type UpgradeStatus struct {
	// Change is nil before the first attempt, and must not be modified.
	Change *enginepb.PhaseChange
	// IsElected is set if the replica accepts AdvanceUpgrade, and IsCaughtUp if it has applied what it knows as committed.
	IsElected, HasLeader, IsCaughtUp bool
	Streams                          []StreamPosition
	RemovedGroups                    []uint32
	OpenTransactionCount             int
	// UnsettledWork is set only by AdvanceUpgrade.
	UnsettledWork string
}

// GetUpgradeStatus returns the progress of the upgrade to the next format version.
func (r *Replica) GetUpgradeStatus() UpgradeStatus {
	state, node := r.machine.state, r.consensus.GetStatus()
	status := UpgradeStatus{IsElected: node.Serving, HasLeader: node.LeaderSlot != platform.NoSlot, IsCaughtUp: node.AppliedIndex >= node.CommitIndex}
	if state == nil || r.isStopped || r.divergence.hasApplyFailed() {
		return status
	}
	status.Change, status.OpenTransactionCount = state.GetUpgrade().GetChange(), state.GetUsage().OpenTransactionCount
	status.RemovedGroups = state.GetShardMap().ListRemovedGroups()
	for group := range state.GetStreamCount() {
		stream := state.GetStream(group)
		status.Streams = append(status.Streams, StreamPosition{stream.LastSent, stream.LastAcknowledged, stream.LastReceived})
	}
	return status
}

// AdvanceUpgrade logs change. done gets the status afterwards.
func (r *Replica) AdvanceUpgrade(change *enginepb.PhaseChange, done func(UpgradeStatus, *request.Error)) {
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
		done(status, nil)
	}
	if r.isSealed() && r.consensus.GetStatus().Serving {
		r.proposeDirectly(change, func(isApplied bool) { answer(leader.UpgradeResult{IsApplied: isApplied}) })
	} else if err := r.leadership.checkServing(); err != nil {
		done(UpgradeStatus{}, err)
	} else {
		r.leadership.leader.ProposeUpgrade(change, answer)
	}
}

func (r *Replica) isSealed() bool { return r.machine.state != nil && r.machine.state.IsSealed() }

// proposeDirectly fails while another entry is in flight.
func (r *Replica) proposeDirectly(change *enginepb.PhaseChange, done func(isApplied bool)) {
	if r.directProposal != nil {
		done(false)
		return
	}
	entry := &enginepb.Entry{
		FormatVersion: formatversion.Latest, SchemaFingerprint: formatversion.GetFingerprint(), Time: r.estimateTime(), PhaseChange: change,
		RandomSeed: binary.LittleEndian.AppendUint64(nil, r.config.Loop.Random().Uint64()),
	}
	proposal := &directProposal{r.consensus.GetStatus().Term, entry.RandomSeed, done}
	r.directProposal = proposal
	// The entry must follow the last ones of a scheduler that has just been closed.
	r.config.Stages[platform.StageState].PostTo(platform.StageScheduling, func() {
		r.config.Stages[platform.StageScheduling].PostTo(platform.StageLog, func() {
			r.config.Stages[platform.StageLog].PostTo(platform.StageState, func() {
				if r.directProposal == proposal && r.consensus.Propose(wire.Encode(entry)) != nil {
					r.finishProposal(false)
				}
			})
		})
	})
}

func (r *Replica) finishProposal(isApplied bool) {
	proposal := r.directProposal
	r.directProposal = nil
	proposal.done(isApplied)
}

// followSeal is called after each entry.
func (r *Replica) followSeal(entry *enginepb.Entry) {
	if r.isSealed() {
		// The same term gets another Leader if the group serves again.
		r.leadership.stopLeading()
		r.leadership.term = 0
	}
	if proposal := r.directProposal; proposal != nil && bytes.Equal(proposal.seed, entry.RandomSeed) {
		r.finishProposal(true)
		r.config.Loop.After(0, r.updateLeadership)
	}
}

// abandonProposal fails the direct proposal of an earlier term.
func (r *Replica) abandonProposal(status consensus.Status) {
	if proposal := r.directProposal; proposal != nil && (proposal.term != status.Term || status.Role != consensus.RoleLeader) {
		r.finishProposal(false)
	}
}

// findUpgradeFault returns an error while an upgrade keeps the group from serving.
func (r *Replica) findUpgradeFault() error {
	if r.machine.state != nil && r.machine.state.IsQuiesced() && r.consensus.GetStatus().Serving {
		return errors.New("the group is paused for an upgrade; see 'reprise cluster upgrade --help'")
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
