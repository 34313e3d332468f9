package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/node/server"
)

func (n *node) addUpgradeRoutes(routes *server.Routes) {
	routes.Handle(reprisev1connect.NewUpgradeServiceHandler(upgradeService{}, routes.HandlerOptions))
}

// upgradeService implements reprisev1connect.UpgradeServiceHandler.
type upgradeService struct {
	reprisev1connect.UnimplementedUpgradeServiceHandler
}

func (s upgradeService) GetNodeVersion(
	_ context.Context, _ *reprisev1.GetNodeVersionRequest,
) (*reprisev1.NodeVersion, error) {
	return &reprisev1.NodeVersion{
		Release: buildinfo.GetVersion(), MinFormatVersion: formatversion.Latest, MaxFormatVersion: formatversion.Latest,
		ActiveFormatVersion: formatversion.Latest,
	}, nil
}
