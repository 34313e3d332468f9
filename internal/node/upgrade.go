package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
)

func (n *node) addUpgradeRoutes(routes *server.Routes) {
	routes.Handle(reprisev1connect.NewUpgradeServiceHandler(upgradeService{n}, routes.HandlerOptions))
}

// upgradeService implements reprisev1connect.UpgradeServiceHandler.
type upgradeService struct{ *node }

func (s upgradeService) GetNodeVersion(
	ctx context.Context, _ *reprisev1.GetNodeVersionRequest,
) (*reprisev1.NodeVersion, error) {
	activeVersion, err := queryReplica(ctx, s.node, func(r *replica.Replica) uint32 {
		return r.Upgrades.GetFormatVersion()
	})
	return server.EncodeResult(&reprisev1.NodeVersion{
		Release: buildinfo.GetVersion(), MinFormatVersion: formatversion.Min, MaxFormatVersion: formatversion.GetMax(), ActiveFormatVersion: activeVersion,
	}, err)
}

func (s upgradeService) RaiseFormatVersion(
	ctx context.Context, request *reprisev1.RaiseFormatVersionRequest,
) (*reprisev1.RaiseFormatVersionResponse, error) {
	activeVersion, err := callReplica(ctx, s.node, outcomeUnknown, func(r *replica.Replica, done func(uint32, *reprisev1.Error)) {
		r.Upgrades.RaiseFormatVersion(request.FormatVersion, replicaapi.ConvertError(done))
	})
	return server.EncodeResult(&reprisev1.RaiseFormatVersionResponse{ActiveFormatVersion: activeVersion}, err)
}
