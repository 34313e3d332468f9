package replica

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

const (
	// clockAgreementTimeout is how long a new leader waits for a majority of clocks that agree, before it
	// accepts a majority that does not.
	clockAgreementTimeout = 2 * time.Second
	// executorBackoff is how long a replica whose workers keep failing avoids leadership.
	executorBackoff = 10 * time.Second
	// From minDistantRoundTrip on, overlapping entries delay each other, so a leader proposes fewer of them.
	minDistantRoundTrip = 1500 * time.Microsecond
)

// ChangeRole implements consensus.Application.
func (r *Replica) ChangeRole() {
	if slot := r.consensus.GetStatus().LeaderSlot; slot != platform.NoSlot && slot != r.config.Self.Slot {
		r.config.Stages[platform.StageState].PostTo(platform.StageScheduling, func() { r.scheduling.GetLedgerArchive().RecordLeader(slot) })
	}
	r.updateLeadership()
}

// updateLeadership keeps one Leader for the whole of a won term, also through a failed handover: a second
// one would not know the entries that the first has in flight.
func (r *Replica) updateLeadership() {
	if r.isStopped {
		return
	}
	status, l := r.consensus.GetStatus(), r.leadership
	r.peers.SetOwnLeader(status.Term, status.LeaderSlot)
	r.abandonProposal(status)
	if status.Role != consensus.RoleLeader || status.Term != l.term {
		l.stopLeading()
	}
	if status.Role != consensus.RoleLeader || status.Term == l.term {
		return
	}
	now := r.config.Loop.Now()
	if l.electedTerm != status.Term {
		l.electedTerm, l.electedTime = status.Term, now
		r.shardMap.requestVotes()
	}
	if len(r.shardMap.listAwaitedGroups()) > 0 || r.isSealed() || r.directProposal != nil {
		return
	}
	isSampled, agrees := r.clock.GetQuality()
	isClockReady := agrees || (isSampled && now-l.electedTime >= clockAgreementTimeout)
	if status.Serving {
		r.history.VerifyNotAhead(math.MaxInt64)
	}
	isStateUsable := r.history.IsComplete() && !r.divergence.isDiverged && !r.alarms.isActive(alarmLostState)
	if status.Serving && isClockReady && isStateUsable {
		r.startLeading(status.Term)
	}
}

func (r *Replica) startLeading(term uint64) {
	config, l := &r.config, r.leadership
	l.term = term
	r.clock.BeginTerm()
	proposer := r.consensus.NewProposer(config.Stages[platform.StageScheduling])
	l.leader = leader.New(leader.Config{
		DispatcherConfig: leader.DispatcherConfig{
			ClusterID: clusterid.GetOrigin(config.ClusterID), Self: config.Self, Term: term,
			Settings: config.Settings,
			Logger:   config.Logger, Log: newObservedLog(proposer, config.Observer),
			Executor: config.SchedulingExecutor, Fetcher: config.Fetcher, MemoryLimits: config.getMemoryLimits(),
			Phases:             r.beginTermStatistics(),
			InheritsRevocation: r.revocations.HasUncoveredRevocation(),
			ArchiveEpoch:       r.archive.getLatestPoint().GetEpoch(), ArchiveLease: r.archive.lease,
		},
		Stage: config.Stages[platform.StageState], Scheduling: r.scheduling,
		State: r.machine.state, Data: r.machine.data, History: r.history, Clock: r.clock, Peers: r.peers,
		Tasks: r.newTaskQueue(), ReadIndex: r.consensus.ReadIndex, GetCommitIndex: r.consensus.GetCommitIndex, DescribeGroup: r.describeGroup,
		ListUnusedDeployments: config.ListUnusedDeployments, EnsureDeployment: r.Deployments.ensureDeployment,
		IsArchived: r.archive.isArchived, ReadCounters: config.Statistics.getReadCounters(),
	})
	// The Leader needs the agreed configuration before it proposes its first entry.
	r.configuration.updateConfiguration()
	// The shutdownCoordinators of this replica and its peers must know of the Leader before its first claim.
	r.broadcastStatus()
	config.Logger.Info("serving as leader", "term", term)
}

func (r *Replica) describeGroup() leader.GroupStatus {
	status := leader.GroupStatus{
		BackupSlot:         r.statuses.selectBackupSlot(r.replicator.listStoredDeployments()),
		AttestationTimeout: r.configuration.getAttestationTimeout(), ExecutablePaths: r.replicator.getExecutablePaths(),
		IsDistant: r.isDistant(), DiskSpace: r.getMajorityDiskSpace(),
	}
	for slot := range status.Members {
		status.Members[slot] = r.statuses.describeMember(slot)
	}
	return status
}

// isDistant reports whether the network determines how long this leader's entries take.
func (r *Replica) isDistant() bool { return r.consensus.GetShortestRoundTrip() >= minDistantRoundTrip }

// CanLead implements consensus.Application.
func (r *Replica) CanLead() bool { return r.checkEligibility() == nil }

// checkEligibility returns an error if this replica should not lead.
func (r *Replica) checkEligibility() error {
	switch {
	case r.machine.state == nil:
		return errors.New("its state is not loaded")
	case r.divergence.isDiverged:
		return errors.New("its state differs from the majority's")
	case !r.history.IsComplete():
		return errors.New("its history is incomplete")
	case r.machine.isExcluded(r.config.Self.Slot):
		return errors.New("it is excluded from attesting")
	case !r.replicator.hasActiveExecutables():
		return errors.New("it lacks an executable")
	}
	return cmp.Or(r.findStoreFault(), r.checkCertificate(), r.configuration.checkEligibility(),
		r.alarms.getCause(alarmExecutor), r.handover.shutdown.checkEligibility(), r.archive.checkEligibility())
}

// CanVote implements consensus.Application. It lets a rebuilt replica vote before its history is complete, as long as
// three peers have the blocks that it lacks, all of which precede its snapshot.
func (r *Replica) CanVote() bool {
	return r.machine.state != nil && r.replicator.hasActiveExecutables() && (r.history.IsDurablyComplete() ||
		r.statuses.countHistoryCopies(r.consensus.GetStatus().SnapshotIndex) >= platform.Majority)
}

// hasValidState implements consensus.Config.HasValidState. A rebuild needs the whole history from one peer at least.
func (r *Replica) hasValidState() bool {
	return r.machine.state != nil && !r.divergence.isDiverged && !r.replayCheck.isPending() &&
		(r.consensus.GetStatus().Role != consensus.RoleLeader || r.history.IsDurablyComplete())
}

// StepDown hands leadership to another replica before a shutdown, if this one has it.
func (r *Replica) StepDown() { r.consensus.StepDown("the node is stopping") }

// IsLeading reports whether this replica does the work of a leader. It may not know yet that it was deposed.
func (r *Replica) IsLeading() bool { return r.leadership.leader != nil }

// IsServing reports whether this replica leads its group and accepts requests.
func (r *Replica) IsServing() bool { return r.leadership.isServing() }

// AwaitsLeader reports whether this replica neither serves nor knows another leader.
func (r *Replica) AwaitsLeader() bool {
	slot := r.consensus.GetStatus().LeaderSlot
	return slot == platform.NoSlot || slot == r.config.Self.Slot && !r.IsServing()
}

// CheckServing returns an error unless IsServing is true.
func (r *Replica) CheckServing() *request.Error { return r.leadership.checkServing() }
