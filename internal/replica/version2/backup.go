package version2

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

func (s *State) applyBackupCommands(entry *version2pb.Entry) {
	if entry.BackupCut.GetEpoch() > s.root.BackupCut.GetEpoch() {
		s.root.BackupCut = &version2pb.BackupCut{Epoch: entry.BackupCut.Epoch, Slot: entry.BackupCut.Slot}
	}
	restoration, resumption := s.root.Restoration, entry.Resumption
	if resumption != nil && restoration.GetHoldsTimers() {
		restoration.IsPaused, restoration.HoldsTimers = false, resumption.HoldsTimers
		restoration.RepeatsRequests = resumption.RepeatsRequests
		restoration.LastSequence = s.root.Sequence
	}
}

// getExpiryTime returns the time with which Apply compares deadlines, timeouts and TTLs. New ones always count
// from the entry time, so holding the timers can only make them end later.
func (s *State) getExpiryTime() int64 {
	if restoration := s.root.Restoration; restoration.GetHoldsTimers() {
		return restoration.BackupTime
	}
	return s.root.Time
}

// applyFetchClaim answers the request instead of granting the claim if the source cluster of a restore may have
// sent it after the backup.
func (s *State) applyFetchClaim(claim *version2pb.FetchClaim) {
	restoration := s.root.Restoration
	if restoration == nil || restoration.RepeatsRequests ||
		(!restoration.HoldsTimers && claim.Transaction > restoration.LastSequence) {
		s.claimFetch(claim)
		return
	}
	s.handleAnswer(noGroup, claim.Transaction, &programpb.Choice{
		Operation: claim.Operation, Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
		Detail: "the cluster was restored from a backup, and the request may have been sent after that backup",
	})
}
