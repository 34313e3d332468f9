package replica

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/topology"
)

// handleTick runs the periodic work of the components, once per statusInterval.
func (r *Replica) handleTick() {
	if r.isStopped {
		return
	}
	r.replicator.requireExecutables()
	r.replicator.deleteUnusedExecutables()
	r.checkExecutor()
	if err := r.shardMap.handleTick(r.consensus.GetStatus()); err != nil {
		r.stopForReplacement(err)
	}
	r.configuration.updateConfiguration()
	if err := r.divergence.handleTick(); err != nil {
		r.stopForReplacement(err)
	}
	r.rows.handleTick()
	// The checks above come first, so that a replica that fails one confirms nothing and does not begin to lead.
	if r.isStopped {
		return
	}
	r.confirmation.checkConfirmation(r.consensus.GetStatus().IsReceivingSnapshot)
	r.checkpoints.handleTick()
	r.replayCheck.handleTick(r.history.GetDurablePrefixLength())
	r.updateLeadership()
	if r.IsLeading() {
		r.leadership.leader.HandleTick()
	}
	r.handover.handleTick(r.appliedIndex)
	r.lostState.handleTick()
	if !r.divergence.isDiverged && !r.replayCheck.isPending() {
		r.archive.handleTick()
	}
	r.relays.HandleTick(r.config.Stages[platform.StageState])
	// The statuses come last, so that they include the changes of this tick.
	r.broadcastStatus()
	// The confirmation that followed Apply may have been lost.
	r.sendConfirmation()
	r.config.Loop.After(statusInterval, r.handleTick)
}

// checkExecutor raises an alarm if workers keep failing, and looks for damage to the executables.
func (r *Replica) checkExecutor() {
	err := r.replayTasks.GetFailure(leader.ExecutorFailureTimeout)
	if err == nil && r.IsLeading() {
		err = r.leadership.leader.GetReport().ExecutorFailure
	}
	if err == nil {
		err = r.replicator.findStartFailure()
	}
	if err != nil && !r.alarms.isActive(alarmExecutor) {
		r.alarms.raiseAlarm(alarmExecutor, executorBackoff, fmt.Sprintf("programs cannot run: %v", err))
		r.executables.RecheckFiles()
	}
}

func (r *Replica) broadcastStatus() {
	for slot := range platform.GroupSize {
		if slot != r.config.Self.Slot {
			r.sendStatus(slot)
		}
	}
}

func (r *Replica) sendStatus(slot int) {
	consensusStatus := r.consensus.GetStatus()
	status := &peerpb.Status{
		StateHashes:       r.divergence.listLatestHashes(r.config.Self.Slot, reportedHashCount),
		StoredDeployments: r.replicator.listStoredDeployments(),
		HistoryComplete:   r.machine.state != nil && r.history.IsDurablyComplete(),
		Diverged:          r.divergence.isDiverged,
		Voter:             consensusStatus.VoterSlots&(1<<r.config.Self.Slot) != 0,
		EchoDelay:         int64(r.statuses.getStatusAge(slot)),
		AppliedIndex:      new(consensusStatus.AppliedIndex),
		DiskSpace:         r.diskSpace,
		AwaitsFullAudit:   r.confirmation.awaitsFullAudit(),
	}
	if r.IsServing() {
		status.LeaderDeploymentRevision = r.machine.state.GetDeploymentRevision()
	}
	r.clock.FillStatus(slot, status)
	r.archive.fillStatus(status)
	r.handover.fillStatus(status)
	r.configuration.votes.fillStatus(status)
	r.peers.Send(platform.NodeID{Group: r.config.Self.Group, Slot: slot}, &peerpb.Frame{Status: status})
}

func (r *Replica) receiveStatus(slot int, status *peerpb.Status) {
	// The clock comes first, because it converts status.EchoedMonotonicTime to a time of this loop.
	r.clock.ReceiveStatus(slot, status)
	if isNewProcess := r.statuses.recordStatus(slot, status, r.appliedIndex); isNewProcess {
		// Until the echo has returned, a leader waits for this peer as if it were far away.
		r.sendStatus(slot)
	}
	r.divergence.recordPeerHashes(slot, status.StateHashes)
	r.archive.receiveStatus(status)
	r.confirmation.checkConfirmation(r.consensus.GetStatus().IsReceivingSnapshot)
	if !r.IsLeading() {
		// An elected replica may be waiting for this peer's clock.
		r.updateLeadership()
		return
	}
	r.leadership.leader.UpdateGroupStatus()
	if status.AwaitsFullAudit {
		r.leadership.leader.RequestFullAudit()
	}
}

// SetFileConfiguration takes the endpoints and the replicated settings of a reloaded file. They take effect once a
// majority of the group has them.
func (r *Replica) SetFileConfiguration(
	endpoints []*enginepb.EndpointDeclaration, fingerprints map[string]topology.Fingerprint, settings topology.Settings, archive topology.Archive,
) {
	settings = settings.ApplyDefaults()
	r.configuration.setFile(endpoints, fingerprints, settings, archive)
	r.configuration.updateConfiguration()
	// Nodes that are reloaded together must not count as a minority until the next regular status.
	if !r.isStopped {
		r.broadcastStatus()
	}
}

// SetStealPercent records the share of the CPU time that this machine recently needed and did not get.
func (r *Replica) SetStealPercent(percent uint32) { r.handover.setStealPercent(percent) }

// estimateTime returns the time of the group's clocks, or of the local one until the peers have reported theirs.
func (r *Replica) estimateTime() int64 {
	if isSampled, _ := r.clock.GetQuality(); isSampled {
		return r.clock.GetTime()
	}
	return r.config.Loop.WallTime().UnixMicro()
}
