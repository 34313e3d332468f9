package replica

import (
	"cmp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

func getMaxFormatVersion(status *peerpb.Status) uint32 {
	return max(status.MaxFormatVersion, formatversion.Min)
}

// selectFormatVersion returns the version of a new leader's entries. A group that has never applied an entry
// starts at the highest version that its running nodes support.
func (r *Replica) selectFormatVersion() uint32 {
	if r.state.GetTime() != 0 {
		return r.state.GetFormatVersion()
	}
	version := cmp.Or(r.config.InitialFormatVersion, formatversion.GetMax())
	for slot := range platform.GroupSize {
		if status := r.monitor.getStatus(slot); status != nil {
			version = min(version, getMaxFormatVersion(status))
		}
	}
	return version
}

// GetFormatVersion returns the active format version as far as this replica has applied the log, or 0 before its
// first entry.
func (r *Replica) GetFormatVersion() uint32 {
	if r.state == nil || r.state.GetTime() == 0 {
		return 0
	}
	return r.state.GetFormatVersion()
}

// RaiseFormatVersion makes version the group's active one, provided that all five nodes are running and support
// it. done gets the active version, which is never lowered.
func (r *Replica) RaiseFormatVersion(version uint32, done func(uint32, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(0, err)
		return
	}
	if version <= r.state.GetFormatVersion() {
		done(r.state.GetFormatVersion(), nil)
		return
	}
	for slot := range platform.GroupSize {
		if err := r.checkFormatVersion(slot, version); err != nil {
			done(0, err)
			return
		}
	}
	r.leader.RaiseFormatVersion(version, func(isApplied bool) {
		if !isApplied {
			done(0, r.newLostLeaderError("raised its format version"))
			return
		}
		r.config.Logger.Info("raised the format version", "version", version)
		done(r.state.GetFormatVersion(), nil)
	})
}

func (r *Replica) checkFormatVersion(slot int, version uint32) *reprisev1.Error {
	node, maxVersion := platform.NodeID{Group: r.config.Self.Group, Slot: slot}, formatversion.GetMax()
	if status := r.monitor.getStatus(slot); status != nil {
		maxVersion = getMaxFormatVersion(status)
	} else if node != r.config.Self {
		return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %v has not reported its format versions to its leader within %v", node, statusTimeout)
	}
	if version > maxVersion {
		return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "version is %d, but node %v supports at most %d", version, node, maxVersion)
	}
	return nil
}

func (r *Replica) newLostLeaderError(activity string) *reprisev1.Error {
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "group %d lost its leader while it %s; repeat the call", r.config.Self.Group, activity)
}
