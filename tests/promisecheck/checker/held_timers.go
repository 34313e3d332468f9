package checker

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// maxOverdueDeadlineDelay is the time within which a deadline must have ended its transaction, once half of its remaining
// time has passed since resume.
const maxOverdueDeadlineDelay = 5 * time.Second

// checkHeldTimers requires that no deadline, timeout or sleep that lies after the backup ends before resume, that
// an overdue contract commits with a proof from that time, and that the other overdue timers fire after resume.
func checkHeldTimers(r *restoration, e *Evaluation) {
	proofs := map[string]*record.Write{}
	for _, write := range slices.Backward(r.own.Writes) {
		if write.Kind == record.Send {
			proofs[write.Key] = write
		}
	}
	for _, held := range r.own.Observations {
		t := r.byID[held.ID]
		if held.Source != record.TimersHeld || t == nil || t.start == nil || t.drained == nil {
			continue
		}
		if restored := t.getRestoredState(); restored == nil || restored.IsFinished() {
			continue
		}
		isOverdue := func(millis int64) bool {
			return millis > 0 && r.backup.Ended.Add(clockTolerance) < t.start.Sent.AddMillis(millis) &&
				r.backup.Ended.AddMillis(millis).Add(clockTolerance) < held.Sent
		}
		input := t.start.Input
		if isOverdue(t.start.DeadlineMillis) {
			e.require(held.Code != "deadline", "the deadline of %s ended while timers were held", t.id)
			e.require(t.drained.IsFinished(), "%s is past its deadline, and stayed open after the timers ran", t.id)
			e.require(!r.isOpenAfterResume(t), "%s is past its deadline, and was open %v after half of its remaining time", t.id, maxOverdueDeadlineDelay)
		}
		if isOverdue(input.TimeoutMillis) {
			hasTimedOut := slices.ContainsFunc(t.fetches, func(fetch *record.Fetch) bool {
				return fetch.Request.Choice == schema.TimeoutChoice && fetch.Received < held.Received
			})
			e.require(!hasTimedOut, "the timeout of %s fired while timers were held", t.id)
			e.require(t.drained.IsFinished() || len(t.fetches) > 0, "%s is past its timeout, and still waited after the timers ran", t.id)
		}
		if isOverdue(input.SleepMillis) {
			e.require(held.Status != record.Committed, "the sleep of %s ended while timers were held", t.id)
		}
		if proof := proofs[t.id]; proof != nil && proof.Received < held.Sent && (isOverdue(t.start.DeadlineMillis) || isOverdue(input.TimeoutMillis)) {
			e.require(held.Status == record.Committed && held.Result.Choice == proof.ID,
				"%s was sent %s while timers were held, and has the state %+v", t.id, proof.ID, held)
		}
	}
}

// isOpenAfterResume reports whether t has exceeded maxOverdueDeadlineDelay.
func (r *restoration) isOpenAfterResume(t *transaction) bool {
	_, latestDeadline := t.getDeadlineRange()
	maxDelay := max(0, min(latestDeadline, r.backup.Ended.AddMillis(t.start.DeadlineMillis)).Sub(r.backup.Began))/2 + maxOverdueDeadlineDelay
	return slices.ContainsFunc(r.own.Commands, func(command *record.Command) bool {
		return command.Kind == record.Resume && command.Error == "" && slices.ContainsFunc(t.observations, func(observation *record.Observation) bool {
			return observation.Status == record.Open && observation.Sent >= command.Ended.Add(maxDelay)
		})
	})
}
