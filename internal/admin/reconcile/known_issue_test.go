package reconcile

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// bridgeCluster has one group without requests. Like format version 5, it ignores UpdateRestoreRequest.IsReconciled.
type bridgeCluster struct {
	Cluster
	heldEndpoints []*reprisev1.HeldEndpoint
}

func (c *bridgeCluster) GetStatuses(context.Context) ([]*reprisev1.RestoreStatus, error) {
	return []*reprisev1.RestoreStatus{{BackupId: "backup", HasConfiguration: true, HeldEndpoints: slices.Clone(c.heldEndpoints)}}, nil
}

func (*bridgeCluster) ListHeldRequests(context.Context) ([]*reprisev1.UnresolvedRequest, error) {
	return nil, nil
}

func (c *bridgeCluster) UpdateGroups(_ context.Context, update *reprisev1.UpdateRestoreRequest) error {
	c.heldEndpoints = slices.DeleteFunc(c.heldEndpoints, func(held *reprisev1.HeldEndpoint) bool { return held.Name == update.ReleasedEndpoint })
	return nil
}

func TestKnownIssueBridgeRefusesTheReleaseOfSeveralEndpoints(t *testing.T) {
	cluster := &bridgeCluster{heldEndpoints: []*reprisev1.HeldEndpoint{{Name: "bank"}, {Name: "wire"}}}
	var violation error
	for _, endpoint := range []string{"bank", "wire"} {
		_, err := Release(t.Context(), cluster, endpoint, nil, time.Now())
		if err != nil && !strings.Contains(err.Error(), "--book-only") || err == nil && endpoint == "bank" && len(cluster.heldEndpoints) < 2 {
			t.Fatalf("the release of %s has the error %v and leaves %v held, expected no other failure and no early release", endpoint, err, cluster.heldEndpoints)
		}
		violation = errors.Join(violation, err)
	}
	testkit.ExpectFailure(t, violation)
}
