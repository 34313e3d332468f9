package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// defaultMaxFailures is the default of MigrateOptions.MaxFailures.
const defaultMaxFailures = 100

// MigrateOptions configures Migrate.
type MigrateOptions struct {
	// DryRun replays the transactions, but moves none.
	DryRun bool
	// Activation, unless nil, first activates the target. A deployment that would drop a field of the target's maps is
	// paused until the end, and the activation then requires that every open transaction replays.
	Activation *ActivateOptions
	// UnchangedTypes declares that the target has the same types and methods as the deployments of the first three SDKs. Only
	// a bridge runs those, and needs it; see docs/upgrade.md.
	UnchangedTypes bool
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
// It begins again if shards move meanwhile. After an error the report covers the completed chunks, and repeating the call is safe.
func (c *Client) Migrate(ctx context.Context, id string, options MigrateOptions) (MigrationReport, error) {
	list, err := runCall(ctx, c, c.router.ListDeployments, &reprisev1.ListDeploymentsRequest{})
	if err != nil {
		return MigrationReport{}, err
	}
	target, refusal := deploy.FindByPrefix(list.Deployments, id)
	if refusal == nil {
		refusal = deploy.CheckStoredInAllGroups(target, len(c.ListGroups()))
	}
	if refusal != nil {
		return MigrationReport{}, newError(refusal, nil)
	}
	if options.MaxFailures <= 0 {
		options.MaxFailures = defaultMaxFailures
	}
	if options.Activation != nil {
		return c.activateAndMigrate(ctx, list, target, options)
	}
	return c.migrateTransactions(ctx, target.Id, options)
}

func (c *Client) migrateTransactions(ctx context.Context, id string, options MigrateOptions) (MigrationReport, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()

	report := MigrationReport{Deployment: id}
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
	// A transaction that moves can escape the scans of both its groups, so all must have had one shard map throughout.
	err := c.router.RepeatUntilStable(ctx, func(shardMap *keyspace.ShardMap) error {
		// A repetition finds again whatever has not left its deployment.
		report.OtherProgramCount, report.FailedCount, report.Failures = 0, 0, nil
		if options.DryRun {
			report.MigratedCount = 0
		}
		var groups errgroup.Group
		for _, group := range shardMap.ListGroups() {
			request := &reprisev1.MigrateTransactionsRequest{Group: uint32(group), Id: id, DryRun: options.DryRun, UnchangedTypes: options.UnchangedTypes}
			groups.Go(func() error { return c.migrateGroup(ctx, request, shardMap.GetEpoch(), addChunk) })
		}
		return groups.Wait()
	})
	if err != nil {
		return report, convertError(ctx, err)
	}
	return report, nil
}

// migrateGroup returns routing.ErrShardMoved unless the group of request has the shard map of epoch before and after its chunks.
func (c *Client) migrateGroup(
	ctx context.Context, request *reprisev1.MigrateTransactionsRequest, epoch uint64, addChunk func(*reprisev1.MigrateTransactionsResponse),
) error {
	if err := c.router.ConfirmEpoch(ctx, int(request.Group), epoch); err != nil {
		return err
	}
	for {
		chunk, err := c.router.MigrateTransactions(ctx, request)
		if err != nil {
			return err
		}
		addChunk(chunk)
		request.Cursor = chunk.Cursor
		if request.Cursor == "" {
			return c.router.ConfirmEpoch(ctx, int(request.Group), epoch)
		}
	}
}
