package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A client sees an abort once the archive has its home's log, which can be ahead of the cut. An exact restore of the latest cut repeats
// each such abort. It does so once the timers run, so that the clients' repeated writes can first take the transaction through the stages
// that the source has committed, and to the same follow-up. Until then the transaction neither sends a request nor commits a further stage.

// ScheduleSourceAbort is scheduleSourceAbort for the transaction id, if that is open. It decodes no row.
func (s *State) ScheduleSourceAbort(id string) {
	if number, isOpen := s.FindTransactionNumber(id); isOpen {
		s.insertSourceAbortTimer(id, number)
	}
}

// scheduleSourceAbort is called when t opens, and when it reaches a request or a commit.
func (s *State) scheduleSourceAbort(t *Transaction) {
	if s.Root.Restoration != nil {
		s.insertSourceAbortTimer(t.Id, t.Number)
	}
}

func (s *State) insertSourceAbortTimer(id string, number uint64) {
	if abort, _ := s.restoration.FindSourceAbort(id); abort.ErrorCode != "" {
		s.timers.Insert(timers.New(s.GetTimerTime()+1, timers.SourceAbort, 0, number))
	}
}

func (s *State) repeatsSourceAbort(t *Transaction) bool {
	abort, _ := s.restoration.FindSourceAbort(t.Id)
	return abort.ErrorCode != ""
}

// RepeatSourceAbort is called when a timers.SourceAbort has fired. A request that may have been processed leaves the abort to an operator,
// who can first book its reply.
func (s *State) RepeatSourceAbort(number uint64) {
	t := s.expireOrModifyTransaction(number)
	if t == nil || t.HasUnresolvedRequest() {
		return
	}
	abort, _ := s.restoration.FindSourceAbort(t.Id)
	if abort.ErrorCode != "" && (t.GetCommittedStageCount() >= abort.StageCount || slices.ContainsFunc(t.Pending, isDeferred)) {
		s.abortTransaction(t, abort.ErrorCode, "the source cluster of a restore had aborted the transaction after the cut")
	}
}
