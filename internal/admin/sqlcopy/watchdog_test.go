package sqlcopy

import (
	"context"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const transferDuration = 300 * time.Millisecond

// distantCluster takes transferDuration for each batch of outcomes.
type distantCluster struct{ *fakeCluster }

func (c distantCluster) WatchOutcomes(ctx context.Context, options client.WatchOptions, callback func(client.OutcomeBatch) error) error {
	return c.fakeCluster.WatchOutcomes(ctx, options, func(batch client.OutcomeBatch) error {
		if !contexttime.Sleep(ctx, transferDuration) {
			return ctx.Err()
		}
		return callback(batch)
	})
}

func TestBatchThatTakesLongerThanTheSilenceTimeoutIsCopied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.config.SilenceTimeout = transferDuration * 2 / 3
	f.config.RunWithCluster = func(action func(Cluster) error) error { return action(distantCluster{f.cluster}) }
	f.cluster.addBatch(0, 110, newDeposit("deposit", 105, "a", 2))
	f.startExporter()
	f.waitForWatermark(110)
	f.RequireRows("SELECT amount FROM reprise.balances", "2")
}
