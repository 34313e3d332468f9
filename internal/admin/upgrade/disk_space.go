package upgrade

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// diskReserveBytes must remain for the log after the conversion.
const diskReserveBytes = 256 << 20

// checkDiskSpace ignores the nodes that do not answer, as the conversion does.
func (c *Cluster) checkDiskSpace(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, minorityTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, id := range listNodes(c.groups) {
		calls.Go(func() error {
			report, _ := routing.GetNodeClient(c.Router, id, reprisev1connect.NewMonitoringServiceClient).
				GetNodeReport(ctx, &reprisev1.GetNodeReportRequest{})
			return checkNodeDiskSpace(id, report.GetState())
		})
	}
	return calls.Wait()
}

// checkNodeDiskSpace applies a lower bound, because a node does not report the size of its counters and maps.
func checkNodeDiskSpace(id platform.NodeID, state *reprisev1.ReplicaState) error {
	requiredBytes := state.GetStateBytes() + diskReserveBytes
	if disk := state.GetDisk(); disk != nil && disk.AvailableBytes < requiredBytes {
		return reprisev1.NewError(rpc.FailedPrecondition, "node %v has %d MiB of free disk space, and the conversion needs at least %d MiB",
			id, disk.AvailableBytes>>20, requiredBytes>>20)
	}
	return nil
}
