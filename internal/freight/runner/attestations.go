package runner

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	// attestationPollInterval bounds the commits that go uncounted when a node is killed.
	attestationPollInterval = 2 * time.Second
	statusTimeout           = 5 * time.Second
)

// attestationCounter sums the increases of the cluster's commit counters.
type attestationCounter struct {
	previous                        *reprisev1.ClusterStatus
	commitCount, fullyAttestedCount uint64
}

// pollCluster counts until ctx ends, and once more afterwards.
func (c *attestationCounter) pollCluster(ctx context.Context, cluster *client.Client) {
	requestStatus := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
		defer cancel()
		status, err := cluster.GetClusterStatus(ctx)
		if err == nil { // The counters are cumulative, so the next status covers a failed one.
			c.addStatus(status)
		}
	}
	requestStatus()
	for contexttime.Sleep(ctx, attestationPollInterval) {
		requestStatus()
	}
	requestStatus()
}

func (c *attestationCounter) addStatus(status *reprisev1.ClusterStatus) {
	if c.previous != nil && c.previous.ActivityEpoch == status.ActivityEpoch {
		earlier, later := c.previous.Activity, status.Activity
		c.commitCount += later.GetCommitCount() - earlier.GetCommitCount()
		c.fullyAttestedCount += later.GetFullyAttestedCommitCount() - earlier.GetFullyAttestedCommitCount()
	}
	c.previous = status
}

// getPercent rounds down to two decimals, so that it never overstates. It returns nil without a commit.
func (c *attestationCounter) getPercent() *float64 {
	if c.commitCount == 0 {
		return nil
	}
	return new(float64(10_000*c.fullyAttestedCount/c.commitCount) / 100)
}
