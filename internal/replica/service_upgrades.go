package replica

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
)

// UpgradeService reports and raises the format version of the group.
type UpgradeService struct {
	environment
	leadership *leadership
	machine    *stateMachine
	statuses   *peerStatuses
}

func newUpgradeService(
	env environment, leadership *leadership, machine *stateMachine, statuses *peerStatuses,
) *UpgradeService {
	return &UpgradeService{env, leadership, machine, statuses}
}

// selectFormatVersion returns the version of a new leader's entries. A group that has never applied an entry
// starts at the highest version that its running nodes support, up to initialVersion unless that is zero.
func (s *UpgradeService) selectFormatVersion(initialVersion uint32) uint32 {
	if !s.machine.isNewGroup() {
		return s.machine.state.GetFormatVersion()
	}
	version := cmp.Or(initialVersion, formatversion.GetMax())
	for _, status := range s.statuses.listStatuses() {
		version = min(version, status.MaxFormatVersion)
	}
	return version
}

// GetFormatVersion returns the active format version as far as this replica has applied the log, or 0 before its
// first entry.
func (s *UpgradeService) GetFormatVersion() uint32 { return s.machine.getFormatVersion() }

// RaiseFormatVersion makes version the group's active one, provided that all five nodes are running and support
// it. done gets the active version, which is never lowered, once the state is confirmed. After the raise to version 4
// that needs a majority.
func (s *UpgradeService) RaiseFormatVersion(version uint32, done func(uint32, *request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(0, err)
		return
	}
	answer := holdAnswer(s.leadership, request.OutcomeUnknown, done)
	if activeVersion := s.machine.state.GetFormatVersion(); version <= activeVersion {
		answer(activeVersion, nil)
		return
	}
	for slot := range platform.GroupSize {
		if err := s.checkFormatVersion(slot, version); err != nil {
			done(0, err)
			return
		}
	}
	s.leadership.leader.RaiseFormatVersion(version, func(isApplied bool) {
		if !isApplied {
			done(0, s.leadership.newLostLeaderError("raised its format version"))
			return
		}
		s.logger.Info("raised the format version", "version", version)
		answer(s.machine.state.GetFormatVersion(), nil)
	})
}

func (s *UpgradeService) checkFormatVersion(slot int, version uint32) *request.Error {
	node, maxVersion := platform.NodeID{Group: s.self.Group, Slot: slot}, formatversion.GetMax()
	if status := s.statuses.getStatus(slot); status != nil {
		maxVersion = status.MaxFormatVersion
	} else if node != s.self {
		return request.NewError(request.Unavailable,
			"node %v has not reported its format versions to its leader within %v", node, statusTimeout)
	}
	if version > maxVersion {
		return request.NewError(request.FailedPrecondition,
			"version is %d, but node %v supports at most %d", version, node, maxVersion)
	}
	return nil
}
