package replica

import (
	"fmt"
	"math"
	"time"
)

type alarmKind int

const (
	alarmDiverged alarmKind = iota
	alarmDissent
	alarmExecutor
	alarmKindCount
)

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
		r.config.Logger.Error("alarm", "cause", text)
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

func (r *Replica) listAlarms() (texts []string) {
	for kind := range alarmKindCount {
		if text := r.getAlarm(kind); text != "" {
			texts = append(texts, text)
		}
	}
	if r.state != nil && r.state.GetExclusion() != nil {
		exclusion := r.state.GetExclusion()
		texts = append(texts, fmt.Sprintf("replica %d/%d was repeatedly the only dissenter and is excluded from attesting %d deployments",
			r.config.Self.Group, exclusion.Slot, len(exclusion.Deployments)))
	}
	return texts
}
