package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/release"
	"github.com/gendry-freight/reprise/internal/validation"
)

// defaultMaxFailures is the default of MigrateOptions.MaxFailures.
const defaultMaxFailures = 100

// Stage stores executable in every group without activating it, for a dry run of Migrate.
func (c *Client) Stage(ctx context.Context, executable []byte) (Deployment, error) {
	if err := validation.CheckExecutable(executable); err != nil {
		return Deployment{}, newError(err, nil)
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	deployment, err := c.router.StageInAllGroups(ctx, executable)
	if err != nil {
		return Deployment{}, convertError(ctx, err)
	}
	return Deployment{ID: deployment.Id, Programs: deployment.Programs}, nil
}

// ListDeployments returns the deployments of all groups, the most recently activated one first.
func (c *Client) ListDeployments(ctx context.Context) ([]*reprisev1.DeploymentStatus, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	response, err := c.router.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{})
	if err != nil {
		return nil, convertError(ctx, err)
	}
	return response.Deployments, nil
}

// RollBack activates a stored deployment again. id is an ID, a unique prefix, or empty for the previous
// deployment. Open transactions keep their deployment.
func (c *Client) RollBack(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, release.RollBack)
}

// PauseDeployment stops the steps of a deployment's transactions, and makes starts of its programs fail with
// ErrFailedPrecondition. Messages are still accepted, and deadlines still pass. id may be a unique prefix.
func (c *Client) PauseDeployment(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, release.Pause)
}

// ResumeDeployment ends a pause. id may be a unique prefix.
func (c *Client) ResumeDeployment(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, release.Resume)
}

// RemoveDeployment deletes a deployment and its executable. It fails with ErrFailedPrecondition while a route or
// an open transaction uses it. id may be a unique prefix.
func (c *Client) RemoveDeployment(ctx context.Context, id string) (Deployment, error) {
	return c.changeDeployment(ctx, id, release.Remove)
}

func (c *Client) changeDeployment(ctx context.Context, id string, action reprisev1.DeploymentAction) (Deployment, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	deployment, err := c.router.ChangeDeployment(ctx, &reprisev1.ChangeDeploymentRequest{Id: id, Action: action})
	if err != nil {
		return Deployment{}, convertError(ctx, err)
	}
	return Deployment{ID: deployment.Id, Programs: deployment.Programs}, nil
}

// MigrateOptions configures Migrate.
type MigrateOptions struct {
	// DryRun replays the transactions, but moves none.
	DryRun bool
	// MaxFailures limits MigrationReport.Failures. Zero selects 100.
	MaxFailures int
	// OnProgress, unless nil, gets the report so far after each chunk. Its calls do not overlap.
	OnProgress func(MigrationReport)
}

// MigrationReport is the result of Migrate. Transactions that are already on the target, or that end during the
// migration, are in no count.
type MigrationReport struct {
	// Deployment is the complete ID of the target.
	Deployment string
	// MigratedCount counts the transactions that moved or, in a dry run, would move. A change of leader can make
	// it omit one chunk of about 1,000.
	MigratedCount uint64
	// OtherProgramCount counts the transactions of programs that the target does not have.
	OtherProgramCount uint64
	// FailedCount counts the transactions that do not replay on the target and keep their deployment. Failures
	// lists the first of them.
	FailedCount uint64
	Failures    []*reprisev1.MigrationFailure
}

// Migrate moves each open transaction that replays on the deployment id, which may be a unique prefix, to it.
// After an error the report covers the completed chunks, and repeating the call is safe.
func (c *Client) Migrate(ctx context.Context, id string, options MigrateOptions) (MigrationReport, error) {
	deployments, err := c.ListDeployments(ctx)
	if err != nil {
		return MigrationReport{}, err
	}
	target, refusal := release.FindByPrefix(deployments, id)
	if refusal == nil {
		refusal = release.CheckStored(target, c.router.GetGroupCount())
	}
	if refusal != nil {
		return MigrationReport{}, newError(refusal, nil)
	}
	if options.MaxFailures <= 0 {
		options.MaxFailures = defaultMaxFailures
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()

	report := MigrationReport{Deployment: target.Id}
	var mutex sync.Mutex
	addChunk := func(chunk *reprisev1.MigrateTransactionsResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		report.MigratedCount += chunk.MigratedCount
		report.OtherProgramCount += chunk.OtherProgramCount
		report.FailedCount += uint64(len(chunk.Failures))
		report.Failures = append(report.Failures, chunk.Failures[:min(len(chunk.Failures), options.MaxFailures-len(report.Failures))]...)
		if options.OnProgress != nil {
			options.OnProgress(report)
		}
	}
	var groups errgroup.Group
	for group := range uint32(c.router.GetGroupCount()) {
		groups.Go(func() error {
			for cursor := ""; ; {
				chunk, err := c.router.MigrateTransactions(ctx, &reprisev1.MigrateTransactionsRequest{Group: group, Id: target.Id, DryRun: options.DryRun, Cursor: cursor})
				if err != nil {
					return convertError(ctx, err)
				}
				addChunk(chunk)
				if cursor = chunk.Cursor; cursor == "" {
					return nil
				}
			}
		})
	}
	err = groups.Wait()
	return report, err
}
