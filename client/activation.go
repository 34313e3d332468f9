package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// resumptionTimeout limits the end of the pauses of a migration, which is attempted even after its context has ended.
const resumptionTimeout = 30 * time.Second

// ActivateOptions configures the activation of a stored deployment.
type ActivateOptions struct {
	// AllowFieldLoss permits it even if a deployment would then run that drops a field of a map.
	AllowFieldLoss bool
}

// Activate is like RollBack, with options. It also activates a result of Stage.
func (c *Client) Activate(ctx context.Context, id string, options ActivateOptions) (Deployment, error) {
	request := &reprisev1.ChangeDeploymentRequest{Id: id, Action: deploy.RollBack, AllowFieldLoss: options.AllowFieldLoss}
	return convertDeployment(runCall(ctx, c, c.router.ChangeDeployment, request))
}

// activateAndMigrate implements MigrateOptions.Activation.
func (c *Client) activateAndMigrate(
	ctx context.Context, list *reprisev1.ListDeploymentsResponse, target *reprisev1.DeploymentStatus, options MigrateOptions,
) (report MigrationReport, err error) {
	blockingIDs, refusal := deploy.CheckMapFields(list, target)
	switch {
	case options.Activation.AllowFieldLoss:
		blockingIDs = nil
	case refusal != nil && len(blockingIDs) == 0:
		return report, newError(refusal, nil)
	}
	if options.DryRun {
		return c.migrateTransactions(ctx, target.Id, options)
	}
	for _, id := range blockingIDs {
		defer func() { err = errors.Join(err, c.endPause(ctx, id)) }()
		if _, err := c.PauseDeployment(ctx, id); err != nil {
			return report, err
		}
	}
	if len(blockingIDs) > 0 {
		dryRun := options
		dryRun.DryRun = true
		checked, err := c.migrateTransactions(ctx, target.Id, dryRun)
		if err != nil {
			return report, err
		}
		if checked.FailedCount > 0 {
			first := checked.Failures[0]
			return report, newError(reprisev1.NewError(refusal.Code, "%d open transactions do not replay (%q: %s), and %s",
				checked.FailedCount, first.TransactionId, first.Reason, refusal.Message), nil)
		}
	}
	if _, err := c.Activate(ctx, target.Id, *options.Activation); err != nil {
		return report, err
	}
	return c.migrateTransactions(ctx, target.Id, options)
}

func (c *Client) endPause(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumptionTimeout)
	defer cancel()
	if _, err := c.ResumeDeployment(ctx, id); err != nil {
		return fmt.Errorf("deployment %.12s may still be paused; resume it: %w", id, err)
	}
	return nil
}
