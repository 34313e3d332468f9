package engine

import (
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A record can exceed limits.MaxRecordBytes with the committed values, but not with the misread ones. The replay then
// aborts a transaction that the other release continued, before any step shows the misread.

// observeAbort is called before t aborts with code.
func (s *State) observeAbort(t *Transaction, code string) {
	if code != abortcode.LimitExceeded || t.Phase != phaseRunning || len(t.Pending) == 0 || !s.mayHaveLostMapValues() {
		return
	}
	history := s.accounts.lostValues.findOrCreateHistory(t.Number)
	history.abortedOperationCount = max(t.OperationCount, t.Pending[len(t.Pending)-1].Id+1)
}

// checkAbortedTransactions stops the replica if entry proves that a transaction has continued after such an abort.
func (s *State) checkAbortedTransactions(entry *enginepb.Entry) {
	if !s.mayHaveLostMapValues() {
		return
	}
	checkCommand := func(number uint64, isDecided bool, operationID uint32) {
		history := s.findStepHistory(number)
		if history != nil && history.abortedOperationCount != 0 && (isDecided || operationID >= history.abortedOperationCount) {
			s.failAssertion("the log continues transaction number %d, whose record exceeds its limit, so this replica "+
				"cannot derive the values that it has read; restore a backup, and %s", number, LostMapValuesRemedy)
		}
	}
	for _, decision := range entry.Decisions {
		checkCommand(decision.Transaction, decision.FetchOperation == nil, decision.GetFetchOperation())
	}
	for _, claim := range entry.FetchClaims {
		checkCommand(claim.Transaction, false, claim.Operation)
	}
	for _, update := range entry.FetchUpdates {
		checkCommand(update.Transaction, false, update.Operation)
	}
	for _, reply := range entry.FetchReplies {
		checkCommand(reply.Transaction, false, reply.Choice.GetOperation())
	}
}
