package upgrade

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// checkAddresses fails if two answering nodes would refuse each other after the conversion, by topology.Node.CheckSender.
func (c *Cluster) checkAddresses(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, minorityTimeout)
	defer cancel()
	ids := listNodes(c.groups)
	views := make([]*reprisev1.Topology, len(ids))
	var calls errgroup.Group
	for index := range views {
		calls.Go(func() (err error) {
			views[index], err = routing.GetNodeClient(c.Router, ids[index], reprisev1connect.NewRepriseServiceClient).
				GetTopology(ctx, &reprisev1.GetTopologyRequest{})
			return err
		})
	}
	_ = calls.Wait() // The conversion ignores the nodes that do not answer.
	for senderIndex, senderView := range views {
		sender := ids[senderIndex]
		ownAddress := findAddress(senderView, sender)
		for receiverIndex, receiverView := range views {
			address := findAddress(receiverView, sender)
			if ownAddress != "" && address != "" && !strings.EqualFold(address, ownAddress) {
				return reprisev1.NewError(rpc.FailedPrecondition, "node %v has the client address %s, but node %v has %s for it and would refuse it "+
					"after the conversion; spell each address alike in all topology files, and restart the nodes whose file has changed",
					sender, ownAddress, ids[receiverIndex], address)
			}
		}
	}
	return nil
}

func findAddress(view *reprisev1.Topology, id platform.NodeID) string {
	if groups := view.GetGroups(); id.Group < len(groups) && id.Slot < len(groups[id.Group].Addresses) {
		return groups[id.Group].Addresses[id.Slot]
	}
	return ""
}
