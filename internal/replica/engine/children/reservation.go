package children

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// DecodeStart converts an encoded start effect. The result shares memory with it.
func DecodeStart(encodedEffect []byte) *enginepb.Start {
	details := &programpb.Effect{}
	tables.DecodeMessage(encodedEffect, details)
	return &enginepb.Start{
		Id: details.Id, Program: details.Program, Input: details.Value, Duration: details.Duration,
		Annotations: annotations.EncodeLabels(details.Attributes), PendingReleases: details.PendingReleases,
	}
}

// PrepareStarts requests a StartCheck for each start effect of p, and reports whether PREPARED has to wait for any.
func (s *State) PrepareStarts(p *holds.Participation) bool {
	isStart := func(e progress.Effect) bool { return e.Kind == progress.EffectStart }
	if !slices.ContainsFunc(p.Effects, isStart) {
		return false
	}
	parent := &enginepb.PreparedParent{FirstSequence: s.Root.Sequence + 1}
	for _, e := range p.Effects {
		if !isStart(e) {
			continue
		}
		parent.StartCount++
		sequence, prepared := s.TakeSequence(), &enginepb.PreparedStart{Parent: p.GetReference(), Effect: e.Encoded}
		s.preparedStarts.Write(tables.EncodeKey(sequence), prepared)
		s.uncheckedSequences.Insert(sequence)
		s.report.StartChecks = append(s.report.StartChecks, sequence)
	}
	s.parents.Write(tables.EncodeKey(p.GetReference()), parent)
	return true
}

// findPreparedStart returns nil once the start's parent is decided.
func (s *State) findPreparedStart(sequence uint64) *enginepb.PreparedStart {
	if prepared := new(enginepb.PreparedStart); s.preparedStarts.ReadCopy(tables.EncodeKey(sequence), prepared) {
		return prepared
	}
	return nil
}

// GetUncheckedStart returns a copy of the start that waits for the StartCheck with the given sequence, or nil.
func (s *State) GetUncheckedStart(sequence uint64) *enginepb.Start {
	prepared := s.findPreparedStart(sequence)
	if prepared == nil || prepared.IsChecked {
		return nil
	}
	return DecodeStart(prepared.Effect)
}

// RecordStartCheck reports whether check refuses the prepare of its parent, or is the last one that the parent needs.
func (s *State) RecordStartCheck(check *enginepb.StartCheck) (transaction core.Reference, isDecided bool) {
	prepared := s.findPreparedStart(check.Sequence)
	if prepared == nil || prepared.IsChecked {
		return 0, false
	}
	if check.Deployment != 0 && s.catalog.GetDeployment(check.Deployment) == nil {
		s.report.StartChecks = append(s.report.StartChecks, check.Sequence)
		return 0, false
	}
	prepared.IsChecked, prepared.Deployment = true, check.Deployment
	s.preparedStarts.Write(tables.EncodeKey(check.Sequence), prepared)
	s.uncheckedSequences.Delete(check.Sequence)
	if check.Deployment != 0 {
		s.reserveID(decodeReservedStart(prepared))
	}
	if check.FailureCode != "" {
		return prepared.Parent, true
	}

	parent, parentKey := &enginepb.PreparedParent{}, tables.EncodeKey(prepared.Parent)
	s.parents.Read(parentKey, parent)
	parent.AcceptedCount++
	if parent.AcceptedCount > parent.StartCount {
		panic(fmt.Sprintf("engine: transaction reference %#x has %d accepted starts of %d",
			prepared.Parent, parent.AcceptedCount, parent.StartCount))
	}
	s.parents.Write(parentKey, parent)
	return prepared.Parent, parent.AcceptedCount == parent.StartCount
}

func decodeReservedStart(prepared *enginepb.PreparedStart) *enginepb.Start {
	start := DecodeStart(prepared.Effect)
	start.Deployment = prepared.Deployment
	return start
}

// EndPreparedStarts schedules or releases the starts of a decided parent. It reports false if PrepareStarts has
// recorded none, as for a parent that prepared under an earlier format version.
func (s *State) EndPreparedStarts(transaction core.Reference, committed bool) bool {
	if s.parents.GetCount() == 0 {
		return false
	}
	parent, parentKey := &enginepb.PreparedParent{}, tables.EncodeKey(transaction)
	exists := s.parents.Read(parentKey, parent)
	if !exists {
		return false
	}
	if committed && parent.AcceptedCount != parent.StartCount {
		panic(fmt.Sprintf("engine: transaction reference %#x commits with %d accepted starts of %d",
			transaction, parent.AcceptedCount, parent.StartCount))
	}
	s.parents.Delete(parentKey)
	for sequence := parent.FirstSequence; sequence < parent.FirstSequence+parent.StartCount; sequence++ {
		start := decodeReservedStart(s.findPreparedStart(sequence))
		s.preparedStarts.Delete(tables.EncodeKey(sequence))
		s.uncheckedSequences.Delete(sequence)
		if !committed {
			s.releaseID(start)
		} else if HasReservation(start) {
			s.ScheduleStart(start)
		}
	}
	return true
}

// HasReservation reports whether a result of GetScheduledStart has reserved its ID and its deployment.
func HasReservation(start *enginepb.Start) bool { return start.Deployment != 0 }

// FindIDReservation returns a copy of the reservation of a transaction ID, or nil.
func (s *State) FindIDReservation(id string) *enginepb.IDReservation {
	if s.reservedIDs.GetCount() == 0 {
		return nil
	}
	if reservation := new(enginepb.IDReservation); s.reservedIDs.ReadCopy([]byte(id), reservation) {
		return reservation
	}
	return nil
}

// ListReservedIDs returns the IDs for which FindIDReservation has a result.
func (s *State) ListReservedIDs() (ids []string) {
	for _, key := range s.reservedIDs.ListKeys() {
		ids = append(ids, string(key))
	}
	return ids
}

// reserveID counts start as an open transaction of its deployment, which therefore cannot be removed.
func (s *State) reserveID(start *enginepb.Start) {
	reservation := s.FindIDReservation(start.Id)
	if reservation == nil {
		reservation = &enginepb.IDReservation{Program: start.Program, Input: start.Input}
	}
	reservation.StartCount++
	s.reservedIDs.Write([]byte(start.Id), reservation)
	s.catalog.GetDeployment(start.Deployment).OpenTransactionCount++
}

// releaseID undoes reserveID. It ignores a start without a reservation.
func (s *State) releaseID(start *enginepb.Start) {
	if !HasReservation(start) {
		return
	}
	reservation, deployment := s.FindIDReservation(start.Id), s.catalog.GetDeployment(start.Deployment)
	if reservation.GetStartCount() == 0 || deployment.GetOpenTransactionCount() == 0 {
		panic(fmt.Sprintf(
			"engine: the ID %q is released with %d reservations, and %d open transactions on deployment %d",
			start.Id, reservation.GetStartCount(), deployment.GetOpenTransactionCount(), start.Deployment))
	}
	deployment.OpenTransactionCount--
	reservation.StartCount--
	if reservation.StartCount == 0 {
		reservation.Reset()
		s.onIDReleased(start.Id)
	}
	s.reservedIDs.Write([]byte(start.Id), reservation)
}

// ListFallbacks returns the fallbacks of the start with the given sequence, and its parent's home group, which stores
// them while the parent is open.
func (s *State) ListFallbacks(sequence uint64) (digests [][]byte, home int) {
	prepared, details := s.findPreparedStart(sequence), &programpb.Effect{}
	tables.DecodeMessage(prepared.GetEffect(), details)
	home, _ = core.SplitReference(prepared.GetParent())
	return details.FallbackDeployments, home
}

// ListStartChecks returns the sequences of the starts that wait for a StartCheck.
func (s *State) ListStartChecks() []uint64 { return slices.Collect(s.uncheckedSequences.Scan) }
