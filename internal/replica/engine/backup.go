package engine

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// minInheritancePeriod allows for a restored cluster that is slower than its source.
const minInheritancePeriod = time.Hour

// GetBackupCut returns the group's latest cut, or nil. The caller must not modify it.
func (s *State) GetBackupCut() *enginepb.BackupCut { return s.root.BackupCut }

// BeginsBackupEpoch reports whether the present state is the group's part of a backup, given that entry is next.
func (s *State) BeginsBackupEpoch(entry *enginepb.Entry) bool {
	return entry.BackupCut.GetEpoch() > s.root.BackupCut.GetEpoch()
}

func (s *State) applyBackupCommands(entry *enginepb.Entry) {
	if s.BeginsBackupEpoch(entry) {
		s.root.BackupCut = &enginepb.BackupCut{Epoch: entry.BackupCut.Epoch, Slot: entry.BackupCut.Slot}
	}
	if entry.Resumption != nil && s.root.Restoration.GetChecksKeys() {
		s.applyKeyDecisions(entry.Resumption, max(s.root.Time, entry.Time))
	}
	if restoration, resumption := s.root.Restoration, entry.Resumption; resumption != nil &&
		restoration.GetHoldsTimers() {
		restoration.IsPaused, restoration.HoldsTimers, restoration.RepeatsRequests = false, resumption.HoldsTimers,
			resumption.RepeatsRequests
		restoration.LastSequence, restoration.IsResumptionDue = s.root.Sequence, false
		// Repeating what the source did after the backup takes no longer than the source can have run. Without
		// an end, a program that keeps starting its successor could never send a request again.
		now := max(s.root.Time, entry.Time)
		restoration.InheritanceEndTime = now + max(now-restoration.BackupTime, minInheritancePeriod.Microseconds())
		restoration.LastClock = s.root.Clock
		if !restoration.HoldsTimers {
			restoration.ResumptionTime = now
			s.announceResumption()
		}
	}
}

// MarkRestored turns a state that was loaded from a backup into the initial state of a new cluster's group.
// Every replica of that group calls it once, before its first entry.
func (s *State) MarkRestored(backupID string) {
	predecessors := s.ListRestorations()
	s.beginRestoration(backupID)
	s.root.Restoration.Predecessors = predecessors
	s.beginKeyChecks(true)
}

// beginRestoration is the whole restore of the release of format version 3.
func (s *State) beginRestoration(backupID string) {
	s.root.BackupCut, s.root.Exclusion = nil, nil
	s.root.Restoration =
		&enginepb.Restoration{BackupId: backupID, BackupTime: s.getTimerTime(), IsPaused: true, HoldsTimers: true}
	s.root.Restoration.HistorySequence = s.root.HistorySequence
	// The new cluster must not fetch from the source's URLs or expire results by its retention.
	s.root.Configuration = nil
}

// ListRestorations returns copies of the restores from which the group descends, oldest first.
func (s *State) ListRestorations() []*enginepb.Restoration {
	latest := proto.CloneOf(s.root.Restoration)
	if latest == nil {
		return nil
	}
	restorations := append(latest.Predecessors, latest)
	latest.Predecessors = nil
	return restorations
}

// GetRestoration returns nil unless the group was restored from a backup. The caller must not modify it.
func (s *State) GetRestoration() *enginepb.Restoration { return s.root.Restoration }

// precedesResumption reports whether sequence was taken before a restored group's timers were resumed.
func (s *State) precedesResumption(sequence uint64) bool {
	restoration := s.root.Restoration
	return restoration.GetHoldsTimers() || sequence <= restoration.GetLastSequence()
}

// GetDeduplicationTimeLimit returns the latest time by which message IDs may be expired. While a restore holds the
// timers, messages outlast their TTL and clients repeat them, so their IDs must stay known.
func (s *State) GetDeduplicationTimeLimit() int64 {
	if s.getTimerTime() < s.root.Time {
		return s.getTimerTime()
	}
	return math.MaxInt64
}
