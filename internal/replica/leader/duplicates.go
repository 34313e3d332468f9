package leader

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/history"
)

// original describes the applied write that has taken an ID. It is not modified.
type original struct {
	// start is empty if isExpired is set.
	start     deduplication.Original
	isExpired bool
	// contentDigest belongs to a message.
	contentDigest uint64
}

// newOriginal describes a start or a message that was applied.
func (w *write) newOriginal() *original {
	start := deduplication.Original{Program: w.start.GetProgram(), Input: w.start.GetInput()}
	return &original{start: start, contentDigest: w.contentDigest}
}

// findOpenOriginal returns nil unless a transaction with the given id is open.
func (a *admission) findOpenOriginal(id string) *original {
	number, isOpen := a.State.FindTransactionNumber(id)
	if !isOpen {
		return nil
	}
	t := a.State.FindTransaction(number)
	if t == nil || t.Id != id {
		panic(fmt.Sprintf("leader: the open ID %q has the number %d, whose transaction is %v", id, number, t))
	}
	return &original{start: deduplication.Original{Program: strings.Clone(t.Program), Input: slices.Clone(t.Input)}}
}

// compareWithOriginal decides whether w repeats the write that has taken its ID, and completes one check of w.
func (a *admission) compareWithOriginal(w *write, known *original) {
	w.isDuplicate, w.original = true, known
	switch {
	case w.message != nil:
		w.conflict = deduplication.CompareMessage(w.message.Content.Id, w.contentDigest, known.contentDigest)
	case !known.isExpired:
		a.compareStart(w, known.start)
	case w.checkSequence != 0:
		w.conflict = deduplication.NewExpiredError(w.start.Id)
	}
	a.completeCheck(w)
}

// compareStart adds a check that sets w.conflict if the starts differ. It runs off the loop, because a small
// request can name many transactions with large inputs.
func (a *admission) compareStart(w *write, known deduplication.Original) {
	if w.start.Program == known.Program && bytes.Equal(w.start.Input, known.Input) {
		return
	}
	w.checkCount++
	a.Loop.Submit(platform.QueueQuery, func() func() {
		conflict := deduplication.CompareStart(w.start, known)
		return func() {
			if conflict != nil {
				w.conflict = conflict
			}
			if !a.closed {
				a.completeCheck(w)
			}
		}
	})
}

// flushWrites looks up the IDs of the writes that were admitted since the last call.
func (a *admission) flushWrites() {
	transactions, messages := a.transactionLookups, a.messageLookups
	if len(transactions)+len(messages) == 0 {
		return
	}
	a.transactionLookups, a.messageLookups = nil, nil
	ids, digests := listTransactionIDs(transactions), make([]messageDigest, len(messages))
	for i, w := range messages {
		digests[i] = w.digest
	}
	for _, w := range transactions {
		if w.start == nil {
			a.checkCancelledID(w)
		}
	}
	now := min(a.State.GetTime(), a.State.GetDeduplicationTimeLimit())
	a.History.Lookup(ids, digests, now, func(exists []bool, receipts []history.Receipt, err error) {
		switch {
		case a.closed:
		case err != nil:
			a.failLookups(slices.Concat(transactions, messages), err)
		default:
			a.completeTransactionLookups(transactions, exists)
			a.completeMessageLookups(messages, receipts)
		}
	})
}

func listTransactionIDs(writes []*write) []string {
	ids := make([]string, len(writes))
	for i, w := range writes {
		ids[i] = w.getTransactionID()
	}
	return ids
}

func (a *admission) failLookups(writes []*write, err error) {
	refusal := request.NewError(request.Unavailable,
		"group %d cannot read its history: %v", a.Self.Group, err)
	for _, w := range writes {
		w.refusal = refusal
		a.completeCheck(w)
	}
}

func (a *admission) completeMessageLookups(writes []*write, receipts []history.Receipt) {
	for i, w := range writes {
		if receipts[i].Exists {
			a.compareWithOriginal(w, &original{contentDigest: receipts[i].ContentDigest})
		} else {
			a.completeCheck(w)
		}
	}
}

// completeTransactionLookups reads the outcomes of the finished IDs in a second query, which new IDs do not wait for.
func (a *admission) completeTransactionLookups(writes []*write, exists []bool) {
	var finished []*write
	for i, w := range writes {
		if exists[i] {
			finished = append(finished, w)
		} else {
			a.completeCheck(w)
		}
	}
	if len(finished) == 0 {
		return
	}
	includeAudit := slices.ContainsFunc(finished, func(w *write) bool { return w.start != nil })
	a.History.FindOutcomes(listTransactionIDs(finished), includeAudit, func(entries []history.Entry, err error) {
		switch {
		case a.closed:
		case err != nil:
			a.failLookups(finished, err)
		default:
			for i, w := range finished {
				a.compareWithOutcome(w, entries[i])
			}
		}
	})
}

// compareWithOutcome completes the look-up of a start or a cancellation whose transaction has finished.
func (a *admission) compareWithOutcome(w *write, entry history.Entry) {
	if entry.Outcome == nil {
		panic(fmt.Sprintf("leader: the history has the ID %q, but no outcome for it", w.getTransactionID()))
	}
	if w.start != nil {
		start := deduplication.Original{Program: entry.Audit.GetProgram(), Input: entry.Audit.GetInput()}
		a.compareWithOriginal(w, &original{start: start, isExpired: entry.Audit == nil})
		return
	}
	w.isDuplicate = entry.Outcome.ErrorCode != ""
	if !w.isDuplicate {
		w.rejection = request.NewError(request.FailedPrecondition,
			"transaction %q has already committed", w.cancelledID)
	}
	a.completeCheck(w)
}
