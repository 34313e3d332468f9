package client

import (
	"context"
	"sync"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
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
	versions := make([]NodeVersion, c.router.GetGroupCount()*platform.GroupSize)
	var calls sync.WaitGroup
	for index := range versions {
		calls.Go(func() {
			versions[index] = c.getNodeVersion(ctx, platform.NodeID{Group: index / platform.GroupSize, Slot: index % platform.GroupSize})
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

// RaiseFormatVersion makes version the active format version of every group that has a lower one. That cannot be
// undone. It fails with ErrFailedPrecondition unless every node of every group is running and supports version.
// After an error some groups may have the new version; repeating the call is safe.
func (c *Client) RaiseFormatVersion(ctx context.Context, version uint32) error {
	for _, node := range c.ListNodeVersions(ctx) {
		if node.Failure != "" {
			return newError(reprisev1.NewError(rpc.FailedPrecondition, "node %d/%d has not reported its format versions: %s", node.Group, node.Slot, node.Failure), nil)
		}
		if version > node.MaxFormatVersion {
			return newError(reprisev1.NewError(rpc.FailedPrecondition, "version is %d, but node %d/%d supports at most %d", version, node.Group, node.Slot, node.MaxFormatVersion), nil)
		}
	}
	_, err := callAllLeaders(ctx, c, reprisev1connect.NewUpgradeServiceClient, reprisev1connect.UpgradeServiceClient.RaiseFormatVersion,
		&reprisev1.RaiseFormatVersionRequest{FormatVersion: version})
	return err
}
