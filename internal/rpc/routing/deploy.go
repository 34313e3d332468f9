package routing

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

const (
	// uploadWindowBytes bounds the copies of an executable that are in flight, except for minConcurrentUploads.
	uploadWindowBytes    = 256 << 20
	minConcurrentUploads = 4
	stageTimeout         = 5 * time.Minute
	activateTimeout      = time.Minute
)

// StageDeployment stores executable in one group, which has no effect on transactions.
func (r *Router) StageDeployment(ctx context.Context, group int, executable []byte) (*reprisev1.Deployment, error) {
	return r.stageInGroup(ctx, group, executable, nil)
}

// stageInGroup takes call.hasMoved.
func (r *Router) stageInGroup(
	ctx context.Context, group int, executable []byte, hasMoved func(*keyspace.ShardMap) bool,
) (deployment *reprisev1.Deployment, err error) {
	err = r.runCall(ctx, call{group: group, timeout: stageTimeout, hasMoved: hasMoved, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		deployment, err = node.StageDeployment(ctx, executable)
		return err
	}})
	return deployment, err
}

// ActivateDeployment activates a staged deployment in one group.
func (r *Router) ActivateDeployment(ctx context.Context, request *reprisev1.ActivateDeploymentRequest) (*reprisev1.Deployment, error) {
	group, id := int(request.Group), request.Id
	deployment, mayHaveApplied, err := runCallWithEffects(ctx, r, group, activateTimeout, func(ctx context.Context, node Node) (*reprisev1.Deployment, error) {
		return changeAtRevision(ctx, node, group, id, request.Revision, func(revision uint64) (*reprisev1.Deployment, error) {
			return node.ActivateDeployment(ctx, &reprisev1.ActivateDeploymentRequest{Group: request.Group, Id: id, Revision: revision})
		})
	})
	if err != nil && mayHaveApplied {
		return nil, reprisev1.NewError(rpc.OutcomeUnknown, "deployment %s may be active in group %d: %v", id, group, err)
	}
	return deployment, err
}

// StageInAllGroups stores executable in every group.
func (r *Router) StageInAllGroups(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	return r.stageInGroups(ctx, r.RefreshShardMap(ctx), executable)
}

func (r *Router) stageInGroups(ctx context.Context, shardMap *keyspace.ShardMap, executable []byte) (*reprisev1.Deployment, error) {
	deployments, failures := make([]*reprisev1.Deployment, shardMap.GetGroupCount()), make([]error, shardMap.GetGroupCount())
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(max(minConcurrentUploads, uploadWindowBytes/max(1, len(executable))))
	for _, group := range shardMap.ListGroups() {
		uploads.Go(func() error {
			isRemoved := func(present *keyspace.ShardMap) bool { return present.IsRemoved(group) }
			deployments[group], failures[group] = r.stageInGroup(uploadContext, group, executable, isRemoved)
			if errors.Is(failures[group], ErrShardMoved) {
				failures[group] = nil
			}
			return failures[group]
		})
	}
	if err := uploads.Wait(); err != nil {
		return nil, selectError(err, failures)
	}
	if err := r.extendPause(ctx, deployments[0].GetId()); err != nil {
		return nil, err
	}
	return deployments[0], nil
}

// extendPause pauses a deployment in every group if any has paused it. A group that had removed the deployment before
// the pause has just stored it as a new one.
func (r *Router) extendPause(ctx context.Context, id string) error {
	list, err := r.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{})
	if err != nil {
		return err
	}
	if status, _ := deploy.FindByPrefix(list.Deployments, id); status.GetState() == deploy.StatePartial && deploy.IsPausedInAnyGroup(status) {
		_, err = r.ChangeDeployment(ctx, &reprisev1.ChangeDeploymentRequest{Id: id, Action: deploy.Pause})
	}
	return err
}

// Deploy stages executable in every group, and only then activates it in every group. The error is
// OUTCOME_UNKNOWN if the deployment may be active in some groups.
func (r *Router) Deploy(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	for shardMap := r.RefreshShardMap(ctx); ; shardMap = r.GetShardMap() {
		deployment, err := r.deployInGroups(ctx, shardMap, executable)
		// A group that was added meanwhile may have copied the earlier deployments.
		if err != nil || r.RefreshShardMap(ctx).GetGroupCount() == shardMap.GetGroupCount() {
			return deployment, err
		}
	}
}

func (r *Router) deployInGroups(ctx context.Context, shardMap *keyspace.ShardMap, executable []byte) (*reprisev1.Deployment, error) {
	staged, err := r.stageInGroups(ctx, shardMap, executable)
	if err != nil {
		return nil, err
	}
	id, deployments := staged.GetId(), make([]*reprisev1.Deployment, shardMap.GetGroupCount())
	if err := r.checkMapFields(ctx, id); err != nil {
		return nil, err
	}
	failures := CallAllGroups(shardMap, func(group int) (err error) {
		if !r.GetShardMap().IsRemoved(group) { // Its nodes may have stopped since the start of the upload.
			deployments[group], err = r.ActivateDeployment(ctx, &reprisev1.ActivateDeploymentRequest{Group: uint32(group), Id: id})
		}
		return err
	})
	failedGroup := slices.IndexFunc(failures, func(err error) bool { return err != nil })
	if failedGroup < 0 {
		return deployments[0], nil
	}
	if slices.ContainsFunc(failures, func(err error) bool { return !rpc.IsRefusal(rpc.DecodeError(err)) }) {
		return nil, reprisev1.NewError(rpc.OutcomeUnknown,
			"deployment %s may be active in only some groups; deploy it again: group %d: %v", id, failedGroup, failures[failedGroup])
	}
	return nil, failures[failedGroup]
}
