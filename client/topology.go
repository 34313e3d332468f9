package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// The client asks one node for the topology every maxRefreshInterval, and sooner after a failed request.
const (
	minRefreshInterval = 250 * time.Millisecond
	maxRefreshInterval = 5 * time.Second
	refreshTimeout     = 2 * time.Second
)

// followTopology learns the addresses of replaced machines until the client is closed. seedAddresses stay among
// the sources, because a DNS name or a load balancer may outlast every machine.
func (c *Client) followTopology(seedAddresses []string) {
	for isCurrent := true; ; isCurrent = c.refreshTopology(seedAddresses) {
		select {
		case <-c.lifetime.Done():
			return
		case <-time.After(minRefreshInterval):
		}
		if isCurrent {
			select {
			case <-c.lifetime.Done():
				return
			case <-c.router.GetFailureSignal():
			case <-time.After(maxRefreshInterval - minRefreshInterval):
			}
		}
	}
}

// refreshTopology reports whether a random node answered.
func (c *Client) refreshTopology(seedAddresses []string) bool {
	addresses := slices.Clone(seedAddresses)
	for _, group := range c.GetTopology().Groups {
		addresses = append(addresses, group.Addresses...)
	}
	address, err := parseAddress(addresses[rand.N(len(addresses))])
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(c.lifetime, refreshTimeout)
	defer cancel()
	topology, err := c.transport.NewNode(address, c.topology.ClusterId, 0).GetTopology(ctx, &reprisev1.GetTopologyRequest{})
	if err == nil {
		c.router.MergeTopology(topology)
	}
	return err == nil
}
