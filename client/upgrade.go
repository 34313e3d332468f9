package client

import (
	"context"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// NodeVersion is the release of a node and the format versions that it supports.
type NodeVersion struct {
	Group            int    `json:"group"`
	Slot             int    `json:"slot"`
	Release          string `json:"release"`
	MinFormatVersion uint32 `json:"min_format_version"`
	MaxFormatVersion uint32 `json:"max_format_version"`
	// ActiveFormatVersion is the group's version as far as the node has applied the log, or 0 if it is unknown.
	ActiveFormatVersion uint32 `json:"active_format_version"`
	// Failure says why the node has not answered. The versions are then zero.
	Failure string `json:"failure,omitempty"`
}

// ListNodeVersions asks every node once, and returns the answers in order of group and slot.
func (c *Client) ListNodeVersions(ctx context.Context) []NodeVersion {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	ctx, cancelCalls := context.WithTimeout(ctx, nodeTimeout)
	defer cancelCalls()
	groups := c.ListGroups()
	versions := make([]NodeVersion, len(groups)*platform.GroupSize)
	var calls sync.WaitGroup
	for index := range versions {
		calls.Go(func() {
			versions[index] = c.getNodeVersion(ctx, platform.NodeID{Group: groups[index/platform.GroupSize], Slot: index % platform.GroupSize})
		})
	}
	calls.Wait()
	return versions
}

func (c *Client) getNodeVersion(ctx context.Context, id platform.NodeID) NodeVersion {
	answer, err := routing.GetNodeClient(c.router, id, reprisev1connect.NewUpgradeServiceClient).GetNodeVersion(ctx, &reprisev1.GetNodeVersionRequest{})
	if err != nil {
		return NodeVersion{Group: id.Group, Slot: id.Slot, Failure: rpc.DecodeError(err).Message}
	}
	return NodeVersion{
		Group: id.Group, Slot: id.Slot, Release: answer.Release,
		MinFormatVersion: answer.MinFormatVersion, MaxFormatVersion: answer.MaxFormatVersion, ActiveFormatVersion: answer.ActiveFormatVersion,
	}
}

// UpgradeOption configures RaiseFormatVersion.
type UpgradeOption struct{ apply func(*upgrade.Cluster) }

// WithDrainTimeout limits the time for which a paused cluster waits for its work in progress. The default is 30 s.
func WithDrainTimeout(timeout time.Duration) UpgradeOption {
	return UpgradeOption{func(cluster *upgrade.Cluster) { cluster.DrainTimeout = timeout }}
}

// WithUpgradeProgress passes a sentence for each step to report.
func WithUpgradeProgress(report func(string)) UpgradeOption {
	return UpgradeOption{func(cluster *upgrade.Cluster) { cluster.OnProgress = report }}
}

// RaiseFormatVersion converts the cluster to version, which must be that of this release, and returns once every group
// serves it. The cluster pauses meanwhile. It needs a majority of every group, and fails with ErrFailedPrecondition if a
// node runs an earlier release. After an error it tries to abort the upgrade; repeating the call is safe.
func (c *Client) RaiseFormatVersion(ctx context.Context, version uint32, options ...UpgradeOption) error {
	if version != formatversion.Latest {
		return newError(reprisev1.NewError(rpc.InvalidArgument, "version is %d, expected %d", version, formatversion.Latest), nil)
	}
	return c.runUpgrade(ctx, (*upgrade.Cluster).Upgrade, options)
}

// AbortUpgrade ends an interrupted RaiseFormatVersion. It fails with ErrFailedPrecondition once the upgrade is committed.
func (c *Client) AbortUpgrade(ctx context.Context, options ...UpgradeOption) error {
	return c.runUpgrade(ctx, (*upgrade.Cluster).Abort, options)
}

func (c *Client) runUpgrade(ctx context.Context, run func(*upgrade.Cluster, context.Context) error, options []UpgradeOption) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	cluster := &upgrade.Cluster{Router: c.router, DrainTimeout: upgrade.DefaultDrainTimeout}
	for _, option := range options {
		option.apply(cluster)
	}
	if err := run(cluster, ctx); err != nil {
		return convertError(ctx, err)
	}
	return nil
}
