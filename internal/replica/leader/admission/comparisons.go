package admission

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// This file compares a write with the original that has taken its ID. That can decode both, so it runs off the loop.
//
// The time and the memory of a comparison are proportional to the write. An original that is far larger is represented by
// its digest, and loaded only if that leaves the result open. Requests take turns, and an abandoned one loses its turns.

const (
	// maxComparisonJobBytes is the size of the values at which a job takes no further comparison.
	maxComparisonJobBytes   = 32 << 10
	comparisonOverheadBytes = 128
	// maxLoadedOriginals bounds the writes with loadsOriginal.
	maxLoadedOriginals = 16
)

// comparison is one check of a write.
type comparison struct {
	write     *write
	byteCount int
	// compare runs in a job, and sets conflict. If isConclusive is not set, nil means that it needs the original's input.
	compare      func() *request.Error
	conflict     *request.Error
	isConclusive bool
}

// comparisonQueue holds the comparisons of one request, or those of all programs.
type comparisonQueue = fifo.Queue[comparison]

type comparisons struct {
	ofPrograms comparisonQueue
	// turns lists the queues that are not empty.
	turns     fifo.Queue[*comparisonQueue]
	isRunning bool
	// awaitingOriginal waits until loadedCount is below maxLoadedOriginals.
	awaitingOriginal fifo.Queue[*write]
	loadedCount      int
}

// compareMessage sets w.conflict if the messages differ, possibly in a check that it adds.
func (a *Controller) compareMessage(w *write, originalDigest uint64) {
	if w.contentDigest == originalDigest {
		return
	}
	a.addComparison(comparison{write: w, byteCount: w.byteCount, isConclusive: true, compare: func() *request.Error {
		return deduplication.CompareMessage(w.message, w.contentDigest, originalDigest)
	}})
}

// compareStart is compareMessage for a start.
func (a *Controller) compareStart(w *write, original *originalWrite) {
	known := original.start
	switch {
	case known.Digest == 0 && original.omittedBytes == 0 && w.start.Program == known.Program && bytes.Equal(w.start.Input, known.Input):
	case original.omittedBytes == 0 && len(known.Input) <= w.getMaxOriginalBytes():
		a.addComparison(comparison{write: w, byteCount: w.byteCount + len(known.Input), isConclusive: true, compare: func() *request.Error {
			return deduplication.CompareStart(w.start, known)
		}})
	default:
		digest := original.inputDigest
		if max(original.omittedBytes, len(known.Input)) <= w.getMaxOriginalBytes() {
			digest = 0 // The look-up of an earlier write has omitted the input.
		}
		a.addComparison(comparison{write: w, byteCount: w.byteCount, compare: func() *request.Error {
			return deduplication.ScreenStart(w.start, known.Program, digest)
		}})
	}
}

func (a *Controller) addComparison(added comparison) {
	w, queue := added.write, &a.comparisons.ofPrograms
	w.checkCount++
	if w.request != nil {
		// The write will not enter the log, so others need not wait for its turn.
		queue = &w.request.comparisons
		a.releaseSlot(w)
		a.Steps.DiscardRun(w.prediction)
		w.prediction = nil
	}
	if queue.Len() == 0 {
		a.comparisons.turns.Push(queue)
	}
	queue.Push(added)
}

// startComparisons starts a job for the queue that has the turn, unless one is running.
func (a *Controller) startComparisons() {
	c := &a.comparisons
	if c.isRunning || c.turns.Len() == 0 {
		return
	}
	queue := c.turns.Pop()
	isAbandoned := queue.Peek().write.isAbandoned()
	var batch []comparison
	for byteCount := 0; queue.Len() > 0 && (byteCount < maxComparisonJobBytes || isAbandoned); {
		byteCount += queue.Peek().byteCount + comparisonOverheadBytes
		batch = append(batch, queue.Pop())
	}
	if queue.Len() > 0 {
		c.turns.Push(queue)
	}
	c.isRunning = true
	a.Loop.Submit(platform.QueueDigest, func() func() {
		for i := 0; i < len(batch) && !isAbandoned; i++ {
			batch[i].conflict = batch[i].compare()
		}
		return func() {
			c.isRunning = false
			for i := 0; i < len(batch) && !a.Term.HasEnded(); i++ {
				a.finishComparison(batch[i], isAbandoned)
			}
		}
	})
}

func (a *Controller) finishComparison(finished comparison, isSkipped bool) {
	switch w := finished.write; {
	case isSkipped:
		a.refuseAbandonedDuplicate(w)
	case finished.conflict != nil:
		w.conflict = finished.conflict
		a.completeCheck(w)
	case finished.isConclusive, w.needsOriginal:
		a.completeCheck(w)
	default:
		w.needsOriginal = true
		a.comparisons.awaitingOriginal.Push(w)
	}
}

// loadOriginals repeats the look-ups of writes that need the whole original. Each continues the check of its comparison.
func (a *Controller) loadOriginals() {
	c := &a.comparisons
	for c.awaitingOriginal.Len() > 0 && c.loadedCount < maxLoadedOriginals {
		w := c.awaitingOriginal.Pop()
		if w.isAbandoned() {
			a.refuseAbandonedDuplicate(w)
			continue
		}
		w.loadsOriginal = true
		c.loadedCount++
		a.transactionLookups = append(a.transactionLookups, w)
	}
}

// refuseAbandonedDuplicate completes one check of w, and leaves open whether it conflicts.
func (a *Controller) refuseAbandonedDuplicate(w *write) {
	w.isDuplicate, w.hasEndedRecipient = false, false
	w.refusal = request.NewError(request.Unavailable, "the caller has abandoned the request")
	a.completeCheck(w)
}
