package engine

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A step with a Failure aborts its transaction without a Decision. If it is void here, and the variants of its record
// exceed the search, it was either mispredicted or has aborted the transaction on the other release. A further step
// from that release proves the misprediction. A leader of this release has no such knowledge, so it logs the same
// Failure again, unless the hash of the step is that of a prediction.

// minHashCostBytes is the least that isMispredictedStep counts for one hash, since it copies a hasher.
const minHashCostBytes = 1 << 10

// GetUnverifiedFailures maps the number of each transaction that the other release may have aborted to the Failure that
// the next leader must log.
func (s *State) GetUnverifiedFailures() map[uint64]*enginepb.Failure {
	if s.accounts.lostValues == nil {
		return nil
	}
	return maps.Clone(s.accounts.lostValues.unverifiedFailures)
}

// FindUnverifiedTransactionID returns the ID of the first transaction of GetUnverifiedFailures, or "".
func (s *State) FindUnverifiedTransactionID() string {
	for _, number := range slices.Sorted(maps.Keys(s.GetUnverifiedFailures())) {
		if t := s.FindTransaction(number); t != nil {
			return strings.Clone(t.Id)
		}
	}
	return ""
}

func (l *lostValueTracker) addUnverifiedFailure(number uint64, code, message string) {
	l.unverifiedFailures[number] = &enginepb.Failure{Code: strings.Clone(code), Message: strings.Clone(message)}
}

// checkUnverifiedFailure is called for a transaction with an outcome. Without a further step that is an abort, whose
// code may differ from the acknowledged one. An intact log can have the same entries, so only other evidence of damage
// stops the replica here. A stored history that has the first abort stops it in any case.
func (s *State) checkUnverifiedFailure(number uint64) {
	tracker := s.accounts.lostValues
	if tracker == nil || tracker.unverifiedFailures[number] == nil {
		return
	}
	if s.HasLostMapValues() {
		s.failAssertion("the log may have aborted transaction number %d, but this replica cannot derive the values that it "+
			"has read; restore a backup, and %s", number, LostMapValuesRemedy)
	}
	tracker.unprovenCause = fmt.Sprintf("the abort of transaction number %d", number)
	delete(tracker.unverifiedFailures, number)
}

// updateVerifiedRecords is called before the record of t gets a choice with kind and value. An accepted step has had the
// hash of a suspended transaction's record, so only a later choice can be a misread. The step history has the same
// information, unless that step precedes a snapshot of the previous release.
func (s *State) updateVerifiedRecords(t *Transaction, kind programpb.OperationKind, value []byte) {
	l := s.getLostValueTracker()
	switch {
	case l == nil:
	case (kind == operationLock || kind == operationRead) && l.isSuspectValue(value),
		kind == operationReserve && len(l.suspectCounters) > 0:
		delete(l.verifiedRecords, t.Number)
	case t.IsSuspended() && len(t.Record) >= minLostValueBytes:
		l.verifiedRecords[t.Number] = true
	}
}

// observeStaleStep is called for a void step that ran on prefix, which is a prefix of the record of t.
func (l *lostValueTracker) observeStaleStep(t *Transaction, prefix, encodedStep []byte) {
	if granted, _ := NewStepInspector(l.state.GetShardMap(), l.state.group).InspectStep(prefix, encodedStep); granted != nil {
		l.successorHashes[t.Number] = hashRecord(granted, t.OperationCount+1, t.CancellationCount)
	}
}

// isMispredictedStep reports whether the hash of a void step proves that it was void on the other release too. It is then
// that of the successor of a stale step, or of a prefix of the record of t with a choice that was recorded later.
func (l *lostValueTracker) isMispredictedStep(t *Transaction, step *acceptedStep) bool {
	if hash, exists := l.successorHashes[t.Number]; exists && hash == step.id.RecordHash {
		return true
	}
	var prefixHasher xxh3.Hasher
	_, _ = prefixHasher.Write(t.Record[:step.start]) // Write cannot fail.
	choices, expectedHash, remainingBytes := t.Record[step.start:], step.removeCounts(step.id.RecordHash), maxSingleVariantBytes
	for next := wire.NewReader(choices); next.Next(); {
		laterChoices := choices[next.End:]
		for later := wire.NewReader(laterChoices); remainingBytes > 0 && later.Next(); {
			hasher := prefixHasher
			_, _ = hasher.Write(laterChoices[later.Start:later.End])
			if hasher.Sum64() == expectedHash {
				return true
			}
			remainingBytes -= max(later.End-later.Start, minHashCostBytes)
		}
		_, _ = prefixHasher.Write(choices[next.Start:next.End])
	}
	return false
}
