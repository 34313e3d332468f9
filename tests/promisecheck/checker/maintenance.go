package checker

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkCommands returns a check that the commands of the given kinds have the prescribed result.
func checkCommands(kinds ...record.CommandKind) func(*index, *Evaluation) {
	return func(x *index, e *Evaluation) {
		for _, command := range x.Commands {
			if slices.Contains(kinds, command.Kind) && command.Expected != record.AnyResult {
				e.require((command.Error == "") == (command.Expected == record.Success), "unexpected result of %+v", command)
			}
		}
	}
}

func checkReplacedMachines(x *index, e *Evaluation) {
	for _, access := range x.Accesses {
		if access.Method == record.ReplacedMachineMethod && access.Code != "outcome_unknown" {
			e.require(access.Code == "unavailable", "a replaced machine answered a read at %v with the code %q: %s", access.Received, access.Code, access.Error)
		}
	}
}

func checkRetiredKeys(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if slices.ContainsFunc(t.fetches, func(fetch *record.Fetch) bool { return fetch.HasRetiredKey }) {
			e.require(!t.isCommitted() && len(t.getFetches(schema.ConfirmFeed)) == 0, "%s received a reply that was signed with a retired key", t.id)
		}
	}
}

// getMaintenance returns the maintenance that was in progress at time, or nil.
func (x *index) getMaintenance(time record.Time) *record.Fault {
	for _, fault := range x.Faults {
		if fault.Kind == record.Maintenance && fault.Contains(time, time) {
			return fault
		}
	}
	return nil
}

// checkMaintenanceAborts requires that no transaction that ends during maintenance aborts for a reason that
// checkAborts excuses only because leaders can fail: a lost reply, or a long wait for a lock.
func checkMaintenanceAborts(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if t.outcome == nil {
			continue
		}
		if maintenance := x.getMaintenance(t.outcome.Received); maintenance != nil {
			code := t.getCode()
			hasLostReply := code == "outcome_unknown" && !t.hasUnusableReply() && !t.mayHaveFetchTimeout()
			isUnsent := code == "fetch_failed" && len(t.fetches) == 0 && !t.mayHaveFetchTimeout()
			hasFailed := code == "lock_timeout" || hasLostReply || isUnsent || code != "" && !x.isAbortJustified(t)
			e.require(!hasFailed, "%s aborted at %v with %s during %s, after %d requests: %s", t.id, t.outcome.Received, code, maintenance.Name, len(t.fetches), t.outcome.Error)
		}
	}
}

// namesUnknownID reports whether write was answered with not_found. The client reports that answer as outcome_unknown if a
// handover has interrupted an earlier attempt, which could still cancel a later start.
func (x *index) namesUnknownID(write *record.Write) bool {
	t := x.byID[write.ID]
	hasStarted := t != nil && t.starts.getAcknowledgment() < write.Sent
	return write.Code == "not_found" || write.Kind == record.Cancel && !hasStarted && strings.Contains(write.Error, "no transaction has the ID")
}

// checkMaintenanceCalls requires that the Go client's valid writes and its reads succeed during maintenance.
func checkMaintenanceCalls(x *index, e *Evaluation) {
	for _, write := range x.Writes {
		isLateCancellation := isRefusedAsTooLate(write) && x.mayBeTooLate(write)
		if write.OutlastsFaults && !write.Malformed && !x.namesUnknownID(write) && !isLateCancellation && x.getMaintenance(write.Sent) != nil {
			e.require(write.IsAcknowledged(), "%s %s failed from %v to %v: %s", write.Kind, write.ID, write.Sent, write.Received, write.Error)
		}
	}
	for _, read := range x.Reads {
		if read.OutlastsFaults && x.getMaintenance(read.Sent) != nil {
			e.require(read.Error == "", "a read failed from %v to %v: %s", read.Sent, read.Received, read.Error)
		}
	}
}
