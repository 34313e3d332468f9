package routing

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// migrationTimeout allows for a chunk of slow replays.
const migrationTimeout = 5 * time.Minute

// runChange is runCall for an idempotent request with side effects. Its error is OUTCOME_UNKNOWN if an attempt
// may have applied, except for NOT_FOUND: a group without the deployment keeps no effect of a request about it.
func runChange[Response any](ctx context.Context, r *Router, group int, timeout time.Duration, invoke func(context.Context, Node) (*Response, error)) (*Response, error) {
	response, mayHaveApplied, err := runCallWithEffects(ctx, r, group, timeout, invoke)
	if err != nil && mayHaveApplied && rpc.DecodeError(err).Code != rpc.NotFound {
		return nil, reprisev1.NewError(rpc.OutcomeUnknown, "the request may have taken effect in group %d: %v", group, err)
	}
	return response, err
}

// changeAtRevision calls change with revision, or if that is zero with the present one of the deployment id. A successful
// retry raises the revision, so an attempt that the network has delayed cannot undo a later command.
func changeAtRevision(
	ctx context.Context, node Node, group int, id string, revision uint64, change func(revision uint64) (*reprisev1.Deployment, error),
) (*reprisev1.Deployment, error) {
	if revision != 0 {
		return change(revision)
	}
	for {
		list, err := node.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{Group: new(uint32(group))})
		if err != nil {
			return nil, err
		}
		status, _ := deploy.FindByPrefix(list.Deployments, id)
		if status == nil {
			return change(0)
		}
		if deployment, err := change(status.Groups[0].Revision); rpc.DecodeError(err).GetCode() != rpc.Conflict {
			return deployment, err
		}
	}
}

// ListDeployments returns the merged deployments of all groups, or of request.Group if it is set.
func (r *Router) ListDeployments(ctx context.Context, request *reprisev1.ListDeploymentsRequest) (*reprisev1.ListDeploymentsResponse, error) {
	groups := []int{int(request.GetGroup())}
	if request.Group == nil {
		groups = r.RefreshShardMap(ctx).ListGroups()
	}
	lists, failures := make([]*reprisev1.ListDeploymentsResponse, len(groups)), make([]error, len(groups))
	var calls sync.WaitGroup
	for index, group := range groups {
		calls.Go(func() {
			failures[index] = r.runCall(ctx, call{group: group, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
				lists[index], err = node.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{Group: new(uint32(group))})
				return err
			}})
		})
	}
	calls.Wait()
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return &reprisev1.ListDeploymentsResponse{Deployments: deploy.MergeLists(lists), MapFields: deploy.MergeMapFields(lists)}, nil
}

// selectDeployment returns the complete ID that request refers to, after checking the action against all groups.
// Every group then stores the target of a rollback.
// A pause or resumption by complete ID needs no list, so it reaches the available groups while another is down.
func (r *Router) selectDeployment(ctx context.Context, request *reprisev1.ChangeDeploymentRequest) (string, error) {
	if validation.CheckDeploymentID(request.Id) == nil && (request.Action == deploy.Pause || request.Action == deploy.Resume) {
		return request.Id, nil
	}
	list, err := r.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{})
	if err != nil {
		return "", err
	}
	status, refusal := deploy.FindByPrefix(list.Deployments, request.Id)
	if request.Id == "" && request.Action == deploy.RollBack {
		status, refusal = deploy.FindPrevious(list.Deployments)
	}
	if refusal == nil && request.Action == deploy.RollBack {
		refusal = deploy.CheckStored(status, len(r.GetShardMap().ListGroups()))
	} else if refusal == nil && request.Action == deploy.Remove {
		refusal = deploy.CheckRemoval(status)
	}
	if refusal == nil && request.Action == deploy.RollBack && !request.AllowFieldLoss {
		_, refusal = deploy.CheckMapFields(list, status)
	}
	if refusal != nil {
		return "", refusal
	}
	if request.Action == deploy.RollBack {
		return status.Id, r.copyDeployment(ctx, status)
	}
	return status.Id, nil
}

// checkMapFields applies deploy.CheckMapFields to the staged deployment id.
func (r *Router) checkMapFields(ctx context.Context, id string) error {
	list, err := r.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{})
	if status, _ := deploy.FindByPrefix(list.GetDeployments(), id); status != nil {
		if _, refusal := deploy.CheckMapFields(list, status); refusal != nil {
			return refusal
		}
	}
	return err
}

// copyDeployment stores a deployment in the groups that have removed it.
func (r *Router) copyDeployment(ctx context.Context, status *reprisev1.DeploymentStatus) error {
	return cmp.Or(CallAllGroups(r.GetShardMap(), func(group int) error {
		if slices.ContainsFunc(status.Groups, func(stored *reprisev1.GroupDeploymentStatus) bool { return int(stored.Group) == group }) {
			return nil
		}
		if err := r.copyToGroup(ctx, status.Id, int(status.Groups[0].Group), group); err != nil {
			return reprisev1.NewError(rpc.FailedPrecondition, "nothing was activated, because group %d has not copied deployment %.12s; "+
				"repeat the call, or deploy its executable again: %v", group, status.Id, err)
		}
		return nil
	})...)
}

func (r *Router) copyToGroup(ctx context.Context, id string, sourceGroup, group int) error {
	_, err := r.ChangeDeployment(ctx, &reprisev1.ChangeDeploymentRequest{
		Id: id, Action: deploy.RollBack, Group: new(uint32(group)), SourceGroup: new(uint32(sourceGroup)),
	})
	return err
}

// ChangeDeployment performs request in all groups, or in request.Group if it is set. The error is
// OUTCOME_UNKNOWN if it may have taken effect in only some.
func (r *Router) ChangeDeployment(ctx context.Context, request *reprisev1.ChangeDeploymentRequest) (*reprisev1.Deployment, error) {
	if request.Group != nil {
		return runChange(ctx, r, int(*request.Group), activateTimeout, func(ctx context.Context, node Node) (*reprisev1.Deployment, error) {
			return changeAtRevision(ctx, node, int(*request.Group), request.Id, request.Revision, func(revision uint64) (*reprisev1.Deployment, error) {
				current := proto.CloneOf(request)
				current.Revision = revision
				return node.ChangeDeployment(ctx, current)
			})
		})
	}
	id, err := r.selectDeployment(ctx, request)
	if err != nil {
		return nil, err
	}
	deployments, failures := r.changeInAllGroups(ctx, id, request.Action)
	changed, failure := cmp.Or(deployments...), cmp.Or(failures...)
	mayHaveApplied := changed != nil || slices.ContainsFunc(failures, func(err error) bool { return err != nil && !rpc.IsRefusal(rpc.DecodeError(err)) })
	switch {
	case failure != nil && mayHaveApplied:
		return nil, reprisev1.NewError(rpc.OutcomeUnknown, "deployment %s may have changed in only some groups; repeat the call with this ID: %v", id, failure)
	case failure != nil:
		return nil, failure
	case changed == nil && request.Action != deploy.Remove:
		return nil, reprisev1.NewError(rpc.NotFound, "id: no group has the deployment %s", id)
	}
	return cmp.Or(changed, &reprisev1.Deployment{Id: id}), nil
}

// changeInAllGroups returns its results by group. During a resize, a group can appear or copy the deployment after its turn, and
// take over the earlier state of another. So the groups without a result are asked again, until a round changes none.
// A pause first copies the deployment to those groups, because their own copy for a child's fallback would not be paused.
func (r *Router) changeInAllGroups(ctx context.Context, id string, action reprisev1.DeploymentAction) (
	deployments []*reprisev1.Deployment, failures []error,
) {
	for shardMap := r.RefreshShardMap(ctx); ; {
		var hasChanged atomic.Bool
		deployments = append(deployments, make([]*reprisev1.Deployment, shardMap.GetGroupCount()-len(deployments))...)
		sourceGroup := slices.IndexFunc(deployments, func(deployment *reprisev1.Deployment) bool { return deployment != nil })
		failures = CallAllGroups(shardMap, func(group int) error {
			if deployments[group] != nil {
				return nil
			}
			if action == deploy.Pause && sourceGroup >= 0 {
				if err := r.copyToGroup(ctx, id, sourceGroup, group); err != nil {
					return err
				}
			}
			deployment, err := r.ChangeDeployment(ctx, &reprisev1.ChangeDeploymentRequest{Id: id, Action: action, Group: new(uint32(group))})
			if err == nil {
				deployments[group] = deployment
				hasChanged.Store(true)
			} else if action != deploy.RollBack && rpc.DecodeError(err).Code == rpc.NotFound {
				return nil // Each group removes a deployment when it no longer needs it.
			}
			return err
		})
		if !hasChanged.Load() || cmp.Or(failures...) != nil {
			return deployments, failures
		}
		shardMap = r.RefreshShardMap(ctx)
		if shardMap.IsInitial() && action != deploy.Pause {
			return deployments, failures
		}
	}
}

// MigrateTransactions performs one chunk of a migration.
func (r *Router) MigrateTransactions(ctx context.Context, request *reprisev1.MigrateTransactionsRequest) (*reprisev1.MigrateTransactionsResponse, error) {
	return runChange(ctx, r, int(request.Group), migrationTimeout, func(ctx context.Context, node Node) (*reprisev1.MigrateTransactionsResponse, error) {
		return node.MigrateTransactions(ctx, request)
	})
}
