package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// alarmTimeout is the documented time for which the alarm signature outlasts the last invalid reply.
const alarmTimeout = time.Minute

// hasSignatureAlarm recognizes the alarm by its text, because a node status has no kinds. The second text is that of
// the previous release.
func hasSignatureAlarm(status *record.Status) bool {
	return slices.ContainsFunc(status.Alarms, func(alarm string) bool {
		return strings.Contains(alarm, "invalid signature") || strings.Contains(alarm, "ErrInvalidSignature")
	})
}

func (x *index) sortStatuses() []*record.Status {
	return sortByTime(x.Statuses, func(status *record.Status) record.Time { return status.Received })
}

// checkSignatureAlarmRaised requires that a serving leader has the alarm if it has rejected a reply within alarmTimeout.
// A reply counts as that leader's if it was requested after the leader served, and no later term has been reported.
func checkSignatureAlarmRaised(x *index, e *Evaluation) {
	rejections := sortByTime(slices.DeleteFunc(slices.Clone(x.transactions), func(t *transaction) bool {
		return t.getCode() != "invalid_signature" || len(t.fetches) == 0
	}), func(t *transaction) record.Time { return t.outcome.Received })
	latestRejections, highestTerms := map[int]*transaction{}, map[int]uint64{}
	servingSince := map[groupPosition]record.Time{}
	for _, status := range x.sortStatuses() {
		for ; len(rejections) > 0 && rejections[0].outcome.Received.Add(reportAge) < status.Received; rejections = rejections[1:] {
			latestRejections[rejections[0].outcome.Group] = rejections[0]
		}
		group := status.Node.Group
		highestTerms[group] = max(highestTerms[group], status.Term)
		if !status.Serving || status.Term < highestTerms[group] {
			continue
		}
		term := groupPosition{group, status.Term}
		if _, found := servingSince[term]; !found {
			servingSince[term] = status.Received
		}
		t := latestRejections[group]
		if t != nil && servingSince[term] < t.fetches[0].Received && t.outcome.Received.Add(reportAge) < status.Sent &&
			status.Received < t.fetches[0].Received.Add(alarmTimeout-reportAge) {
			e.require(hasSignatureAlarm(status), "leader %v has the alarms %q at %v, but %s aborted with invalid_signature at %v",
				status.Node, status.Alarms, status.Sent, t.id, t.outcome.Received)
		}
	}
}

// checkAlarmsEnd requires that the cluster becomes healthy while the feed signs correctly, and that no node has the alarm
// signature after its leadership, or without a recent invalid reply to its group. Only the first counts as evidence.
func checkAlarmsEnd(x *index, e *Evaluation) {
	checkCommands(record.WaitForAlarms)(x, e)
	invalidReplies := map[int][]record.Time{}
	for _, t := range x.transactions {
		if t.start.Input.Behavior.HasInvalidSignature() && t.outcome != nil {
			for _, fetch := range t.fetches {
				invalidReplies[t.outcome.Group] = append(invalidReplies[t.outcome.Group], fetch.Received)
			}
		}
	}
	for _, times := range invalidReplies {
		slices.Sort(times)
	}
	// demotions holds, for each node that is no leader, when it first said so.
	demotions := map[record.Node]record.Time{}
	for _, status := range x.sortStatuses() {
		if status.Role == "leader" {
			delete(demotions, *status.Node)
		} else if _, found := demotions[*status.Node]; !found {
			demotions[*status.Node] = status.Received
		}
		if !hasSignatureAlarm(status) {
			continue
		}
		times := invalidReplies[status.Node.Group]
		count, _ := slices.BinarySearch(times, status.Received)
		if count == 0 || times[count-1].Add(alarmTimeout+SettlingTime) < status.Sent {
			e.addViolation("node %v has the alarms %q at %v without a recent invalid reply", status.Node, status.Alarms, status.Sent)
		}
		if demotion, found := demotions[*status.Node]; found && demotion.Add(reportAge) < status.Sent {
			e.addViolation("node %v has the alarms %q at %v, but is no leader since %v", status.Node, status.Alarms, status.Sent, demotion)
		}
	}
}
