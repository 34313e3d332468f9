package checker

import (
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// restoration is a backup with the cluster that was restored from it.
type restoration struct {
	backup *record.Command
	// own is the history of the restored cluster, and source that of the cluster from which the backup was taken.
	own, source *record.History
	// index is that of the history from joinHistories, which has to satisfy the claims like any other.
	*index
	// resumed is when the command began that started the timers.
	resumed record.Time
}

// joinHistories returns the source's history until the backup began, continued by that of the restored cluster. A write
// that overlaps the backup may or may not be in it. The proofs that the restored cluster got after its Drained lookups
// are left out, because they would hide a lost message, and so are the requests that follow from them.
func joinHistories(source, restored *record.History, backup *record.Command) *record.History {
	joined := *restored
	joined.Writes = slices.DeleteFunc(slices.Clone(restored.Writes), func(write *record.Write) bool { return write.Kind == record.Send })
	joined.Observations = slices.Clone(restored.Observations)
	joined.Commands = slices.Concat(restored.Commands, (&index{History: source}).getCommands(record.RaiseVersion))
	drained := never
	for _, observation := range restored.Observations {
		if observation.Source == record.Drained {
			drained = min(drained, observation.Received)
		}
	}
	joined.Fetches = slices.DeleteFunc(slices.Clone(restored.Fetches), func(fetch *record.Fetch) bool { return fetch.Received > drained })
	for _, write := range source.Writes {
		if write.Sent > backup.Ended {
			continue
		}
		if write.Received >= backup.Began {
			overlapping := *write
			overlapping.Answer = record.Unknown
			if !write.MayHaveEffect() {
				overlapping.Answer = record.Refused // The original of a conflict need not be in the backup.
			}
			write = &overlapping
		}
		joined.Writes = append(joined.Writes, write)
	}
	for _, observation := range source.Observations {
		if observation.Received < backup.Began {
			query := *observation
			query.Source = record.Query // The restored cluster's stream starts from the beginning again.
			joined.Observations = append(joined.Observations, &query)
		}
	}
	for _, fetch := range source.Fetches {
		if fetch.Received < backup.Began {
			joined.Fetches = append(joined.Fetches, fetch)
		}
	}
	return &joined
}

// indexRestorations adds a restoration for each backup that was created. Its own history is empty if it was not restored.
func (x *index) indexRestorations() {
	for _, backup := range x.Commands {
		if backup.Kind != record.CreateBackup || backup.Error != "" {
			continue
		}
		r := &restoration{backup: backup, own: x.Restores[backup.Subject], source: x.History, resumed: never}
		if r.own == nil {
			r.own = &record.History{}
		}
		for _, command := range r.own.Commands {
			if command.Kind == record.Resume && command.Error == "" {
				r.resumed = min(r.resumed, command.Began)
			}
		}
		r.index = buildIndex(joinHistories(x.History, r.own, backup))
		x.restorations = append(x.restorations, r)
	}
}

// checkRestorations returns a check that applies check to each restoration, and names the backup in the examples.
func checkRestorations(check func(*restoration, *Evaluation)) func(*index, *Evaluation) {
	return func(x *index, e *Evaluation) {
		for _, r := range x.restorations {
			exampleCount := len(e.Examples)
			check(r, e)
			for position := exampleCount; position < len(e.Examples); position++ {
				e.Examples[position] = r.backup.Subject + ": " + e.Examples[position]
			}
		}
	}
}

// checkJoinedHistories returns a check that applies checks to the joined history of each restoration.
func checkJoinedHistories(checks ...func(*index, *Evaluation)) func(*index, *Evaluation) {
	return checkRestorations(func(r *restoration, e *Evaluation) {
		for _, check := range checks {
			check(r.index, e)
		}
	})
}

// getRestoredState returns the transaction's state before the first release, or nil if the backup does not have it.
func (t *transaction) getRestoredState() *record.Observation {
	for _, observation := range t.observations {
		if observation.Source == record.Restored && observation.Status != record.NotFound {
			return observation
		}
	}
	return nil
}

// checkRestoredMoney requires that the balances add up to the deposits, and that exactly those can be reserved. A probe
// that was started during the backup may also end with insufficient_funds, because the backup need not have the outcomes
// that preceded it. Its account must be probed again on the idle cluster.
func checkRestoredMoney(r *restoration, e *Evaluation) {
	checkConservation(r.index, e)
	var checked []*transaction
	for _, t := range r.transactions {
		input := t.start.Input
		if t.start.Program != schema.ReserveProgram {
			continue
		}
		startedInBackup := r.backup.Began <= t.start.Sent && t.start.Sent <= r.backup.Ended
		if startedInBackup {
			e.require(r.isProbedAfterResume(input.Payer), "%s probed %s during the backup, and no later probes show its balance", t.id, input.Payer)
		}
		if !startedInBackup || t.getCode() != "insufficient_funds" {
			checked = append(checked, t)
		}
	}
	checkReservations(&index{transactions: checked}, e)
}

// isProbedAfterResume reports whether the restored cluster finished probes of account's final balance and of one cent more.
func (r *restoration) isProbedAfterResume(account string) bool {
	balance := getLastValue(r.versions[schema.Key{Object: schema.AccountsCounter, Name: account}])
	hasProbe := func(amount int64) bool {
		return slices.ContainsFunc(r.own.Writes, func(write *record.Write) bool {
			return write.Program == schema.ReserveProgram && write.Input.Payer == account && write.Input.Amount == amount &&
				write.Sent > r.resumed && r.byID[write.ID].outcome != nil
		})
	}
	return hasProbe(balance) && hasProbe(balance+1)
}

// checkRestoredExecutions requires that no start of a transaction in the backup is accepted again, and that each has
// one outcome and at most one mark.
func checkRestoredExecutions(r *restoration, e *Evaluation) {
	checkIDsDeduplicated(r.index, e)
	checkStartConflicts(r.index, e)
	checkIdenticalRetries(r.index, e)
	checkStream(r.index, e)
	for _, write := range r.own.Writes {
		if write.Kind == record.Start && r.byID[write.ID].getRestoredState() != nil {
			e.require(write.IsRepetition(), "%s is in the backup, but its start was answered as %s: %s", write.ID, write.Answer, write.Error)
		}
	}
	r.forEachValue(func(_ *record.Read, key schema.Key, value int64) {
		if key.Object == schema.MarksCounter && value > 1 {
			e.addViolation("%s has executed %d times", key.Name, value)
		}
	})
}

// checkRestoredSettlements requires that each contract without hazards that is open in the backup commits once it has
// a proof, unless the timeout that its program set for the quote has expired.
func checkRestoredSettlements(r *restoration, e *Evaluation) {
	for _, t := range r.transactions {
		input := t.start.Input
		if restored := t.getRestoredState(); restored == nil || restored.Status != record.Open || t.start.Program != schema.SettleProgram {
			continue
		}
		earliestDeadline, _ := t.getDeadlineRange()
		hasHazard := input.Behavior != "" || input.Endpoint != schema.IdempotentFeed || t.cancels.getEarliestEffect() < r.backup.Ended ||
			input.Litres*schema.MaxPrice > input.Amount || r.mayLackFunds(t) || t.final != nil && earliestDeadline < t.final.Sent
		if !hasHazard {
			e.require(t.isCommitted() || r.hasQuoteTimedOut(t),
				"%s is suspended in the backup, and ended as %+v", t.id, t.outcome)
		}
	}
}

// hasQuoteTimedOut reports whether t aborted with the timeout of its request for a quote, and no earlier than
// FetchTimeoutMillis after it can have issued that request.
func (r *restoration) hasQuoteTimedOut(t *transaction) bool {
	code, input := t.getCode(), t.start.Input
	if code != "outcome_unknown" && code != "fetch_failed" || input.FetchTimeoutMillis <= 0 ||
		!strings.HasPrefix(t.outcome.Error, input.Endpoint+":") ||
		!strings.Contains(t.outcome.Error, "the timeout expired") {
		return false
	}
	earliestRequest := t.getEarliestResumption()
	if t.drained != nil && t.drained.Status == record.Open && len(t.fetches) == 0 {
		// t was still waiting for a proof. The joined history omits the proofs that followed.
		earliestRequest = never
		for _, write := range r.own.Writes {
			if write.Kind == record.Send && write.Key == t.id && write.MayHaveEffect() {
				earliestRequest = min(earliestRequest, write.Sent)
			}
		}
	}
	return earliestRequest.AddMillis(input.FetchTimeoutMillis).Add(-clockTolerance) < t.outcome.Received
}

// checkHeldRequests requires that a restored cluster sends no request before the release of its endpoint, and until then
// ends no deadline that lies after the backup.
func checkHeldRequests(r *restoration, e *Evaluation) {
	for _, fetch := range r.own.Fetches {
		isReleased := slices.ContainsFunc(r.own.Commands, func(command *record.Command) bool {
			return command.Kind == record.ReleaseEndpoint && command.Subject == fetch.Endpoint && command.Began < fetch.Received
		})
		e.require(isReleased, "%s sent a request at %v, before the release of %s", fetch.Request.Contract, fetch.Received, fetch.Endpoint)
	}
	for _, t := range r.transactions {
		earliest, _ := t.getDeadlineRange()
		if restored := t.getRestoredState(); restored != nil && r.backup.Ended.Add(clockTolerance) < earliest && earliest < restored.Sent {
			e.require(restored.Code != "deadline", "the deadline of %s after %v ended before the resumption", t.id, earliest)
		}
	}
}

// checkRestoredRequests requires that requests keep the idempotency keys of the source cluster, and that no transaction
// in the backup sends a request to the endpoint that is not idempotent.
func checkRestoredRequests(r *restoration, e *Evaluation) {
	sourceFetches := map[string]*record.Fetch{} // The source's own repetitions are no evidence.
	for _, fetch := range r.source.Fetches {
		sourceFetches[fetch.IdempotencyKey] = fetch
	}
	checkIdempotencyKeys(&index{History: &record.History{Fetches: append(slices.Collect(maps.Values(sourceFetches)), r.own.Fetches...)}}, e)
	for _, fetch := range r.own.Fetches {
		if t := r.byID[fetch.Request.Contract]; t == nil || fetch.Endpoint == schema.AtMostOnceFeed && t.getRestoredState() != nil {
			e.addViolation("%s sent a request to %s at %v", fetch.Request.Contract, fetch.Endpoint, fetch.Received)
		}
	}
}
