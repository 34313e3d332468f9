package replica

import (
	"fmt"
	"math"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

type alarmKind int

const (
	alarmDiverged alarmKind = iota
	alarmMismatch
	alarmExecutor
	alarmLostState
	alarmShardMap
	// These are derived from the state instead of being raised.
	alarmExclusion
	alarmStorage
	alarmRestore
	alarmConfigurationDiffers
	alarmPaused
	alarmEndpointMissing
	alarmEndpointFailing
	alarmSignature
	alarmKindCount
)

// AlarmKinds holds the name of each kind of alarm.
var AlarmKinds = [alarmKindCount]string{
	"diverged", "dissent", "executor", "lost_state", "shard_map", "exclusion", "storage", "restore",
	"configuration_differs", "paused", "endpoint_missing", "endpoint_failing", "signature",
}

const (
	permanent = time.Duration(math.MaxInt64 / 2)
	// alarmLogInterval limits the log lines of an alarm that is raised again and again.
	alarmLogInterval = time.Second
)

// alarmSet holds the latest alarm of each kind.
type alarmSet [alarmKindCount]struct {
	text                 string
	endTime, nextLogTime time.Duration
}

func (r *Replica) raiseAlarm(kind alarmKind, duration time.Duration, text string) {
	alarm, now := &r.alarms[kind], r.config.Loop.Now()
	if alarm.text == "" || now >= alarm.nextLogTime {
		alarm.nextLogTime = now + alarmLogInterval
		r.config.Logger.Error("alarm", "kind", AlarmKinds[kind], "cause", text)
	}
	alarm.text, alarm.endTime = text, now+duration
}

// getAlarm returns the text of an active alarm, or "".
func (r *Replica) getAlarm(kind alarmKind) string {
	if alarm := &r.alarms[kind]; r.config.Loop.Now() < alarm.endTime {
		return alarm.text
	}
	return ""
}

func (r *Replica) listAlarms() (alarms []*reprisev1.ReplicaAlarm) {
	add := func(kind alarmKind, text string) {
		if text != "" {
			alarms = append(alarms, &reprisev1.ReplicaAlarm{Kind: AlarmKinds[kind], Text: text})
		}
	}
	for kind := range alarmKindCount {
		add(kind, r.getAlarm(kind))
	}
	if r.state != nil && r.state.GetExclusion() != nil {
		exclusion := r.state.GetExclusion()
		add(alarmExclusion, fmt.Sprintf("replica %d/%d was repeatedly the only dissenter and is excluded from attesting %d deployments",
			r.config.Self.Group, exclusion.Slot, len(exclusion.Deployments)))
	}
	add(alarmShardMap, r.describeShardMapFault())
	add(alarmConfigurationDiffers, r.configurationVotes.describeDifference())
	// One node reports the pause of its group.
	if r.leader != nil && r.state.GetRestoration().GetHoldsTimers() {
		add(alarmRestore, "the group was restored from a backup and is not yet running; see 'reprise restore status'")
	}
	if r.leader != nil {
		r.addLeaderAlarms(add)
	}
	// A voter has no other reasons than a failed write, a failed snapshot and damaged data.
	if status := r.consensus.GetStatus(); isVoter(status.Role) && !status.IsReceivingSnapshot {
		add(alarmStorage, status.Reason)
	}
	return alarms
}

// addLeaderAlarms reports what keeps the group's transactions from committing although its replicas are sound.
func (r *Replica) addLeaderAlarms(add func(alarmKind, string)) {
	for _, deployment := range r.state.GetDeployments() {
		if !deployment.Paused {
			continue
		}
		if programs, _ := r.state.ListRoutes(deployment); len(programs) > 0 || deployment.OpenTransactionCount > 0 {
			add(alarmPaused, fmt.Sprintf("deployment %.6x is paused with %d open transactions, whose deadlines still pass; see 'reprise deployment list'",
				deployment.Digest, deployment.OpenTransactionCount))
		}
	}
	for fault, kind := range [leader.EndpointFaultCount]alarmKind{
		leader.EndpointMissing: alarmEndpointMissing, leader.EndpointFailing: alarmEndpointFailing, leader.EndpointSignatureInvalid: alarmSignature,
	} {
		for _, text := range r.leader.DescribeEndpointFaults(leader.EndpointFault(fault)) {
			add(kind, text)
		}
	}
}

func isVoter(role consensus.Role) bool {
	return role == consensus.RoleFollower || role == consensus.RoleLeader
}
