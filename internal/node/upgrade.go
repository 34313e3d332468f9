package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func (n *node) addUpgradeRoutes(routes *server.Routes) {
	routes.Handle(reprisev1connect.NewUpgradeServiceHandler(upgradeService{n}, routes.HandlerOptions))
}

// upgradeService implements reprisev1connect.UpgradeServiceHandler.
type upgradeService struct{ *node }

// getActiveFormatVersion returns zero until the node has been a member of its group, which may still run the bridge.
func (n *node) getActiveFormatVersion() uint32 {
	if n.upgradeCommit == nil && !consensus.IsMember(disk.OS{}, n.config.DataDirectory, n.config.Topology.ClusterID, n.config.Self) {
		return 0
	}
	return formatversion.Latest
}

func (s upgradeService) GetNodeVersion(context.Context, *reprisev1.GetNodeVersionRequest) (*reprisev1.NodeVersion, error) {
	return &reprisev1.NodeVersion{
		Release: buildinfo.GetVersion(), MinFormatVersion: formatversion.Latest, MaxFormatVersion: formatversion.Latest,
		ActiveFormatVersion: s.getActiveFormatVersion(),
	}, nil
}

func (s upgradeService) GetUpgradeStatus(ctx context.Context, request *reprisev1.GetUpgradeStatusRequest) (*reprisev1.UpgradeStatus, error) {
	if s.config.Successor == "" {
		status := &reprisev1.UpgradeStatus{MaxFormatVersion: formatversion.Latest, ActiveFormatVersion: s.getActiveFormatVersion(), Commit: s.upgradeCommit}
		if status.Commit != nil && request.GetFormatVersion() == 0 {
			// The caller has missed two upgrades, and accepts only a commit of the first. No state matches this one, so it rebuilds itself.
			status.Commit = &reprisev1.UpgradeCommit{ClusterId: status.Commit.ClusterId, ConvertedHashes: []uint64{formatversion.TagConvertedHash(0, formatversion.Previous)}}
		}
		return status, nil
	}
	if s.upgrade.commit.Load() != nil { // The replica stops.
		return s.describeUpgrade(replica.UpgradeStatus{}), nil
	}
	if converted := s.upgrade.conversion.Load(); converted != nil && converted.status != nil {
		return s.describeUpgrade(*converted.status), nil
	}
	status, err := queryReplica(ctx, s.node, (*replica.Replica).GetUpgradeStatus)
	return server.EncodeResult(s.describeUpgrade(status), err)
}

// AdvanceUpgrade changes nothing without a successor, and then answers only once this node serves.
func (s upgradeService) AdvanceUpgrade(ctx context.Context, request *reprisev1.AdvanceUpgradeRequest) (*reprisev1.UpgradeStatus, error) {
	if s.config.Successor == "" {
		status, _ := s.GetUpgradeStatus(ctx, &reprisev1.GetUpgradeStatusRequest{FormatVersion: formatversion.Latest})
		return server.EncodeResult(callReplica(ctx, s.node, notLeader, func(r *replica.Replica, done func(*reprisev1.UpgradeStatus, *reprisev1.Error)) {
			done(status, rpc.ToAPIError(r.CheckServing()))
		}))
	}
	status, err := s.advanceUpgrade(ctx, &enginepb.PhaseChange{
		Phase: enginepb.UpgradePhase(request.Phase), Attempt: request.Attempt, Timeout: request.TimeoutMicros, ConvertedHashes: request.ConvertedHashes,
	})
	return server.EncodeResult(s.describeUpgrade(status), err)
}
