package replica

import (
	"errors"
	"math"
	"time"
)

type alarmKind int

const (
	alarmDiverged alarmKind = iota
	alarmMismatch
	alarmExecutor
	alarmLostState
	alarmShardMap
	// listAlarms derives the following kinds from the state. They are never raised.
	alarmExclusion
	alarmStorage
	alarmRestore
	alarmConfigurationDiffers
	alarmPaused
	alarmEndpointMissing
	alarmEndpointFailing
	alarmSignature
	alarmUnresolvedRequest
	alarmStalled
	alarmMemory
	alarmHeld
	alarmOverdue
	alarmArchive
	alarmKindCount
)

// AlarmKinds holds the name of each kind of alarm.
var AlarmKinds = [alarmKindCount]string{
	"diverged", "dissent", "executor", "lost_state", "shard_map", "exclusion", "storage", "restore",
	"configuration_differs", "paused", "endpoint_missing", "endpoint_failing", "signature", "unresolved_request",
	"stalled", "memory",
	"held", "overdue", "archive",
}

const (
	permanentAlarmDuration = time.Duration(math.MaxInt64 / 2)
	// eventAlarmDuration is how long a mismatched replay or a voided command is reported.
	eventAlarmDuration = 10 * time.Minute
	// alarmLogInterval limits the log lines of an alarm that is raised repeatedly.
	alarmLogInterval = time.Second
)

// alarmSet holds the latest alarm of each kind.
type alarmSet struct {
	environment
	alarms [alarmKindCount]struct {
		// cause is nil until the first alarm of the kind.
		cause                error
		endTime, nextLogTime time.Duration
	}
}

func newAlarmSet(env environment) *alarmSet { return &alarmSet{environment: env} }

func (s *alarmSet) raiseAlarm(kind alarmKind, duration time.Duration, text string) {
	alarm, now := &s.alarms[kind], s.loop.Now()
	if alarm.cause == nil || now >= alarm.nextLogTime {
		alarm.nextLogTime = now + alarmLogInterval
		s.logger.Error("alarm", "kind", AlarmKinds[kind], "cause", text)
	}
	alarm.cause, alarm.endTime = errors.New(text), now+duration
}

// getCause returns nil unless an alarm of kind is active.
func (s *alarmSet) getCause(kind alarmKind) error {
	if alarm := &s.alarms[kind]; s.loop.Now() < alarm.endTime {
		return alarm.cause
	}
	return nil
}

func (s *alarmSet) isActive(kind alarmKind) bool { return s.getCause(kind) != nil }
