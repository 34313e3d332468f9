package replica

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
)

// overdueTimersPerEvent bounds the time for which GetRestoreStatus occupies the loop.
const overdueTimersPerEvent = 1024

// RestoreService reports and ends the pause of a group that was restored from a backup.
type RestoreService struct {
	environment
	leadership    *leadership
	machine       *stateMachine
	clock         *groupclock.Clock
	configuration *configurationManager
	// isResuming is set while a resumption from handleTick is proposed.
	isResuming bool
}

func newRestoreService(
	env environment, leadership *leadership, machine *stateMachine, clock *groupclock.Clock,
	configuration *configurationManager,
) *RestoreService {
	return &RestoreService{environment: env, leadership: leadership, machine: machine, clock: clock, configuration: configuration}
}

// handleTick completes a resumption that has started the timers only in other groups.
func (s *RestoreService) handleTick() {
	if s.isResuming || s.machine.state == nil {
		return
	}
	if restoration := s.machine.state.GetRestoration(); restoration.GetIsResumptionDue() && s.leadership.checkServing() == nil {
		s.isResuming = true
		s.logger.Info("another group has started its timers after the restore")
		s.ResumeRestore(&enginepb.Resumption{RepeatsRequests: restoration.RepeatsRequests}, false, func(*request.Error) { s.isResuming = false })
	}
}

// RestoreStatus is the pause of a restored group.
type RestoreStatus struct {
	Group                  int
	BackupID               string
	BackupTime             int64
	IsPaused, HoldsTimers  bool
	OpenTransactionCount   int
	FormatVersion          uint32
	IdempotentEndpoints    []string
	NonIdempotentEndpoints []string
	KeyRetentionEndpoints  []string
	RepeatsRequests        bool
	UncertainKeyPolicy     enginepb.UncertainKeyPolicy
	HeldRequestCount       int
	EndpointPolicies       []*enginepb.EndpointPolicy
	HasUncertainKeys       bool
	// Overdue is zero unless HoldsTimers is set.
	Overdue engine.OverdueScan
}

// GetRestoreStatus returns the pause of this group, as of some moment after the call.
func (s *RestoreService) GetRestoreStatus(done func(*RestoreStatus, *request.Error)) {
	runAfterReadIndex(s.leadership, done, func() {
		state := s.machine.state
		restoration := state.GetRestoration()
		status := &RestoreStatus{
			Group: s.self.Group, BackupID: restoration.GetBackupId(), BackupTime: restoration.GetBackupTime(),
			IsPaused: restoration.GetIsPaused(), HoldsTimers: restoration.GetHoldsTimers(),
			OpenTransactionCount: state.GetUsage().OpenTransactionCount, FormatVersion: formatversion.Latest,
			RepeatsRequests: restoration.GetRepeatsRequests(), UncertainKeyPolicy: restoration.GetUncertainKeyPolicy(),
			EndpointPolicies: proto.CloneOf(restoration).GetEndpointPolicies(),
			HasUncertainKeys: restoration.GetHasUncertainKeys() && len(s.listIdempotentEndpoints()) > 0,
		}
		if status.HoldsTimers {
			status.Overdue = *state.BeginOverdueScan(s.clock.GetTime())
		}
		s.completeStatus(status, done)
	})
}

// completeStatus counts the overdue timers in several loop events, and then adds the endpoints and the held requests.
func (s *RestoreService) completeStatus(status *RestoreStatus, done func(*RestoreStatus, *request.Error)) {
	isComplete := !status.HoldsTimers || s.machine.state.ContinueOverdueScan(&status.Overdue, overdueTimersPerEvent)
	if !isComplete {
		s.loop.After(0, func() { s.completeStatus(status, done) })
		return
	}
	status.IdempotentEndpoints = s.listIdempotentEndpoints()
	for _, declaration := range s.configuration.getConfiguration().Endpoints {
		if !declaration.Idempotent {
			status.NonIdempotentEndpoints = append(status.NonIdempotentEndpoints, declaration.Name)
		} else if declaration.KeyRetention != 0 {
			status.KeyRetentionEndpoints = append(status.KeyRetentionEndpoints, declaration.Name)
		}
	}
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	s.leadership.leader.CountHeldRequests(func(count int) {
		status.HeldRequestCount = count
		done(status, nil)
	})
}

func (s *RestoreService) listIdempotentEndpoints() (names []string) {
	for _, declaration := range s.configuration.getConfiguration().Endpoints {
		if declaration.Idempotent {
			names = append(names, declaration.Name)
		}
	}
	return names
}

// listMissingEndpoints returns the endpoints that a used deployment declares and the configuration lacks.
func (s *RestoreService) listMissingEndpoints() (names []string) {
	for _, deployment := range s.machine.state.GetDeployments() {
		if s.machine.state.IsUsed(deployment) {
			names = append(names, deployment.GetManifest().GetEndpoints()...)
		}
	}
	for _, declaration := range s.configuration.getConfiguration().Endpoints {
		names = slices.DeleteFunc(names, func(name string) bool { return name == declaration.Name })
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// mayHaveAutomaticHold reports whether the configuration lacks endpoint, and this group or another may hold it. Unused
// deployments count, because all groups get the same command.
func (s *RestoreService) mayHaveAutomaticHold(endpoint string) bool {
	for _, declaration := range s.configuration.getConfiguration().Endpoints {
		if declaration.Name == endpoint {
			return false
		}
	}
	for _, deployment := range s.machine.state.GetDeployments() {
		if slices.Contains(deployment.GetManifest().GetEndpoints(), endpoint) {
			return true
		}
	}
	return slices.ContainsFunc(s.machine.state.GetRestoration().EndpointPolicies,
		func(decision *enginepb.EndpointPolicy) bool { return decision.Endpoint == endpoint })
}

// completeEndpointPolicies returns an error if resumption leaves an idempotent endpoint without a policy. Otherwise it
// adds a hold for each missing endpoint, which may be idempotent once it is added.
func (s *RestoreService) completeEndpointPolicies(resumption *enginepb.Resumption) *request.Error {
	policies := slices.Concat(s.machine.state.GetRestoration().EndpointPolicies, resumption.EndpointPolicies)
	hasPolicy := func(name string) bool {
		return slices.ContainsFunc(policies, func(decision *enginepb.EndpointPolicy) bool { return decision.Endpoint == name })
	}
	if names := slices.DeleteFunc(s.listIdempotentEndpoints(), hasPolicy); len(names) > 0 {
		return request.NewError(request.FailedPrecondition,
			"the idempotent endpoints %q have no policy in group %d; set endpoint_policies or send_idempotent_requests", names, s.self.Group)
	}
	for _, name := range slices.DeleteFunc(s.listMissingEndpoints(), hasPolicy) {
		resumption.EndpointPolicies = append(resumption.EndpointPolicies,
			&enginepb.EndpointPolicy{Endpoint: name, Policy: enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_HOLD})
	}
	return nil
}

// ResumeRestore ends the pause of a restored group. Once the timers are running, it only sets the decisions about
// idempotency keys. sendsIdempotentRequests is the decision for the endpoints without a policy.
func (s *RestoreService) ResumeRestore(resumption *enginepb.Resumption, sendsIdempotentRequests bool, done func(*request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(err)
		return
	}
	if s.machine.state.GetRestoration() == nil {
		done(request.NewError(request.FailedPrecondition, "group %d was not restored from a backup", s.self.Group))
		return
	}
	if !s.machine.state.GetRestoration().ChecksKeys {
		if len(resumption.EndpointPolicies) > 0 {
			done(request.NewError(request.FailedPrecondition,
				"group %d was restored by an earlier release, and cannot hold the requests to an endpoint", s.self.Group))
			return
		}
		resumption.UncertainKeyPolicy, resumption.RepeatsUpgrade = 0, false // The format version may lack these fields.
	}
	for _, decision := range resumption.EndpointPolicies {
		if names := s.listIdempotentEndpoints(); !slices.Contains(names, decision.Endpoint) && !s.mayHaveAutomaticHold(decision.Endpoint) {
			done(request.NewError(request.InvalidArgument, "%q is not among the idempotent endpoints %q", decision.Endpoint, names))
			return
		}
	}
	if restoration := s.machine.state.GetRestoration(); restoration.IsPaused && restoration.ChecksKeys && !sendsIdempotentRequests {
		if err := s.completeEndpointPolicies(resumption); err != nil {
			done(err)
			return
		}
	}
	endpointPolicies := fmt.Sprint(resumption.EndpointPolicies)
	holdsTimers, repeatsRequests, policy := resumption.HoldsTimers, resumption.RepeatsRequests, resumption.UncertainKeyPolicy
	s.leadership.leader.ResumeRestore(resumption, func(isApplied bool) {
		if !isApplied {
			done(s.leadership.newLostLeaderError("ended its pause"))
			return
		}
		s.logger.Info("resumed after a restore", "hold_timers", holdsTimers, "repeat_requests", repeatsRequests,
			"uncertain_key_policy", policy, "endpoint_policies", endpointPolicies)
		done(nil)
	})
}
