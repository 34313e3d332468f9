package replica

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
)

// RestoreService reports and ends the holds of a group that was restored from a backup.
type RestoreService struct {
	environment
	leadership *leadership
	machine    *stateMachine
	clock      *groupclock.Clock
}

// GetRestoreStatus returns the state of this group, as of some moment after the call.
func (s *RestoreService) GetRestoreStatus(done func(engine.RestoreStatus, *request.Error)) {
	queryConfirmedState(s.leadership, done, func() engine.RestoreStatus { return s.machine.state.GetRestoreStatus(s.clock.GetTime()) })
}

// FindSourceRequests is engine.State.FindSourceRequests, as of some moment after the call.
func (s *RestoreService) FindSourceRequests(keys []string, done func([]*enginepb.SourceRequest, *request.Error)) {
	queryConfirmedState(s.leadership, done, func() []*enginepb.SourceRequest { return s.machine.state.FindSourceRequests(keys) })
}

// UpdateRestore logs update.
func (s *RestoreService) UpdateRestore(update *enginepb.RestoreUpdate, done func(*request.Error)) {
	switch err := s.leadership.checkServing(); {
	case err != nil:
		done(err)
	case s.machine.state.GetRestoration() == nil:
		done(request.NewError(request.FailedPrecondition, "group %d was not restored from a backup", s.self.Group))
	case update.ResumesTimers && s.self.Group != 0:
		done(request.NewError(request.InvalidArgument, "resumes_timers was sent to group %d, expected group 0", s.self.Group))
	default:
		s.logger.Info("updating the restore", "released_endpoint", update.ReleasedEndpoint, "resumes_timers", update.ResumesTimers,
			"orphan_count", len(update.Orphans), "held_id_count", len(update.HeldIds), "aborted_id_count", len(update.AbortedIds))
		s.leadership.leader.UpdateRestore(update, func(isApplied bool) {
			if isApplied {
				done(nil)
			} else {
				done(s.leadership.newLostLeaderError("updated the restore"))
			}
		})
	}
}

// describeRestoreAlarm returns "" once the operator has nothing left to do. An endpoint that the topology lacks counts
// only by its held requests.
func describeRestoreAlarm(state *engine.State, heldRequestCount int) string {
	restoration := state.GetRestoration()
	if restoration != nil && restoration.ResumptionTime == 0 {
		return "the timers are stopped after a restore; see 'reprise restore status'"
	}
	for _, endpoint := range state.GetConfiguration().GetEndpoints() {
		if state.IsEndpointHeld(endpoint.Name) {
			return fmt.Sprintf("endpoint %q is held after a restore; see 'reprise restore release'", endpoint.Name)
		}
	}
	if count, _ := state.GetConfirmationCounts(); count > 0 {
		return fmt.Sprintf("%d transactions are unconfirmed after a restore; see 'reprise restore unconfirmed'", count)
	}
	if heldRequestCount > 0 {
		return fmt.Sprintf("%d requests are held after a restore; see 'reprise restore requests'", heldRequestCount)
	}
	return ""
}
