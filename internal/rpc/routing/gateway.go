package routing

import "github.com/gendry-freight/reprise/internal/rpc/indirect"

// SetGateway sends calls through the node at address, which forwards them. It is for a caller that reaches no address
// of the topology. "" ends that. It relays the calls for particular nodes.
func (r *Router) SetGateway(address string) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	r.setGatewayLocked(address)
}

// ReplaceGateway is SetGateway, unless there is no gateway.
func (r *Router) ReplaceGateway(address string) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if r.gatewayAddress != "" {
		r.setGatewayLocked(address)
	}
}

// GetGateway returns the address of the gateway, or "".
func (r *Router) GetGateway() string {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	return r.gatewayAddress
}

func (r *Router) setGatewayLocked(address string) {
	r.gatewayAddress = address
	if address == "" {
		r.config.Transport.SetSender(nil)
	} else {
		r.config.Transport.SetSender(indirect.NewGateway(address))
	}
	for _, members := range r.table.Load().groups {
		r.applyGatewayLocked(members)
	}
}

func (r *Router) applyGatewayLocked(members *group) {
	var gateway *watchdog
	if r.gatewayAddress != "" {
		gateway = new(watchdog)
		gateway.group = &group{index: members.index, watchdogs: []*watchdog{gateway}}
		gateway.setNode(r.config.Transport.NewForwarder(r.gatewayAddress, r.config.Topology.ClusterId, members.index))
	}
	members.gateway.Store(gateway)
}

// HasGateway reports whether calls go through the node of SetGateway.
func (r *Router) HasGateway() bool { return r.table.Load().groups[0].gateway.Load() != nil }
