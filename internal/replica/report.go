package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// maxReadyLag is the number of log entries by which a ready replica may be behind: about 0.75 s of a busy group.
	maxReadyLag = 256
	// comparedHashCount state hashes span at least 1.6 s, so that the reports of ready replicas overlap.
	comparedHashCount = 16
)

// Report is the status of a replica. The API's NodeStatus and ReplicaState document the fields.
type Report struct {
	Self platform.NodeID
	// Consensus.Reason also says why the replica avoids leadership.
	Consensus                    consensus.Status
	IsServing, IsHistoryComplete bool
	Alarms                       []Alarm
	// ReadinessError is nil for a current member of a working group.
	ReadinessError error
	// ConfigurationDigest identifies the replicated configuration. It is zero if the group has none.
	ConfigurationDigest uint64

	// StateHash, Usage, HeldTransactionCount and Segments are zero unless IsStateLoaded is set.
	IsStateLoaded        bool
	StateHash            uint64
	Usage                engine.Usage
	HeldTransactionCount uint64
	// OldestTransactionMinutes is the age of the oldest open transaction.
	OldestTransactionMinutes uint64
	Segments                 memory.CellStatistics
	// AuditHashes are the latest ones that the replicas compare. The caller must not modify them.
	AuditHashes []*peerpb.StateHash

	// The backlogs, Queues and SkippedReplicas are set only by a leader.
	WriteBacklog, TransactionBacklog int
	Queues                           []leader.QueueReport
	SkippedReplicas                  []attestation.SkippedReplica
	// Archive is nil unless the replica leads a group with an archive.
	Archive *ArchiveReport
}

// Alarm is an active alarm. The kinds of a replica's alarms are in AlarmKinds.
type Alarm struct{ Kind, Text string }

// GetReport returns the status of the replica. It visits no row of the state.
func (r *Replica) GetReport() *Report {
	report := &Report{
		Self: r.config.Self, Consensus: r.consensus.GetStatus(), IsServing: r.IsServing(), Alarms: r.listAlarms(),
		ReadinessError: r.checkReadiness(), ConfigurationDigest: r.configuration.votes.replicated.digest,
		AuditHashes: r.divergence.listLatestHashes(r.config.Self.Slot, comparedHashCount),
	}
	if err := r.checkEligibility(); err != nil {
		report.Consensus.Reason = cmp.Or(report.Consensus.Reason, "the node avoids leadership: "+err.Error())
	}
	if state := r.machine.state; state != nil {
		report.IsStateLoaded, report.IsHistoryComplete = true, r.history.IsComplete()
		report.StateHash, report.Usage = state.GetAttestedHash(), state.GetUsage()
		report.OldestTransactionMinutes = state.GetOldestTransactionAge()
		report.Segments = r.machine.cells.GetStatistics()
		if r.machine.uncommitted.Len() > 0 {
			report.StateHash = r.machine.committedHash // It must belong to Consensus.AppliedIndex.
		}
		for _, deployment := range state.GetDeployments() {
			report.HeldTransactionCount += deployment.HeldTransactionCount
		}
	}
	if serving := r.leadership.leader; serving != nil {
		scheduler := serving.GetReport()
		report.Archive = r.archive.getReport()
		report.WriteBacklog, report.TransactionBacklog = scheduler.WriteBacklog, scheduler.TransactionBacklog
		report.Queues, report.SkippedReplicas = scheduler.Queues, scheduler.SkippedReplicas
	}
	return report
}

// checkReadiness returns an error unless the replica is a current member of a working group. The text is public,
// so it includes no alarm and no reason: they can name transactions, keys and files.
func (r *Replica) checkReadiness() error {
	status := r.consensus.GetStatus()
	isLeader := status.Role == consensus.RoleLeader
	switch {
	case r.divergence.isDiverged:
		return errors.New("the state differs from the majority's")
	case r.machine.state != nil && r.machine.isExcluded(r.config.Self.Slot):
		return errors.New("the replica is excluded from attesting")
	case status.IsReceivingSnapshot:
		return errors.New("a snapshot is being received")
	case status.Role == consensus.RoleCandidate || (isVoter(status.Role) && status.LeaderSlot == platform.NoSlot):
		return errors.New("no leader is known")
	case !isVoter(status.Role):
		return fmt.Errorf("the role is %v, expected follower or leader", status.Role)
	case r.replayCheck.isPending():
		return errors.New("the log is being replayed")
	case !r.replicator.hasActiveExecutables() || r.replicator.findStartFailure() != nil:
		return errors.New("the executable of a deployment is missing or does not start")
	case r.findStoreFault() != nil:
		return errors.New("stored data cannot be written or read")
	case r.checkCertificate() != nil:
		return r.checkCertificate()
	case isLeader && !r.IsLeading():
		return errors.New("the node is elected but does not serve yet")
	case !isLeader && r.statuses.getStatus(status.LeaderSlot) == nil:
		return fmt.Errorf("the leader has sent no status for %v", statusTimeout)
	}
	// A follower's commit index is limited by its own log, so it does not show how far the leader is ahead.
	leaderIndex := status.CommitIndex
	for _, hash := range r.divergence.listLatestHashes(status.LeaderSlot, 1) {
		leaderIndex = max(leaderIndex, hash.Index)
	}
	if leaderIndex > status.AppliedIndex+maxReadyLag {
		return fmt.Errorf("the lag is %d log entries, and the limit is %d",
			leaderIndex-status.AppliedIndex, maxReadyLag)
	}
	return nil
}

type alarmList []Alarm

func (l *alarmList) addAlarm(kind alarmKind, text string) {
	*l = append(*l, Alarm{AlarmKinds[kind], text})
}

// addCause has no effect if cause is nil.
func (l *alarmList) addCause(kind alarmKind, cause error) {
	if cause != nil {
		l.addAlarm(kind, cause.Error())
	}
}

func (r *Replica) listAlarms() (list alarmList) {
	state, status := r.machine.state, r.consensus.GetStatus()
	for kind := range alarmKindCount {
		list.addCause(kind, r.alarms.getCause(kind))
	}
	if state != nil && state.GetExclusion() != nil {
		exclusion := state.GetExclusion()
		list.addAlarm(alarmExclusion, fmt.Sprintf(
			"replica %d/%d was repeatedly the only dissenter and is excluded from attesting %d deployments",
			r.config.Self.Group, exclusion.Slot, len(exclusion.Deployments)))
	}
	list.addCause(alarmPaused, r.findUpgradeFault())
	list.addCause(alarmShardMap, r.shardMap.findFault(status.Role))
	// The state of a halted replica has no configuration, or an outdated one.
	if !status.IsHalted && !r.divergence.hasApplyFailed() {
		list.addCause(alarmConfigurationDiffers, r.configuration.votes.checkFileInEffect())
	}
	// Only the leader reports the alarms that concern the whole group.
	if r.IsLeading() {
		list.addGroupAlarms(state, r.leadership.leader)
		list.addCause(alarmArchive, r.archive.findFault())
		list.addCause(alarmMemory, r.config.getMemoryLimits().CheckUsage(state.GetUsage(), state.GetLargestBufferShare()))
	}
	// A voter has no other reasons than a failed write, a failed snapshot and damaged data.
	if status.IsHalted || isVoter(status.Role) && !status.IsReceivingSnapshot && status.Reason != "" {
		list.addAlarm(alarmStorage, status.Reason)
	} else {
		list.addCause(alarmStorage, cmp.Or(r.findStoreFault(), r.checkDiskSpace()))
	}
	return list
}

// addGroupAlarms reports what keeps the group's transactions from committing although its replicas are healthy.
func (l *alarmList) addGroupAlarms(state *engine.State, serving *leader.Leader) {
	if text := describeRestoreAlarm(state, serving.GetReport().HeldRequestCount); text != "" {
		l.addAlarm(alarmRestore, text)
	}
	if count := state.GetOverdueTransactionCount(); count > 0 {
		l.addAlarm(alarmOverdue, fmt.Sprintf("%d transactions are open after their deadlines, because a request with effects "+
			"may have been processed; see 'reprise tx list --overdue'", count))
	}
	for _, deployment := range state.GetDeployments() {
		if deployment.HeldTransactionCount > 0 {
			l.addAlarm(alarmHeld, fmt.Sprintf("%d transactions of deployment %.6x are held; see 'reprise tx list --status held'",
				deployment.HeldTransactionCount, deployment.Digest))
		}
		if !deployment.Paused {
			continue
		}
		if programs, _ := state.ListRoutes(deployment); len(programs) > 0 || deployment.OpenTransactionCount > 0 {
			l.addAlarm(alarmPaused, fmt.Sprintf("deployment %.6x is paused with %d open transactions, "+
				"whose deadlines still pass; see 'reprise deployment list'",
				deployment.Digest, deployment.OpenTransactionCount))
		}
	}
	if count := serving.GetReport().LostReplyCount; count > 0 {
		l.addAlarm(alarmUnresolvedRequest, fmt.Sprintf("%d requests may have been processed but have no usable reply; "+
			"see 'reprise tx requests' and 'reprise tx resolve'", count))
	}
	l.addCause(alarmStalled, serving.GetReport().Stall)
	for fault, kind := range [fetches.EndpointFaultCount]alarmKind{
		fetches.EndpointMissing: alarmEndpointMissing, fetches.EndpointFailing: alarmEndpointFailing,
		fetches.EndpointSignatureInvalid: alarmSignature,
	} {
		for _, text := range serving.GetReport().EndpointFaults[fault] {
			l.addAlarm(kind, text)
		}
	}
}

func isVoter(role consensus.Role) bool {
	return role == consensus.RoleFollower || role == consensus.RoleLeader
}
