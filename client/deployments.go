package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// Deployment is an executable that the cluster stores.
type Deployment struct {
	// ID is the SHA-256 of the executable, in hexadecimal.
	ID       string
	Programs []string
}

// Deploy stores executable in every group, then routes new transactions of its programs to it. After
// ErrOutcomeUnknown it may be active in only some groups; repeating the call is safe. It fails with ErrFailedPrecondition
// if a deployment would then run that drops a field of a map.
func (c *Client) Deploy(ctx context.Context, executable []byte) (Deployment, error) {
	return c.uploadExecutable(ctx, c.router.Deploy, executable)
}

// Stage stores executable in every group without activating it, for a dry run of Migrate.
func (c *Client) Stage(ctx context.Context, executable []byte) (Deployment, error) {
	return c.uploadExecutable(ctx, c.router.StageInAllGroups, executable)
}

func (c *Client) uploadExecutable(ctx context.Context, upload func(context.Context, []byte) (*reprisev1.Deployment, error), executable []byte) (Deployment, error) {
	if err := validation.CheckExecutable(executable); err != nil {
		return Deployment{}, newError(err, nil)
	}
	return convertDeployment(runCall(ctx, c, upload, executable))
}

func convertDeployment(source *reprisev1.Deployment, err error) (Deployment, error) {
	return Deployment{ID: source.GetId(), Programs: source.GetPrograms()}, err
}

// ListDeployments returns the deployments of all groups, the most recently activated one first.
func (c *Client) ListDeployments(ctx context.Context) ([]*reprisev1.DeploymentStatus, error) {
	response, err := runCall(ctx, c, c.router.ListDeployments, &reprisev1.ListDeploymentsRequest{})
	return response.GetDeployments(), err
}

// RollBack activates a stored deployment again. id is an ID, a unique prefix, or empty for the previous
// deployment. Open transactions keep their deployment.
func (c *Client) RollBack(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, deploy.RollBack)
}

// PauseDeployment stops the steps of a deployment's transactions, and makes starts of its programs fail with
// ErrFailedPrecondition. Messages are still accepted, and deadlines still pass. id may be a unique prefix.
func (c *Client) PauseDeployment(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, deploy.Pause)
}

// ResumeDeployment ends a pause. id may be a unique prefix.
func (c *Client) ResumeDeployment(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, deploy.Resume)
}

// RemoveDeployment deletes a deployment and its executable. It fails with ErrFailedPrecondition while a route or
// an open transaction uses it. id may be a unique prefix.
func (c *Client) RemoveDeployment(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, deploy.Remove)
}

func (c *Client) changeDeployment(ctx context.Context, id string, action reprisev1.DeploymentAction) (Deployment, error) {
	return convertDeployment(runCall(ctx, c, c.router.ChangeDeployment, &reprisev1.ChangeDeploymentRequest{Id: id, Action: action}))
}
