package checker

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// writeKey identifies a start or a cancellation by id, and a message also by address and sender.
type writeKey struct {
	address, sender, id string
	isCancellation      bool
}

// writeState relates the attempts of one write to its entries.
type writeState struct {
	key writeKey
	// effectiveCount counts the attempts that were not refused or reported as duplicates. Each accounts
	// for at most one of appliedCount, and each of acceptedCount needs one.
	effectiveCount, appliedCount, acceptedCount int
	// minimumActivations has, by group, what was acknowledged before the first attempt of a start.
	minimumActivations []uint64
}

func (c *Checker) getWrite(key writeKey) *writeState {
	w := c.writes[key]
	if w == nil {
		w = &writeState{key: key}
		c.writes[key] = w
	}
	return w
}

func (w *writeState) countApplication() {
	w.appliedCount++
	w.checkCounts()
}

func (w *writeState) checkCounts() {
	if w.appliedCount > w.effectiveCount {
		Fail(CheckReply, "the write %+v is in the log %d times, but only %d attempts were not refused", w.key, w.appliedCount, w.effectiveCount)
	}
	if w.acceptedCount > w.appliedCount {
		Fail(CheckDurability, "the write %+v is acknowledged %d times, but committed %d times", w.key, w.acceptedCount, w.appliedCount)
	}
}

// BeginSubmit returns the function that checks the reply to a request that reaches a replica now.
func (c *Checker) BeginSubmit(request *reprisev1.SubmitRequest) func(*reprisev1.SubmitResponse, *reprisev1.Error) {
	var writes []*writeState
	addAttempt := func(key writeKey) {
		w := c.getWrite(key)
		w.effectiveCount++
		for _, g := range c.groups[len(w.minimumActivations):] {
			w.minimumActivations = append(w.minimumActivations, g.activation)
		}
		writes = append(writes, w)
	}
	for _, start := range request.Starts {
		addAttempt(writeKey{id: start.Id})
	}
	for _, send := range request.Sends {
		addAttempt(newMessageKey(keyspace.NewAddress(keyspace.Channel, send.Name, send.Key...), send.Sender, send.Id))
	}
	for _, publication := range request.Publications {
		addAttempt(newMessageKey(keyspace.NewAddress(keyspace.Topic, publication.Name, publication.Key...), publication.Sender, publication.Id))
	}
	wasStarted := map[string]bool{}
	for _, cancellation := range slices.Concat(request.Cancellations, request.Terminations) {
		addAttempt(writeKey{id: cancellation.Id, isCancellation: true})
		wasStarted[cancellation.Id] = c.getTransaction(cancellation.Id).start != nil
	}
	return func(response *reprisev1.SubmitResponse, err *reprisev1.Error) {
		results := ListResults(response, err, len(writes))
		c.checkRepeatedWrites(request, writes, results)
		for i, w := range writes {
			switch result := results[i]; {
			case result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
				c.countEvent("write with unknown outcome")
			case w.key.isCancellation:
				c.checkCancellationResult(c.getTransaction(w.key.id), result, wasStarted[w.key.id])
			case result.Error != nil:
				c.countEvent("write refused with " + result.Error.Code.String())
				w.effectiveCount--
			case result.Duplicate:
				c.countEvent("duplicate write")
				w.effectiveCount--
				if w.appliedCount == 0 && (w.key.address != "" || c.getTransaction(w.key.id).start == nil) {
					Fail(CheckDurability, "the write %+v is reported as a duplicate, but is not committed", w.key)
				}
			default:
				w.acceptedCount++
				w.checkCounts()
				if i < len(request.Starts) && !payload.Equal(c.transactions[w.key.id].content.input, apipayload.GetBytes(request.Starts[i].Input)) {
					Fail(CheckReply, "the start of transaction %q is acknowledged, but the transaction has another input", w.key.id)
				}
			}
			w.checkCounts()
		}
	}
}

// ObserveActivation records that a replica acknowledges the activation of the executable with the given digest.
func (c *Checker) ObserveActivation(group int, digest []byte) {
	g := c.groups[group]
	activation := g.state.GetDeployment(g.state.FindDeployment(digest)).GetActivation()
	g.activation = max(g.activation, activation)
	if activation == 0 {
		Fail(CheckDurability, "group %d acknowledges the activation of %x, which is not committed", group, digest)
	}
}

// ListResults returns the results of a request's writeCount writes in the order of its fields.
func ListResults(response *reprisev1.SubmitResponse, err *reprisev1.Error, writeCount int) (results []*reprisev1.WriteResult) {
	if err == nil {
		return slices.Concat(response.Starts, response.Sends, response.Publications, response.Cancellations, response.Terminations)
	}
	for range writeCount {
		results = append(results, &reprisev1.WriteResult{Error: err})
	}
	return results
}

func (c *Checker) checkCancellationResult(t *transaction, result *reprisev1.WriteResult, wasStarted bool) {
	isValid, isCommitted := true, t.getStatus() == reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED
	switch code := result.Error.GetCode(); {
	case code == reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND:
		isValid = !wasStarted
	case code == reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION:
		c.countEvent("cancellation disabled")
		isValid = t.start != nil && (c.mayHaveDisabledCancellation(t) || isCommitted || t.mayBeProtected())
	case result.Error != nil:
	case result.Duplicate:
		isValid = t.start != nil && !isCommitted
	default:
		isValid = t.isCancelled || t.isTerminated || t.outcome.GetErrorCode() == abortcode.Cancelled
	}
	if !isValid {
		Fail(CheckReply, "the cancellation of transaction %q has the result {%v}, which contradicts the log", t.id, result)
	}
}

func (t *transaction) getStatus() reprisev1.TransactionStatus {
	switch {
	case t.start == nil:
		return reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND
	case t.outcome == nil:
		return reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN
	case t.outcome.ErrorCode == "":
		return reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED
	default:
		return reprisev1.TransactionStatus_TRANSACTION_STATUS_ABORTED
	}
}

// BeginLookup returns the function that checks that a look-up that starts now is linearizable.
func (c *Checker) BeginLookup(ids []string) func(*reprisev1.LookupResponse) {
	var earliest []reprisev1.TransactionStatus
	for _, id := range ids {
		earliest = append(earliest, c.getTransaction(id).getStatus())
	}
	return func(response *reprisev1.LookupResponse) {
		c.countEvent("look-up")
		for i, actual := range response.Transactions {
			t := c.getTransaction(ids[i])
			if actual.Status < earliest[i] || actual.Status > t.getStatus() {
				Fail(CheckReply, "a look-up of transaction %q returns %v, but it was %v before and is %v now", t.id, actual.Status, earliest[i], t.getStatus())
			}
			if actual.Status > reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN {
				t.checkReportedOutcome(actual)
			}
		}
	}
}

// ObserveOutcomes checks that a batch of the outcome stream holds exactly the outcomes behind cursor.
func (c *Checker) ObserveOutcomes(group int, cursor uint64, batch *reprisev1.OutcomeBatch) {
	g := c.groups[group]
	if batch.Cursor < cursor || batch.Cursor >= uint64(len(g.blockEnds)) || g.blockEnds[batch.Cursor]-g.blockEnds[cursor] != len(batch.Transactions) {
		Fail(CheckReply, "the stream of group %d has %d outcomes between the cursors %d and %d, which contradicts the log", group, len(batch.Transactions), cursor, batch.Cursor)
	}
	for i, actual := range batch.Transactions {
		g.outcomes[g.blockEnds[cursor]+i].checkReportedOutcome(actual)
	}
}

func (t *transaction) checkReportedOutcome(actual *reprisev1.Transaction) {
	expected := t.outcome
	t.isOutcomeReported = true
	if actual.Id != t.id || actual.Status != t.getStatus() || actual.ErrorCode != expected.ErrorCode || actual.Timestamp != expected.Timestamp ||
		actual.ReleasePending != expected.ReleasePending || !bytes.Equal(apipayload.GetBytes(actual.Result), expected.Result) ||
		(actual.Audit != nil && (!bytes.Equal(actual.Audit.Record, t.record) || !bytes.Equal(actual.Audit.Completion, t.audit.Completion))) {
		Fail(CheckReply, "a client gets the outcome {%v}, but the log has {%v}", actual, expected)
	}
}
