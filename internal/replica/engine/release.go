package engine

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// retainedDeploymentCount deployments without a route are kept for rollbacks.
	retainedDeploymentCount = 3
	// stagingRetention is how long a staged deployment is kept for its activation or a dry run.
	stagingRetention = time.Hour
)

// IsPaused reports whether the transactions of a deployment take no steps.
func (s *State) IsPaused(deployment uint32) bool { return s.isPaused(s.GetDeployment(deployment)) }

func (s *State) isPaused(deployment *enginepb.Deployment) bool {
	return deployment.GetPaused() || s.root.Restoration.GetIsPaused()
}

// IsHeld reports whether the transaction waits for a migration after a panic.
func (t *Transaction) IsHeld() bool { return !t.deleted && t.Phase == phaseHeld }

// HasHeldTransactions reports whether any transaction is held.
func (s *State) HasHeldTransactions() bool {
	return slices.ContainsFunc(s.root.Deployments, func(deployment *enginepb.Deployment) bool { return deployment.HeldTransactionCount > 0 })
}

// GetDeploymentRevision returns a number that grows with each change to the deployments.
func (s *State) GetDeploymentRevision() uint64 { return s.root.DeploymentRevision }

// ListRoutes returns the programs that start on deployment, and the channels and topics that it validates.
func (s *State) ListRoutes(deployment *enginepb.Deployment) (programs, channels []string) {
	selectRouted := func(kind programpb.TaskKind, names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.FindRoute(kind, name) != deployment.Number })
	}
	return selectRouted(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs), append(
		selectRouted(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels),
		selectRouted(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)...)
}

func (s *State) hasRoute(deployment *enginepb.Deployment) bool {
	programs, channels := s.ListRoutes(deployment)
	return len(programs)+len(channels) > 0
}

// IsUsed reports whether a route or an open transaction uses deployment.
func (s *State) IsUsed(deployment *enginepb.Deployment) bool {
	return deployment.OpenTransactionCount > 0 || s.hasRoute(deployment)
}

// ListExpiredDeployments returns the unused deployments that are not retained. Open transactions do not affect
// which ones are retained for rollbacks, so all groups retain the same.
func (s *State) ListExpiredDeployments() (expired []*enginepb.Deployment) {
	unrouted := slices.DeleteFunc(slices.Clone(s.root.Deployments), s.hasRoute)
	for _, deployment := range unrouted {
		newerCount := 0
		for _, other := range unrouted {
			if other.Activation > deployment.Activation {
				newerCount++
			}
		}
		isRecent := deployment.Activation != 0 && newerCount < retainedDeploymentCount
		if !isRecent && deployment.OpenTransactionCount == 0 && s.root.Time-deployment.StagingTime >= stagingRetention.Microseconds() {
			expired = append(expired, deployment)
		}
	}
	return expired
}

// ListTransactionWork returns, in order, up to limit numbers of at least first whose transactions wait for the
// leader. A series of calls that begins with 0 covers every transaction that has waited throughout.
func (s *State) ListTransactionWork(first uint64, limit int) (numbers []uint64) {
	if first == 0 {
		s.transactions.flushCache(s)
	}
	for len(numbers) < limit {
		var item memory.Item
		var exists bool
		item, exists = s.leaderWork.SeekKey(workTransaction, first)
		if !exists {
			break
		}
		numbers, first = append(numbers, item.Rank), item.Rank+1
	}
	return numbers
}
