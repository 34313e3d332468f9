package admission

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/validator"
)

// This file has stage 3 of admission.go. A look-up has two answers: one from the state, which lets the tasks of the
// messages start, and a later one from the history, which completes the write's check.

// maxLookupRowBytes is the size of the transactions after which a look-up leaves the remaining IDs to the next one.
const maxLookupRowBytes = 4 << 20

// lookupBatch holds the writes of one look-up.
type lookupBatch struct {
	transactions, messages []*write
	// usages is parallel to transactions, and set by the answer from the state.
	usages []idUsage
	// absentRecipients is as in stateAnswer.
	absentRecipients []recipientLookup
}

// recipientLookup names the recipient of the message at messageIndex of a batch.
type recipientLookup struct {
	messageIndex int
	id           string
}

// lookupQuery is what the state stage reads of a lookupBatch. Each list is parallel to one of the batch's.
type lookupQuery struct {
	ids                []string
	maxOriginalBytes   []int
	messages           []*enginepb.Message
	digests            []messageDigest
	recipients         []recipientLookup
	needsMessageUsages bool
	backlogAllowance   int
}

// stateAnswer has the lists of a lookupQuery. usages may cover only the first IDs. messageUsages is nil unless the query needs it.
type stateAnswer struct {
	usages        []idUsage
	receivers     []stateview.Receiver
	messageUsages []messageUsage
	// endingRecipients are open but receive no more. absentRecipients are not open, and follow ids in the history's answer.
	endingRecipients, absentRecipients []recipientLookup
}

// idUsage is the open transaction that has an ID, or else its reservation. Both may be nil.
type idUsage struct{ original, reservation *originalWrite }

// FlushLookups looks up the IDs of the writes that were admitted since the last call, in one query. It also starts
// the next comparisons.
func (a *Controller) FlushLookups() {
	a.loadChildStarts()
	a.loadOriginals()
	a.startComparisons()
	if len(a.transactionLookups)+len(a.messageLookups) == 0 {
		return
	}
	batch := &lookupBatch{transactions: a.transactionLookups, messages: a.messageLookups}
	a.transactionLookups = make([]*write, 0, len(batch.transactions))
	a.messageLookups = make([]*write, 0, len(batch.messages))
	query, link, store := batch.newQuery(a.PredictBacklogAllowance()), a.Link, a.History
	link.PostToState(func(copier *stateview.Copier) {
		// The history and the state are read in one event, so no transaction moves from one to the other in between.
		state := copier.GetState()
		now := min(state.GetTime(), state.GetReceiptTimeLimit())
		answer := query.readState(copier)
		link.PostToScheduling(func() { a.handleStateAnswer(batch, answer) })
		query.ids = query.ids[:len(answer.usages)]
		for _, recipient := range answer.absentRecipients {
			query.ids = append(query.ids, recipient.id)
		}
		store.Lookup(query.ids, query.digests, now, func(exists []bool, receipts []history.Receipt, err error) {
			link.PostToScheduling(func() { a.handleHistoryAnswer(batch, exists, receipts, err) })
		})
	})
}

func (b *lookupBatch) newQuery(backlogAllowance int) *lookupQuery {
	query := &lookupQuery{
		ids: listTransactionIDs(b.transactions), backlogAllowance: backlogAllowance,
		messages: make([]*enginepb.Message, len(b.messages)), digests: make([]messageDigest, len(b.messages)),
	}
	query.maxOriginalBytes = make([]int, len(b.transactions))
	for i, w := range b.transactions {
		query.maxOriginalBytes[i] = w.getMaxOriginalBytes()
	}
	for i, w := range b.messages {
		query.messages[i], query.digests[i] = w.message, w.digest
		if w.source.Recipient != "" {
			query.recipients = append(query.recipients, recipientLookup{i, w.source.Recipient})
		}
		query.needsMessageUsages = query.needsMessageUsages || w.needsMessageUsage()
	}
	return query
}

func listTransactionIDs(writes []*write) []string {
	ids := make([]string, len(writes))
	for i, w := range writes {
		ids[i] = w.getTransactionID()
	}
	return ids
}

// readState runs on the state stage.
func (q *lookupQuery) readState(copier *stateview.Copier) *stateAnswer {
	state := copier.GetState()
	answer := &stateAnswer{
		usages: make([]idUsage, 0, len(q.ids)), receivers: copier.PredictReceivers(q.messages, q.backlogAllowance),
	}
	for i, rowBytes := 0, 0; i < len(q.ids) && rowBytes < maxLookupRowBytes; i++ {
		if i%engine.PrefetchBatchSize == 0 {
			state.PrefetchIDs(q.ids[i:min(len(q.ids), i+engine.PrefetchBatchSize)])
		}
		usage, byteCount := findIDUsage(copier, q.ids[i], q.maxOriginalBytes[i])
		answer.usages, rowBytes = append(answer.usages, usage), rowBytes+byteCount
	}
	for _, recipient := range q.recipients {
		if number, isOpen := state.FindTransactionNumber(recipient.id); !isOpen {
			answer.absentRecipients = append(answer.absentRecipients, recipient)
		} else if t := state.FindTransaction(number); !t.MayReceive() && !t.AwaitsArchive() { // A refusal would show the abort.
			answer.endingRecipients = append(answer.endingRecipients, recipient)
		}
	}
	for i := 0; i < len(q.messages) && q.needsMessageUsages; i++ {
		answer.messageUsages = append(answer.messageUsages, readMessageUsage(state, q.messages[i].Content))
	}
	return answer
}

func findIDUsage(copier *stateview.Copier, id string, maxInputBytes int) (usage idUsage, rowBytes int) {
	state := copier.GetState()
	number, isOpen := state.FindTransactionNumber(id)
	if !isOpen {
		reservation := state.FindIDReservation(id)
		if reservation != nil {
			usage.reservation = copyOriginalStart(reservation.Program, reservation.Input, 0, maxInputBytes)
		}
		return usage, len(reservation.GetInput())
	}
	digest := state.FindTransaction(number).StartDigest
	t, _ := copier.GetReader().FindTransaction(number)
	if t.ID != id {
		panic(fmt.Sprintf("leader: the open ID %q has the number %d, which belongs to the ID %q", id, number, t.ID))
	}
	if digest != 0 && state.HasContinued(number) {
		usage.original = &originalWrite{start: deduplication.Original{Digest: digest}}
	} else {
		usage.original = copyOriginalStart(t.Program, t.Input, digest, maxInputBytes)
	}
	usage.original.rowBytes = t.GetByteCount()
	return usage, t.GetByteCount()
}

func (a *Controller) handleStateAnswer(batch *lookupBatch, answer *stateAnswer) {
	batch.usages, batch.absentRecipients = answer.usages, answer.absentRecipients
	a.transactionLookups = append(a.transactionLookups, batch.transactions[len(answer.usages):]...)
	batch.transactions = batch.transactions[:len(answer.usages)]
	for _, recipient := range answer.endingRecipients {
		batch.messages[recipient.messageIndex].hasEndedRecipient = true
	}
	receivers := answer.receivers
	for i, w := range batch.messages {
		w.queue.lookupCount--
		if w.needsMessageUsage() {
			w.refusal = w.checkMessageLimits(&answer.messageUsages[i])
		}
		if w.refusal != nil && w.refusal == w.sizeRefusal {
			for len(receivers) > 0 && receivers[0].MessageIndex == i {
				receivers = receivers[1:]
			}
			continue
		}
		newest, rejection := validator.FindNewest(a.State, w.source.Kind == request.Publication, w.source.Name)
		if rejection != nil {
			w.rejection = rejection
		} else {
			a.validateMessage(w, newest)
		}
		for ; len(receivers) > 0 && receivers[0].MessageIndex == i; receivers = receivers[1:] {
			w.receiverBytes += receivers[0].RowBytes
			if rejection == nil {
				a.predictReceiver(w, newest, &receivers[0].Transaction)
			}
		}
	}
}

func (w *write) needsMessageUsage() bool {
	return w.sizeRefusal != nil || w.overload.needsMessageUsage()
}

func (w *write) checkMessageLimits(usage *messageUsage) *request.Error {
	usage.isLarge = getContentBytes(w.source) > maxSmallBytes
	if err := w.overload.checkMessage(*usage); err != nil || w.sizeRefusal == nil || w.overload.meter.admitsMessage(usage, w.byteCount) {
		return err
	}
	return w.sizeRefusal
}

func (a *Controller) handleHistoryAnswer(batch *lookupBatch, exists []bool, receipts []history.Receipt, err error) {
	if err != nil {
		a.failLookups(slices.Concat(batch.transactions, batch.messages), err)
		return
	}
	a.completeTransactionLookups(batch, exists)
	for i, recipient := range batch.absentRecipients {
		batch.messages[recipient.messageIndex].hasEndedRecipient = exists[len(batch.transactions)+i]
	}
	for i, w := range batch.messages {
		if receipts[i].Exists {
			a.handleDuplicateMessage(w, &originalWrite{contentDigest: receipts[i].ContentDigest})
		} else {
			a.completeCheck(w)
		}
	}
}

func (a *Controller) completeTransactionLookups(batch *lookupBatch, exists []bool) {
	var finished []*write
	for i, w := range batch.transactions {
		usage := batch.usages[i]
		if w.start == nil {
			w.checkCancelledID(usage)
		} else {
			a.checkReservation(w, usage.reservation)
		}
		switch {
		case w.start != nil && usage.original != nil:
			w.needsAudit = true
			a.handleDuplicateStart(w, usage.original)
		case exists[i]:
			finished = append(finished, w)
		default:
			a.completeCheck(w)
		}
	}
	if len(finished) > 0 {
		a.lookUpOutcomes(finished)
	}
}

// lookUpOutcomes reads the outcomes of finished IDs in a second query, which new IDs do not wait for.
func (a *Controller) lookUpOutcomes(finished []*write) {
	a.lookUpOutcomeChunks(finished, len(finished))
}

// lookUpOutcomeChunks reads chunkSize outcomes at a time, and fewer if they are too large for one query.
func (a *Controller) lookUpOutcomeChunks(remaining []*write, chunkSize int) {
	finished := remaining[:min(chunkSize, len(remaining))]
	handleAnswer := func(entries []history.Entry, err error) {
		if errors.Is(err, history.ErrTooLarge) {
			a.lookUpOutcomeChunks(remaining, len(finished)/2)
			return
		}
		if err != nil {
			a.failLookups(remaining, err)
			return
		}
		for i, w := range finished {
			a.compareWithOutcome(w, entries[i])
		}
		if len(finished) < len(remaining) {
			a.lookUpOutcomeChunks(remaining[len(finished):], chunkSize)
		}
	}
	ids, link, store := listTransactionIDs(finished), a.Link, a.History
	includeAudit := slices.ContainsFunc(finished, func(w *write) bool { return w.start != nil })
	link.PostToState(func(*stateview.Copier) {
		store.FindOutcomes(ids, includeAudit, func(entries []history.Entry, err error) {
			link.PostToScheduling(func() { handleAnswer(entries, err) })
		})
	})
}

// compareWithOutcome completes the look-up of a start or a cancellation whose transaction has finished.
func (a *Controller) compareWithOutcome(w *write, entry history.Entry) {
	switch {
	case entry.Outcome == nil:
		panic(fmt.Sprintf("leader: the history has the ID %q, but no outcome for it", w.getTransactionID()))
	case w.start == nil:
		a.handleLateCancellation(w, entry.Outcome.ErrorCode)
	case entry.Audit == nil || entry.Outcome.StartDigest != 0 && engine.FindStageStart(entry.Audit.Record) != nil:
		a.handleDuplicateStart(w, &originalWrite{start: deduplication.Original{Digest: entry.Outcome.StartDigest}, isExpired: entry.Audit == nil})
	default:
		a.handleDuplicateStart(w, copyOriginalStart(entry.Audit.Program, entry.Audit.Input, entry.Outcome.StartDigest, w.getMaxOriginalBytes()))
	}
}

func (a *Controller) failLookups(writes []*write, err error) {
	refusal := request.NewError(request.Unavailable,
		"group %d cannot read its history: %v", a.Self.Group, err)
	for _, w := range writes {
		// A repeated look-up has left open whether the duplicate conflicts.
		w.refusal, w.isDuplicate, w.hasEndedRecipient = refusal, false, false
		a.completeCheck(w)
	}
}
