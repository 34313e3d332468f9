package engine

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A parent commits only if each transaction that it starts will start, or exists with the same program and input.
// Only the leader can tell, from the history and from user code. So the child's home withholds PREPARED until the
// log has a StartCheck for each start. An accepted start reserves its ID and its deployment until the parent aborts
// or the child is open.

// The first byte of a key of State.startReservations. The values are part of the snapshot format.
const (
	// The parent's reference follows, and the value is a PreparedParent.
	preparedParentPrefix = 'p'
	// The sequence follows, and the value is a PreparedStart.
	preparedStartPrefix = 's'
	// The transaction ID follows, and the value is an IDReservation.
	reservedIDPrefix = 'i'
)

func newPreparedKey(prefix byte, number uint64) []byte {
	return binary.AppendUvarint([]byte{prefix}, number)
}

func newReservedIDKey(id string) []byte { return append([]byte{reservedIDPrefix}, id...) }

// decodeStart converts an encoded start effect. The result shares memory with it.
func decodeStart(encodedEffect []byte) *enginepb.Start {
	details := &programpb.Effect{}
	decodeMessage(encodedEffect, details)
	return &enginepb.Start{Id: details.Id, Program: details.Program, Input: details.Value, Duration: details.Duration}
}

// prepareStarts requests a StartCheck for each start effect of p, and reports whether PREPARED has to wait for any.
func (s *State) prepareStarts(p *participation) bool {
	isStart := func(e effect) bool { return e.kind == effectStart }
	if !slices.ContainsFunc(p.effects, isStart) {
		return false
	}
	parent := &enginepb.PreparedParent{FirstSequence: s.root.Sequence + 1}
	for _, e := range p.effects {
		if !isStart(e) {
			continue
		}
		parent.StartCount++
		sequence, prepared := s.takeSequence(), &enginepb.PreparedStart{Parent: p.getReference(), Effect: e.encoded}
		s.storeRecord(&s.startReservations, newPreparedKey(preparedStartPrefix, sequence), prepared)
		s.leaderWork.Insert(memory.Item{Key: workStartCheck, Rank: sequence})
		s.result.StartChecks = append(s.result.StartChecks, sequence)
	}
	s.storeRecord(&s.startReservations, newPreparedKey(preparedParentPrefix, p.getReference()), parent)
	return true
}

// findPreparedStart returns nil once the start's parent is decided.
func (s *State) findPreparedStart(sequence uint64) *enginepb.PreparedStart {
	prepared := &enginepb.PreparedStart{}
	exists := loadRecord(&s.startReservations, newPreparedKey(preparedStartPrefix, sequence), prepared)
	if !exists {
		return nil
	}
	prepared.Effect = slices.Clone(prepared.Effect)
	return prepared
}

// GetUncheckedStart returns a copy of the start that waits for the StartCheck with the given sequence, or nil.
func (s *State) GetUncheckedStart(sequence uint64) *enginepb.Start {
	prepared := s.findPreparedStart(sequence)
	if prepared == nil || prepared.IsChecked {
		return nil
	}
	return decodeStart(prepared.Effect)
}

func (s *State) applyStartCheck(check *enginepb.StartCheck) {
	prepared := s.findPreparedStart(check.Sequence)
	if prepared == nil || prepared.IsChecked {
		return
	}
	if check.Deployment != 0 && s.GetDeployment(check.Deployment) == nil {
		s.result.StartChecks = append(s.result.StartChecks, check.Sequence)
		return
	}
	prepared.IsChecked, prepared.Deployment = true, check.Deployment
	s.storeRecord(&s.startReservations, newPreparedKey(preparedStartPrefix, check.Sequence), prepared)
	s.leaderWork.Delete(memory.Item{Key: workStartCheck, Rank: check.Sequence})
	if check.Deployment != 0 {
		s.reserveID(decodeReservedStart(prepared))
	}
	if check.FailureCode != "" {
		// The home's ABORT releases the parent's other starts.
		s.refusePrepare(prepared.Parent, &enginepb.Failure{Code: check.FailureCode, Message: check.FailureMessage})
		return
	}

	parent, parentKey := &enginepb.PreparedParent{}, newPreparedKey(preparedParentPrefix, prepared.Parent)
	loadRecord(&s.startReservations, parentKey, parent)
	parent.AcceptedCount++
	if parent.AcceptedCount > parent.StartCount {
		panic(fmt.Sprintf("engine: transaction reference %#x has %d accepted starts of %d",
			prepared.Parent, parent.AcceptedCount, parent.StartCount))
	}
	s.storeRecord(&s.startReservations, parentKey, parent)
	if parent.AcceptedCount == parent.StartCount {
		s.confirmPrepare(s.findParticipation(prepared.Parent))
	}
}

func decodeReservedStart(prepared *enginepb.PreparedStart) *enginepb.Start {
	start := decodeStart(prepared.Effect)
	start.Deployment = prepared.Deployment
	return start
}

// endPreparedStarts schedules or releases the starts of a decided parent. It reports false if prepareStarts has
// recorded none, as for a parent that prepared under an earlier format version.
func (s *State) endPreparedStarts(transaction reference, committed bool) bool {
	if s.startReservations.GetCount() == 0 {
		return false
	}
	parent, parentKey := &enginepb.PreparedParent{}, newPreparedKey(preparedParentPrefix, transaction)
	exists := loadRecord(&s.startReservations, parentKey, parent)
	if !exists {
		return false
	}
	if committed && parent.AcceptedCount != parent.StartCount {
		panic(fmt.Sprintf("engine: transaction reference %#x commits with %d accepted starts of %d",
			transaction, parent.AcceptedCount, parent.StartCount))
	}
	s.startReservations.Delete(parentKey)
	for sequence := parent.FirstSequence; sequence < parent.FirstSequence+parent.StartCount; sequence++ {
		start := decodeReservedStart(s.findPreparedStart(sequence))
		s.startReservations.Delete(newPreparedKey(preparedStartPrefix, sequence))
		s.leaderWork.Delete(memory.Item{Key: workStartCheck, Rank: sequence})
		if !committed {
			s.releaseID(start)
		} else if HasReservation(start) {
			s.scheduleStart(start)
		}
	}
	return true
}

// HasReservation reports whether a result of GetScheduledStart has reserved its ID and its deployment.
func HasReservation(start *enginepb.Start) bool { return start.Deployment != 0 }

// FindIDReservation returns a copy of the reservation of a transaction ID, or nil.
func (s *State) FindIDReservation(id string) *enginepb.IDReservation {
	if s.startReservations.GetCount() == 0 {
		return nil
	}
	encoded, exists := s.startReservations.Get(newReservedIDKey(id))
	if !exists {
		return nil
	}
	reservation := &enginepb.IDReservation{}
	decodeMessage(slices.Clone(encoded), reservation)
	return reservation
}

// reserveID counts start as an open transaction of its deployment, which therefore cannot be removed.
func (s *State) reserveID(start *enginepb.Start) {
	reservation := s.FindIDReservation(start.Id)
	if reservation == nil {
		reservation = &enginepb.IDReservation{Program: start.Program, Input: start.Input}
	}
	reservation.StartCount++
	s.storeRecord(&s.startReservations, newReservedIDKey(start.Id), reservation)
	s.GetDeployment(start.Deployment).OpenTransactionCount++
}

// releaseID undoes reserveID. It ignores a start without a reservation.
func (s *State) releaseID(start *enginepb.Start) {
	if !HasReservation(start) {
		return
	}
	reservation, deployment := s.FindIDReservation(start.Id), s.GetDeployment(start.Deployment)
	if reservation.GetStartCount() == 0 || deployment.GetOpenTransactionCount() == 0 {
		panic(fmt.Sprintf(
			"engine: the ID %q is released with %d reservations, and %d open transactions on deployment %d",
			start.Id, reservation.GetStartCount(), deployment.GetOpenTransactionCount(), start.Deployment))
	}
	deployment.OpenTransactionCount--
	reservation.StartCount--
	if reservation.StartCount == 0 {
		reservation.Reset()
	}
	s.storeRecord(&s.startReservations, newReservedIDKey(start.Id), reservation)
}

// countReservedStarts returns, by deployment, the part of OpenTransactionCount that reserveID has added.
func (s *State) countReservedStarts() map[uint32]uint64 {
	counts := map[uint32]uint64{}
	if s.startReservations.GetCount() == 0 {
		return counts
	}
	for part := range memory.PartCount {
		s.startReservations.ScanPart(part, func(key, value []byte) {
			if key[0] == preparedStartPrefix {
				prepared := &enginepb.PreparedStart{}
				decodeMessage(value, prepared)
				counts[prepared.Deployment]++
			}
		})
	}
	for _, sequence := range s.listWork(workScheduledStart) {
		counts[s.GetScheduledStart(sequence).Deployment]++
	}
	delete(counts, 0)
	return counts
}
