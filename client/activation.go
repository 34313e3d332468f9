package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	blocking, refusal := deploy.CheckMapFields(list, target)
	switch {
	case options.Activation.AllowFieldLoss:
		blocking = nil
	case refusal != nil && len(blocking) == 0:
		return report, newError(refusal, nil)
	}
	if options.DryRun {
		return c.migrateTransactions(ctx, target.Id, options)
	}
	for _, other := range blocking {
		defer func() { err = errors.Join(err, c.endPause(ctx, other.Id)) }()
		if _, err := c.PauseDeployment(ctx, other.Id); err != nil {
			return report, err
		}
	}
	if len(blocking) > 0 {
		if err := c.checkCompleteMigration(ctx, blocking, target, options); err != nil {
			return report, err
		}
	}
	if _, err := c.Activate(ctx, target.Id, *options.Activation); err != nil {
		return report, err
	}
	return c.migrateTransactions(ctx, target.Id, options)
}

// checkCompleteMigration returns an error if a migration to target could leave a transaction on one of blocking.
func (c *Client) checkCompleteMigration(
	ctx context.Context, blocking []*reprisev1.DeploymentStatus, target *reprisev1.DeploymentStatus, options MigrateOptions,
) error {
	options.DryRun = true
	report, err := c.migrateTransactions(ctx, target.Id, options)
	if err != nil {
		return err
	}
	isNotInTarget := func(program string) bool { return !slices.Contains(target.Programs, program) }
	for _, other := range blocking {
		var cause string
		switch {
		case report.FailedCount > 0:
			first := report.Failures[0]
			cause = fmt.Sprintf("%d open transactions do not replay (%q: %s)", report.FailedCount, first.TransactionId, first.Reason)
		case report.OtherProgramCount > 0 && slices.ContainsFunc(other.Programs, isNotInTarget):
			cause = fmt.Sprintf("%d open transactions have programs that the new deployment lacks", report.OtherProgramCount)
		default:
			continue
		}
		return newError(deploy.CheckLoss(other, target.MapSchemas, cause+", so first migrate its transactions to a release with reprise.UnknownFields"), nil)
	}
	return nil
}

func (c *Client) endPause(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumptionTimeout)
	defer cancel()
	if _, err := c.ResumeDeployment(ctx, id); err != nil {
		return fmt.Errorf("deployment %.12s may still be paused; resume it: %w", id, err)
	}
	return nil
}
