package soak

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// deploymentTimeout limits the deployment together with its migration.
	deploymentTimeout = 30 * time.Minute
	retryInterval     = trace.Second
)

// Deployment describes the deployment in the middle of the run.
type Deployment struct {
	ID string     `json:"id"`
	At trace.Time `json:"at_ms"`
	// Duration lasts until no earlier deployment has an open transaction.
	Duration trace.Time `json:"duration_ms"`
	// MigratedCount can omit one chunk per change of leader.
	MigratedCount uint64 `json:"migrated"`
	// FirstReceipt is the result of the first suspended contract, as JSON text.
	FirstReceipt string `json:"first_receipt"`
}

// readNextExecutable refuses a copy of this executable, whose deployment would migrate nothing.
func readNextExecutable(path string) ([]byte, error) {
	next, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--deploy: %w", err)
	}
	ownPath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	own, err := os.ReadFile(ownPath)
	if bytes.Equal(own, next) {
		return nil, fmt.Errorf("--deploy is %s, which is the first deployment; expected a different executable", path)
	}
	return next, err
}

// deployNextVersion deploys and migrates while the load and the faults continue.
func (s *soakRun) deployNextVersion(ctx context.Context) error {
	startAt := trace.NewTime(s.Workload.Duration / 2)
	if !s.clock.SleepUntil(ctx, startAt) {
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, deploymentTimeout, fmt.Errorf("the limit is %v", deploymentTimeout))
	defer cancel()
	s.Environment.Logf("deploying %s", s.NextExecutablePath)
	deployment := &Deployment{At: startAt}
	for {
		isComplete, err := s.attemptDeployment(ctx, deployment)
		if isComplete {
			break
		}
		if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrUnavailable) {
			return fmt.Errorf("deploy %s: %w", s.NextExecutablePath, err)
		}
		if err != nil {
			s.Environment.Logf("repeating the deployment after an error: %v", err)
		}
		if !s.clock.SleepUntil(ctx, s.clock.GetTime()+retryInterval) {
			return fmt.Errorf("the migration to %s is incomplete: %w", s.NextExecutablePath, context.Cause(ctx))
		}
	}
	deployment.Duration, s.report.Deployment = s.clock.GetTime()-startAt, deployment
	s.Environment.Logf("%s", deployment.formatText())
	return nil
}

// attemptDeployment reports whether every open transaction is on the next deployment afterwards.
func (s *soakRun) attemptDeployment(ctx context.Context, deployment *Deployment) (isComplete bool, err error) {
	cluster := s.environment.GetClient()
	if deployment.ID == "" {
		activated, err := cluster.Deploy(ctx, s.nextExecutable)
		if err != nil {
			return false, err
		}
		deployment.ID = activated.ID
	}
	migration, err := cluster.Migrate(ctx, deployment.ID, client.MigrateOptions{MaxFailures: 1})
	deployment.MigratedCount += migration.MigratedCount
	if migration.FailedCount > 0 || migration.OtherProgramCount > 0 {
		return false, fmt.Errorf("it lacks the program of %d open transactions, and %d do not replay: %v",
			migration.OtherProgramCount, migration.FailedCount, migration.Failures)
	}
	if err != nil {
		return false, err
	}
	statuses, err := cluster.ListDeployments(ctx)
	for _, status := range statuses {
		if status.Id != deployment.ID && status.OpenTransactionCount > 0 {
			return false, nil
		}
	}
	return err == nil, err
}

// verifySuspendedSettled requires that the suspended contracts have committed, the first one on the next deployment.
// The check of their trace alone would also accept a legitimate abort.
func (s *soakRun) verifySuspendedSettled(ctx context.Context, index *trace.Index) error {
	if counts := s.report.SuspendedOutcomeCounts; counts[observation.Committed] != s.Workload.Suspended && len(s.Environment.FeedArguments) == 0 {
		return fmt.Errorf("the %d suspended contracts ended as %v; expected all to commit", s.Workload.Suspended, counts)
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	transactions, err := s.environment.GetClient().LookupWithAudit(ctx, index.ContractIDs.Get(0))
	if err != nil {
		return err
	}
	first, deployment := transactions[0], s.report.Deployment
	if actual := first.Audit.GetDeployment(); actual != deployment.ID {
		return fmt.Errorf("contract %q ended on deployment %q; expected %q", first.ID, actual, deployment.ID)
	}
	deployment.FirstReceipt = first.Result.String()
	return nil
}

func (d *Deployment) formatText() string {
	return fmt.Sprintf("deployed %.12s and migrated %d transactions in %.1f s", d.ID, d.MigratedCount, d.Duration.ToDuration().Seconds())
}
