package replica

import (
	"fmt"
	"math"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	// clockAgreementTimeout is how long a new leader waits for a majority of clocks that agree, before it
	// settles for a majority that does not.
	clockAgreementTimeout = 2 * time.Second
	// executorFailureTimeout is how long workers may fail before the replica gives up leadership, and
	// executorBackoff how long it then avoids it.
	executorFailureTimeout = 2 * time.Second
	executorBackoff        = 10 * time.Second
)

type leadershipState struct {
	// electedTerm is the last term that this replica won, at electedTime.
	electedTerm uint64
	electedTime time.Duration
	// tasks is the Leader's queue.
	tasks *taskqueue.Queue
}

// updateLeadership keeps one Leader for the whole of a won term, also through a failed handover: a second
// one would not know the entries that the first has in flight.
func (r *Replica) updateLeadership() {
	if r.consensus == nil || r.stopped {
		return
	}
	status := r.consensus.GetStatus()
	r.peers.SetOwnLeader(status.Term, status.LeaderSlot)
	if status.Role != consensus.RoleLeader || status.Term != r.leaderTerm {
		r.stopLeading()
	}
	if status.Role != consensus.RoleLeader || status.Term == r.leaderTerm {
		return
	}
	now := r.config.Loop.Now()
	if r.leadership.electedTerm != status.Term {
		r.leadership.electedTerm, r.leadership.electedTime = status.Term, now
		r.requestShardMapVotes()
	}
	if len(r.listAwaitedGroups()) > 0 {
		return
	}
	isSampled, agrees := r.clock.GetQuality()
	isClockReady := agrees || (isSampled && now-r.leadership.electedTime >= clockAgreementTimeout)
	if status.Serving {
		r.history.VerifyNotAhead(math.MaxInt64)
	}
	if status.Serving && isClockReady && r.history.IsComplete() && !r.monitor.isDiverged && r.getAlarm(alarmLostState) == "" {
		r.startLeading(status.Term)
	}
}

func (r *Replica) startLeading(term uint64) {
	settings := r.getLeaderSettings()
	r.leadership.tasks = r.newTaskQueue(settings.GetWorkerBatchInterval())
	r.leaderTerm = term
	r.clock.BeginTerm()
	r.leader = leader.New(leader.Config{
		ClusterID: clusterid.GetOrigin(r.config.ClusterID), Self: r.config.Self, GroupCount: r.config.GroupCount, Settings: settings,
		Loop: r.config.Loop, Log: r.getLeaderLog(), State: r.state, Data: r.data, History: r.history, Clock: r.clock,
		Peers: r.peers, Tasks: r.leadership.tasks, Fetcher: r.config.Fetcher, Logger: r.config.Logger,
		FormatVersion: r.selectFormatVersion(), SelectBackupSlot: r.backups.selectSlot,
		DescribeMember: r.monitor.describeMember,
	})
	r.updateConfiguration()
	r.hasUnflushedEntries = true
	r.config.Logger.Info("serving as leader", "term", term)
}

func (r *Replica) stopLeading() {
	if stopping := r.leader; stopping != nil {
		r.leader, r.leadership.tasks = nil, nil
		stopping.Close()
		r.watchers.notifyAll()
	}
}

func (r *Replica) newTaskQueue(interval time.Duration) *taskqueue.Queue {
	return taskqueue.New(taskqueue.Config{
		Loop: r.config.Loop, Executor: r.config.Executor, Interval: interval,
		IsRemoved: func(deployment uint32) bool { return r.state.GetDeployment(deployment) == nil },
		FindExecutable: func(deployment uint32) (string, bool) {
			return r.executables.Find(executables.Digest(r.state.GetDeployment(deployment).Digest))
		},
	})
}

// checkExecutor raises an alarm if workers keep failing, and looks for damage to the executables.
func (r *Replica) checkExecutor() {
	for _, tasks := range []*taskqueue.Queue{r.replayer.tasks, r.leadership.tasks} {
		if tasks == nil {
			continue
		}
		if err := tasks.GetFailure(executorFailureTimeout); err != nil && r.getAlarm(alarmExecutor) == "" {
			r.raiseAlarm(alarmExecutor, executorBackoff, fmt.Sprintf("programs cannot run: %v", err))
			r.executables.Recheck()
		}
	}
}

// findReasonNotToLead returns why this replica should not lead, or "".
func (r *Replica) findReasonNotToLead() string {
	switch {
	case r.state == nil:
		return "its state is not loaded"
	case r.monitor.isDiverged:
		return "its state differs from the majority's"
	case !r.history.IsComplete():
		return "its history is incomplete"
	case r.isExcluded():
		return "it is excluded from attesting"
	case !r.hasActiveExecutables():
		return "it lacks an executable"
	case r.findConfigurationReason() != "":
		return r.findConfigurationReason()
	default:
		return r.getAlarm(alarmExecutor)
	}
}

func (r *Replica) isExcluded() bool {
	exclusion := r.state.GetExclusion()
	return exclusion != nil && int(exclusion.Slot) == r.config.Self.Slot
}

// StepDown hands leadership to another replica, if this one has it.
func (r *Replica) StepDown() { r.consensus.StepDown() }

// IsLeading reports whether this replica does the work of a leader. It may not know yet that it was deposed.
func (r *Replica) IsLeading() bool { return r.leader != nil }

// IsServing reports whether this replica leads its group and accepts requests.
func (r *Replica) IsServing() bool {
	return r.leader != nil && r.shardMapRefusal == "" && r.consensus.GetStatus().Serving && r.history.IsComplete()
}

// CheckServing returns a NOT_LEADER error unless IsServing is true.
func (r *Replica) CheckServing() *reprisev1.Error {
	if r.IsServing() {
		return nil
	}
	if r.shardMapRefusal != "" {
		return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "%s", r.shardMapRefusal)
	}
	if alarm := r.getAlarm(alarmLostState); alarm != "" {
		return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER, "%s", alarm)
	}
	status := r.consensus.GetStatus()
	err := reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER, "node %v does not lead its group", r.config.Self)
	if status.LeaderSlot != platform.NoSlot && status.LeaderSlot != r.config.Self.Slot {
		err.LeaderSlot = new(uint32(status.LeaderSlot))
	}
	return err
}
