package routing

import "github.com/gendry-freight/reprise/internal/rpc/indirect"

// SetGateway sends calls through the node at address, which forwards them. It is for a caller that reaches no address
// of the topology. "" ends that. It relays the calls for particular nodes.
func (r *Router) SetGateway(address string) {
	if address == "" {
		r.gateways.Store(nil)
		r.config.Transport.SetSender(nil)
		return
	}
	r.config.Transport.SetSender(indirect.NewGateway(address))
	gateways := make([]*watchdog, len(r.groups))
	for index := range gateways {
		gateways[index] = &watchdog{group: &group{index: index, watchdogs: gateways[index : index+1]}}
		gateways[index].setNode(r.config.Transport.NewForwarder(address, r.config.Topology.ClusterId, index))
	}
	r.gateways.Store(&gateways)
}

// HasGateway reports whether calls go through the node of SetGateway.
func (r *Router) HasGateway() bool { return r.gateways.Load() != nil }
