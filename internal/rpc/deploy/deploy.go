// Package deploy interprets lists of deployments: it merges those of the groups, and selects a deployment from
// them. It does no I/O.
//
// A rollback without an ID refuses a predecessor that was first activated after the newest deployment was, so that a
// repetition does not reactivate the faulty release. A rollback to an archived deployment first copies it to the groups that
// lack it.
//
// Each group removes unused deployments by itself while it can reach all other groups, with these exceptions:
//
//   - A paused one stays.
//   - The three most recently activated among those that are not the newest for any name stay, for rollbacks.
//   - One on which a transaction of that group has ended stays for the retention period, for audits.
//   - One on which a child may start stays while a transaction is open that started by the day of its replacement.
//   - One that was staged and not activated since stays for an hour.
//
// After a removal every node stops the workers and deletes the file; a node that is down does so when it has caught up.
// Deploying the same executable again works as the first time.
package deploy

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// Short names of the API's actions.
const (
	RollBack = reprisev1.DeploymentAction_DEPLOYMENT_ACTION_ROLL_BACK
	Pause    = reprisev1.DeploymentAction_DEPLOYMENT_ACTION_PAUSE
	Resume   = reprisev1.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	Remove   = reprisev1.DeploymentAction_DEPLOYMENT_ACTION_REMOVE
)

// The values of DeploymentStatus.state.
const (
	StateActive   = "active"
	StateDraining = "draining"
	StateInactive = "inactive"
	StateArchived = "archived"
	StateStaged   = "staged"
	StatePaused   = "paused"
	StatePartial  = "partial"
)

const failedPrecondition = reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION

// GetState returns the state of a deployment on which the groups agree.
func GetState(isPaused, hasProgramRoute bool, openTransactionCount uint64, activationTime int64) string {
	switch {
	case isPaused:
		return StatePaused
	case hasProgramRoute:
		return StateActive
	case openTransactionCount > 0:
		return StateDraining
	case activationTime != 0:
		return StateInactive
	default:
		return StateStaged
	}
}

// MergeLists combines one list per group, with the most recently activated deployment first.
func MergeLists(lists []*reprisev1.ListDeploymentsResponse) (merged []*reprisev1.DeploymentStatus) {
	for _, list := range lists {
		for _, status := range list.GetDeployments() {
			index := slices.IndexFunc(merged, func(other *reprisev1.DeploymentStatus) bool { return other.Id == status.Id })
			if index < 0 {
				index, merged = len(merged), append(merged, &reprisev1.DeploymentStatus{Id: status.Id, Programs: status.Programs, MapSchemas: status.MapSchemas})
			}
			merged[index].ActivationTimeMicros = max(merged[index].ActivationTimeMicros, status.ActivationTimeMicros)
			merged[index].Groups = append(merged[index].Groups, status.Groups...)
		}
	}
	for _, status := range merged {
		summarizeGroups(status, len(lists))
	}
	slices.SortStableFunc(merged, func(a, b *reprisev1.DeploymentStatus) int {
		return cmp.Compare(b.ActivationTimeMicros, a.ActivationTimeMicros)
	})
	return merged
}

func summarizeGroups(status *reprisev1.DeploymentStatus, groupCount int) {
	first := status.Groups[0]
	isPaused, hasRoute := first.State == StatePaused, len(first.RoutedPrograms) > 0
	// A group that has removed a deployment agrees with those that still drain it.
	isPartial := hasRoute && len(status.Groups) < groupCount
	for _, group := range status.Groups {
		status.OpenTransactionCount += group.OpenTransactionCount
		status.HeldTransactionCount += group.HeldTransactionCount
		isPartial = isPartial || (group.State == StatePaused) != isPaused || !slices.Equal(group.RoutedPrograms, first.RoutedPrograms)
	}
	status.State = GetState(isPaused, hasRoute, status.OpenTransactionCount, status.ActivationTimeMicros)
	if isPartial {
		status.State = StatePartial
	} else if status.State == StateInactive && len(status.Groups) < groupCount {
		status.State = StateArchived
	}
}

// FindByPrefix returns the only deployment whose ID starts with prefix, in any letter case.
func FindByPrefix(deployments []*reprisev1.DeploymentStatus, prefix string) (*reprisev1.DeploymentStatus, *reprisev1.Error) {
	prefix = strings.ToLower(strings.TrimSpace(prefix))
	matches := slices.DeleteFunc(slices.Clone(deployments), func(status *reprisev1.DeploymentStatus) bool { return !strings.HasPrefix(status.Id, prefix) })
	switch {
	case prefix == "":
		return nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "id: must not be empty")
	case len(matches) == 0:
		return nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND, "id: no deployment's ID starts with %q", payload.Abbreviate(prefix))
	case len(matches) > 1:
		return nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "id: the IDs of %d deployments start with %q", len(matches), prefix)
	}
	return matches[0], nil
}

// FindPrevious returns the last deployment that was activated before the newest one and shares a program with it.
// It refuses one that was released after the newest, so that a repeated rollback does not undo the first. deployments is
// a result of MergeLists.
func FindPrevious(deployments []*reprisev1.DeploymentStatus) (*reprisev1.DeploymentStatus, *reprisev1.Error) {
	isInNewest := func(program string) bool { return slices.Contains(deployments[0].Programs, program) }
	for index, status := range deployments {
		if index > 0 && status.ActivationTimeMicros != 0 && slices.ContainsFunc(status.Programs, isInNewest) {
			if isReleasedAfter(status, deployments[0]) {
				return nil, reprisev1.NewError(failedPrecondition, "nothing was changed, because deployment %.12s has already replaced the later release %.12s; "+
					"'reprise deployment rollback %.12[2]s' activates that one",
					deployments[0].Id, status.Id)
			}
			return status, nil
		}
	}
	return nil, reprisev1.NewError(failedPrecondition, "no stored deployment precedes the newest one and shares a program with it")
}

// isReleasedAfter orders by the first activation, or by the upload if both activations precede format version 4.
// Groups disagree if one has removed a deployment and stored it again. Only then do their clocks decide.
func isReleasedAfter(status, other *reprisev1.DeploymentStatus) bool {
	var isLater, isEarlier bool
	for _, group := range status.Groups {
		for _, otherGroup := range other.Groups {
			if group.Group == otherGroup.Group {
				order := cmp.Or(cmp.Compare(group.FirstActivation, otherGroup.FirstActivation), cmp.Compare(group.Number, otherGroup.Number))
				isLater, isEarlier = isLater || order > 0, isEarlier || order < 0
			}
		}
	}
	return isLater && (!isEarlier || getFirstActivationTime(status) >= getFirstActivationTime(other))
}

// getFirstActivationTime returns the minimum of the groups that have activated status, which is zero before format version 4.
func getFirstActivationTime(status *reprisev1.DeploymentStatus) int64 {
	earliest := int64(math.MaxInt64)
	for _, group := range status.Groups {
		if group.State != StateStaged {
			earliest = min(earliest, group.FirstActivationTimeMicros)
		}
	}
	return earliest
}

// IsPausedInAnyGroup reports whether a group has paused the deployment.
func IsPausedInAnyGroup(status *reprisev1.DeploymentStatus) bool {
	return slices.ContainsFunc(status.GetGroups(), func(group *reprisev1.GroupDeploymentStatus) bool { return group.State == StatePaused })
}

// CheckStored returns an error if a group lacks a deployment that a rollback must not copy: one that was never
// activated, or whose copy would lack its pause.
func CheckStored(status *reprisev1.DeploymentStatus, groupCount int) *reprisev1.Error {
	if status.ActivationTimeMicros == 0 || IsPausedInAnyGroup(status) {
		return CheckStoredInAllGroups(status, groupCount)
	}
	return nil
}

// CheckStoredInAllGroups returns an error if a group lacks the deployment.
func CheckStoredInAllGroups(status *reprisev1.DeploymentStatus, groupCount int) *reprisev1.Error {
	if len(status.Groups) < groupCount {
		return reprisev1.NewError(failedPrecondition, "only %d of %d groups store deployment %.12s; deploy its executable again", len(status.Groups), groupCount, status.Id)
	}
	return nil
}

// CheckUnused returns an error if a route or an open transaction of any group uses the deployment.
func CheckUnused(status *reprisev1.DeploymentStatus) *reprisev1.Error {
	for _, group := range status.Groups {
		switch {
		case len(group.RoutedPrograms) > 0:
			return reprisev1.NewError(failedPrecondition, "deployment %.12s gets the starts of the programs %q; deploy or roll back to another one first", status.Id, group.RoutedPrograms)
		case len(group.RoutedChannels) > 0:
			return reprisev1.NewError(failedPrecondition, "deployment %.12s is the newest that declares the channels or topics %q", status.Id, group.RoutedChannels)
		case group.OpenTransactionCount > 0:
			return reprisev1.NewError(failedPrecondition, "deployment %.12s has %d open transactions in group %d; migrate or cancel them, or let them end",
				status.Id, group.OpenTransactionCount, group.Group)
		}
	}
	return nil
}

// CheckRemoval adds to CheckUnused that no group of status may need the deployment for a child. Only a parent's group has to
// keep it, because the child's group can copy it from there.
func CheckRemoval(status *reprisev1.DeploymentStatus) *reprisev1.Error {
	if err := CheckUnused(status); err != nil {
		return err
	}
	for _, group := range status.Groups {
		if group.MayBeFallback {
			return reprisev1.NewError(failedPrecondition, "open transactions of group %d began no later than the day on which deployment %.12s was replaced, and may start children on it; "+
				"let them end, or pause it to keep those children from running", group.Group, status.Id)
		}
	}
	return nil
}
