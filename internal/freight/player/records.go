package player

import (
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	stripeCount = 256
	// invalidPayout stands for a receipt that does not decode.
	invalidPayout = -1
)

// answer is one statement of the cluster about a contract. Two answers agree if they are equal.
type answer struct {
	payout, timestamp int64
	// outcome is an index of recordTable.outcomeNames.
	outcome uint32
}

// The first indexes of recordTable.outcomeNames. Each later one is an abort reason.
const (
	outcomeUnanswered = iota
	outcomeNotFound
	outcomeSuspended
	outcomeCommitted
)

func (a answer) isFinal() bool { return a.outcome >= outcomeCommitted }

// record is what the player knows about one contract. Times are trace.Never until they are observed.
type record struct {
	startedAt, finishedAt, cancelledAt trace.Time
	answer
	isReleasePending bool
}

// recordTable holds a record for each contract of an index. It is safe for concurrent use.
type recordTable struct {
	// stripes[index%stripeCount] guards records[index] and its conflicts.
	stripes [stripeCount]stripe
	records []record

	namesMutex   sync.Mutex
	outcomeNames compact.StringTable
}

type stripe struct {
	sync.Mutex
	// conflicts holds, by contract index, the answers that contradict the contract's record.
	conflicts map[int][]record
	_         [48]byte // Keeps neighbors out of this cache line.
}

func newRecordTable(index *trace.Index) *recordTable {
	empty := record{startedAt: trace.Never, finishedAt: trace.Never, cancelledAt: trace.Never}
	table := &recordTable{records: make([]record, index.Contracts.Len())}
	parallel.VisitIndexes(len(table.records), linesPerPart, func(index int) { table.records[index] = empty })
	for _, name := range []string{observation.Unanswered, observation.NotFound, observation.Suspended, observation.Committed} {
		table.outcomeNames.Insert(name)
	}
	for contractIndex := range index.InheritedCount {
		table.recordStart(contractIndex, 0)
	}
	return table
}

func (t *recordTable) lockRecord(contractIndex int) (*record, *stripe) {
	stripe := &t.stripes[contractIndex%stripeCount]
	stripe.Lock()
	return &t.records[contractIndex], stripe
}

func (t *recordTable) getRecord(contractIndex int) (current record, conflicts []record) {
	stored, stripe := t.lockRecord(contractIndex)
	defer stripe.Unlock()
	return *stored, stripe.conflicts[contractIndex]
}

func (t *recordTable) recordStart(contractIndex int, now trace.Time) {
	stored, stripe := t.lockRecord(contractIndex)
	defer stripe.Unlock()
	stored.startedAt, stored.outcome = min(stored.startedAt, now), max(stored.outcome, outcomeSuspended)
}

func (t *recordTable) recordCancel(contractIndex int, now trace.Time) {
	stored, stripe := t.lockRecord(contractIndex)
	defer stripe.Unlock()
	stored.cancelledAt = min(stored.cancelledAt, now)
}

// recordAnswer records the answer to a query that was sent at sentAt, and reports whether it is the
// contract's first outcome. Any answer that knows the contract also acknowledges its start. An answer
// that a concurrent start or outcome has overtaken is no conflict.
func (t *recordTable) recordAnswer(contractIndex int, transaction *client.Transaction, sentAt, now trace.Time) (isFirstOutcome bool) {
	received := t.newAnswer(transaction)
	stored, stripe := t.lockRecord(contractIndex)
	defer stripe.Unlock()
	updated := *stored
	updated.answer, updated.isReleasePending, updated.finishedAt = received, transaction.ReleasePending, trace.Never
	if received.outcome != outcomeNotFound {
		updated.startedAt = min(updated.startedAt, now)
	}
	if received.isFinal() {
		updated.finishedAt = now
	}
	switch {
	case received.outcome == outcomeNotFound && stored.startedAt != trace.Never && sentAt <= stored.startedAt:
	case !stored.isFinal():
		*stored = updated
		return received.isFinal()
	case received == stored.answer, !received.isFinal() && sentAt <= stored.finishedAt:
	case !slices.ContainsFunc(stripe.conflicts[contractIndex], func(other record) bool { return other.answer == received }):
		if stripe.conflicts == nil {
			stripe.conflicts = map[int][]record{}
		}
		stripe.conflicts[contractIndex] = append(stripe.conflicts[contractIndex], updated)
	}
	return false
}

func (t *recordTable) newAnswer(transaction *client.Transaction) answer {
	var result answer
	switch transaction.Status {
	case client.StatusCommitted:
		receipt := settlement.Receipt{Payout: invalidPayout}
		if transaction.Result.Decode(&receipt) != nil {
			receipt.Payout = invalidPayout
		}
		result.outcome, result.payout, result.timestamp = outcomeCommitted, receipt.Payout, transaction.Timestamp
	case client.StatusAborted:
		t.namesMutex.Lock()
		defer t.namesMutex.Unlock()
		outcome, _ := t.outcomeNames.Insert(observation.AbortedPrefix + transaction.ErrorCode)
		result.outcome = uint32(outcome)
	case client.StatusOpen:
		result.outcome = outcomeSuspended
	default:
		result.outcome = outcomeNotFound
	}
	return result
}

func (t *recordTable) getOutcomeNames() compact.StringList {
	t.namesMutex.Lock()
	defer t.namesMutex.Unlock()
	return t.outcomeNames.GetSnapshot()
}
