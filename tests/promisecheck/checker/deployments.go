package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// getCommands returns the commands of the given kind in order.
func (x *index) getCommands(kind record.CommandKind) []*record.Command {
	commands := sortByTime(x.Commands, func(command *record.Command) record.Time { return command.Began })
	return slices.DeleteFunc(commands, func(command *record.Command) bool { return command.Kind != kind })
}

// checkDeployments requires that each transaction ends on a deployment that can have been active at its start, or on the
// target of a migration during its life. A migration for which it was suspended throughout leaves only that target.
func checkDeployments(x *index, e *Evaluation) {
	activations, migrations := x.getCommands(record.Activate), x.getCommands(record.Migrate)
	for _, t := range x.transactions {
		if t.outcome == nil || t.final == nil || t.final.Audit == nil {
			continue
		}
		earliestStart, latestStart := t.starts.getEarliestEffect(), min(t.starts.getAcknowledgment(), t.outcome.Received)
		var possible []string
		for _, activation := range activations {
			if activation.Ended < earliestStart {
				possible = nil
			}
			if activation.Began <= latestStart {
				possible = append(possible, activation.Subject)
			}
		}
		for _, migration := range migrations {
			wasSuspended := migration.Ended < t.getEarliestResumption() || t.drained != nil && t.drained.Status == record.Open
			if latestStart < migration.Began && wasSuspended {
				possible = nil
			}
			if earliestStart <= migration.Ended && migration.Began <= t.outcome.Received {
				possible = append(possible, migration.Subject)
			}
		}
		e.require(slices.Contains(possible, t.final.Audit.Deployment), "%s was open from %v to %v and ended on the deployment %q, expected one of %q",
			t.id, earliestStart, t.outcome.Received, t.final.Audit.Deployment, possible)
	}
}

// checkPausedDeployments requires that, during a pause, no start is accepted, and that a transaction of the paused
// deployment that becomes runnable sends no request and does not commit.
func checkPausedDeployments(x *index, e *Evaluation) {
	resumptions := x.getCommands(record.ResumeDeployment)
	for position, pause := range x.getCommands(record.PauseDeployment) {
		resumed := never
		if position < len(resumptions) {
			resumed = resumptions[position].Began
		}
		for _, write := range x.Writes {
			if write.Kind == record.Start && pause.Ended < write.Sent && write.Received < resumed {
				e.require(write.Answer != record.Accepted, "the start of %s was accepted at %v, during the pause", write.ID, write.Received)
			}
		}
		for _, t := range x.transactions {
			if runnable := t.getEarliestResumption(); runnable <= pause.Ended || resumed <= runnable || t.final == nil || t.final.Audit == nil || t.final.Audit.Deployment != pause.Subject {
				continue
			}
			hasRun := len(t.fetches) > 0 && t.fetches[0].Received < resumed || t.isCommitted() && t.outcome.Received < resumed
			e.require(!hasRun, "%s became runnable during the pause, and ran before %v", t.id, resumed)
		}
	}
}
