package restoration

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// A deadline is on the timer clock, and the stop of a source is a log time. The functions of this file convert the former.

// HasSourceReached reports whether a source cluster has run until expiryTime, which is zero for a transaction without a deadline.
func (s *State) HasSourceReached(expiryTime int64) bool {
	return expiryTime != 0 && expiryTime <= s.Root.Restoration.GetSourceStopTime()
}

// MayHaveExpiredInSource reports whether HasSourceReached is true for a deadline, or may become so by an unfinished release.
func (s *State) MayHaveExpiredInSource(startTime, deadline int64) bool {
	latest := s.Root.Restoration
	return latest != nil && s.GetExpiryTime(startTime, deadline) <= min(s.Root.Time, s.getLatestStopTime(len(latest.Predecessors)))
}

// GetExpiryTime returns the first log time at which any source may have reached the deadline of a transaction. A stopped timer
// clock can put deadline before startTime, but a source that had stopped by then has not run this transaction.
func (s *State) GetExpiryTime(startTime, deadline int64) int64 {
	expiryTime := max(startTime, deadline)
	for index, earlier := range s.Root.Restoration.GetPredecessors() {
		if expiryTime <= s.getLatestStopTime(index) {
			break
		}
		if earlier.ResumptionTime != 0 {
			clock := core.Shared{Root: &enginepb.Root{Restoration: earlier}}
			expiryTime = max(expiryTime, clock.GetLogTime(deadline))
		}
	}
	return expiryTime
}

// FindRepeatedStartExpiryTime applies to a transaction that has started between a lossy restore and the next resumption, and so
// may repeat a start in the source. It returns the time at which that would have expired, had it followed the cut at once.
func (s *State) FindRepeatedStartExpiryTime(startTime, firstDeadline int64) (expiryTime int64, mayBeRepeated bool) {
	for index, r := range s.getRestorations() {
		cutTime := max(r.CutTime, r.BackupTime)
		if r.IsExact || startTime <= cutTime || startTime >= s.getNextResumptionTime(index) {
			continue
		}
		clock := core.Shared{Root: &enginepb.Root{Restoration: r, Time: startTime}}
		expiryTime = cutTime + clock.GetRemainingDuration(firstDeadline)
		if r == s.Root.Restoration || expiryTime <= s.getLatestStopTime(index) {
			return expiryTime, true
		}
	}
	return 0, false
}

// getLatestStopTime returns an upper bound of the time at which the source of the restore with index has stopped.
func (s *State) getLatestStopTime(index int) int64 {
	r := s.getRestorations()[index]
	if len(r.HeldEndpoints) == 0 && (r.IsExact || r.SourceStopTime >= r.CutTime) {
		return r.SourceStopTime
	}
	return max(r.SourceStopTime, s.getNextResumptionTime(index)) // A further release may log it.
}

// getNextResumptionTime returns math.MaxInt64 if the timers have stood still since the restore with index.
func (s *State) getNextResumptionTime(index int) int64 {
	for _, r := range s.getRestorations()[index:] {
		if r.ResumptionTime != 0 {
			return r.ResumptionTime
		}
	}
	return math.MaxInt64
}
