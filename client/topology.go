package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// The client asks one node for the topology every maxRefreshInterval, and sooner after a failed request.
const (
	minRefreshInterval = 250 * time.Millisecond
	maxRefreshInterval = 5 * time.Second
	refreshTimeout     = 2 * time.Second
	// Behind a gateway, it tries one address of the topology per directProbeInterval.
	directProbeInterval = time.Second
)

// followTopology learns the addresses of replaced machines until the client is closed. seedAddresses stay among
// the sources, because a DNS name or a load balancer may outlast every machine.
func (c *Client) followTopology(seedAddresses []string) {
	for isCurrent, hasFailure := true, false; ; isCurrent = c.refreshTopology(seedAddresses, hasFailure, !isCurrent) {
		if !contexttime.Sleep(c.lifetime, minRefreshInterval) {
			return
		}
		if isCurrent {
			select {
			case <-c.lifetime.Done():
				return
			case <-c.router.GetFailureSignal():
				hasFailure = true
			case <-time.After(maxRefreshInterval - minRefreshInterval):
				hasFailure = false
			}
		}
	}
}

// refreshTopology reports whether a random node answered. It replaces one gateway by another only if hasFailure is set.
// isRetry means that the previous refresh has failed.
func (c *Client) refreshTopology(seedAddresses []string, hasFailure, isRetry bool) bool {
	addresses, gatewayAddress := seedAddresses, c.router.GetGateway()
	if gatewayAddress == "" {
		addresses = append(c.listNodeAddresses(), seedAddresses...)
	}
	index := rand.N(len(addresses))
	if gatewayAddress != "" && hasFailure && !isRetry {
		index = (1 + slices.IndexFunc(seedAddresses, func(seed string) bool {
			address, _ := parseAddress(seed)
			return address == gatewayAddress
		})) % len(seedAddresses)
	}
	address, err := parseAddress(addresses[index])
	if err != nil || !c.mergeTopologyOf(address) {
		return false
	}
	if hasFailure && address != gatewayAddress {
		c.router.ReplaceGateway(address)
	}
	return true
}

// leaveGateway ends the use of a gateway once another address of the topology answers. It runs beside followTopology, whose
// change of the gateway must not wait for unreachable addresses.
func (c *Client) leaveGateway() {
	for contexttime.Sleep(c.lifetime, directProbeInterval) {
		gatewayAddress := c.router.GetGateway()
		addresses := slices.DeleteFunc(c.listNodeAddresses(), func(address string) bool { return isSameAddress(address, gatewayAddress) })
		if len(addresses) > 0 && c.mergeTopologyOf(addresses[rand.N(len(addresses))]) {
			c.router.SetGateway("")
			return
		}
	}
}

func (c *Client) listNodeAddresses() (addresses []string) {
	for _, group := range c.GetTopology().Groups {
		if !group.GetIsRetired() {
			addresses = append(addresses, group.Addresses...)
		}
	}
	return addresses
}

// mergeTopologyOf reports whether the node at address has answered.
func (c *Client) mergeTopologyOf(address string) bool {
	ctx, cancel := context.WithTimeout(c.lifetime, refreshTimeout)
	defer cancel()
	topology, err := c.transport.NewNode(address, c.topology.ClusterId, 0).GetTopology(ctx, &reprisev1.GetTopologyRequest{})
	if err == nil {
		c.router.MergeTopology(topology)
	}
	return err == nil
}

// discoverTopology asks all addresses concurrently, so that a silent node costs no time. It also returns the
// address that has answered.
func discoverTopology(ctx context.Context, transport *rpc.Transport, addresses []string) (*reprisev1.Topology, string, error) {
	if len(addresses) == 0 {
		return nil, "", validation.NewError("addresses", "must not be empty")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		topology *reprisev1.Topology
		address  string
		err      error
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		address, err := parseAddress(address)
		if err != nil {
			return nil, "", err
		}
		go func() {
			topology, err := fetchTopology(ctx, transport.NewNode(address, "", 0))
			if err != nil {
				err = fmt.Errorf("%s: %w", address, err)
			}
			answers <- answer{topology, address, err}
		}()
	}
	var failures []error
	for range addresses {
		next := <-answers
		if next.err == nil {
			return next.topology, next.address, nil
		}
		failures = append(failures, next.err)
	}
	if !slices.ContainsFunc(failures, func(err error) bool { return rpc.DecodeError(err).Code != rpc.Unauthenticated }) {
		return nil, "", reprisev1.NewError(rpc.Unauthenticated, "%v", failures[0])
	}
	return nil, "", reprisev1.NewError(rpc.Unavailable, "no node returned the topology: %v", errors.Join(failures...))
}

// reachesTopology reports whether an address of the topology other than seedAddress answers. Otherwise seedAddress is a
// tunnel or a load balancer, and the only route to the cluster. A tunnel can have the address of its node.
func (c *Client) reachesTopology(ctx context.Context, seedAddress string) bool {
	isSeed := func(address string) bool { return isSameAddress(address, seedAddress) }
	var addresses, peerAddresses []string
	for _, group := range c.topology.Groups {
		addresses = append(addresses, group.Addresses...)
		if slices.ContainsFunc(group.Addresses, isSeed) {
			peerAddresses = group.Addresses
		}
	}
	addresses = slices.DeleteFunc(addresses, isSeed)
	if len(addresses) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	failures := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			// The seed's own group usually answers, which saves a connection to every node of a large cluster.
			if peerAddresses != nil && !slices.Contains(peerAddresses, address) && !contexttime.Sleep(ctx, minRefreshInterval) {
				failures <- ctx.Err()
				return
			}
			_, err := c.transport.NewNode(address, c.topology.ClusterId, 0).GetTopology(ctx, &reprisev1.GetTopologyRequest{})
			failures <- err
		}()
	}
	for range addresses {
		if err := <-failures; err == nil {
			return true
		}
	}
	return false
}

// isSameAddress reports whether a and b differ at most in their name for localhost.
func isSameAddress(a, b string) bool { return normalizeLocalhost(a) == normalizeLocalhost(b) }

func normalizeLocalhost(address string) string {
	if host, port, _ := net.SplitHostPort(address); host == "127.0.0.1" || host == "::1" || strings.EqualFold(host, "localhost") {
		return net.JoinHostPort("localhost", port)
	}
	return address
}

func fetchTopology(ctx context.Context, node *rpc.Node) (*reprisev1.Topology, error) {
	var backoff routing.Backoff
	var lastErr *reprisev1.Error
	for {
		attemptContext, cancel := context.WithTimeout(ctx, nodeTimeout)
		topology, err := node.GetTopology(attemptContext, &reprisev1.GetTopologyRequest{})
		cancel()
		if err == nil {
			return topology, checkTopology(topology)
		}
		if rpc.IsTLSMismatch(err) {
			return nil, reprisev1.NewError(rpc.Unauthenticated, "%s", rpc.DecodeError(err).Message)
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = rpc.DecodeError(err)
		}
		if !rpc.IsRetryable(lastErr) || !backoff.Wait(ctx, lastErr) {
			return nil, lastErr
		}
	}
}

func checkTopology(topology *reprisev1.Topology) error {
	if len(topology.Groups) == 0 {
		return errors.New("the topology has no group")
	}
	for index, group := range topology.Groups {
		if len(group.Addresses) == 0 {
			return fmt.Errorf("group %d of the topology has no node", index)
		}
	}
	return nil
}

func parseAddress(text string) (string, error) {
	address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(text), "http://"), "https://"), "/")
	if parsed, err := url.Parse(strings.TrimSpace(text)); err == nil && parsed.Hostname() != "" && parsed.Port() == "" {
		address += map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	}
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.ContainsAny(address, "/?#@ ") {
		return "", validation.NewError("address", "%q does not have the form host:port", text)
	}
	return address, nil
}
