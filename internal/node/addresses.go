package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// A process owns its slot if it listens on the addresses that the cluster has for that slot. Only then does it run a
// replica. journal/machine-replacement.md has the argument.

const (
	// generationFileName holds the generation under which the data directory was last used.
	generationFileName    = "generation"
	generationFileVersion = 1
	// addressCheckTimeout is how long a starting node waits for a peer's view of its address.
	addressCheckTimeout = 300 * time.Millisecond
	// emptyNodeAddressCheckTimeout replaces it for a node without a replica, which cannot join without its peers.
	emptyNodeAddressCheckTimeout = 10 * time.Second
)

func (n *node) getClusterAddresses() *topology.Topology {
	return registry.ApplyAddresses(n.config.Topology, n.registryStore.ListEntries(registry.AddressPrefix))
}

// selectOwnAddresses returns those of the topology file, unless the data directory has served under the registry's.
func (n *node) selectOwnAddresses() (topology.Node, error) {
	registered := n.getClusterAddresses().GetNode(n.config.Self)
	data, _, err := disk.ReadChecksummedFile(disk.OS{}, filepath.Join(n.config.DataDirectory, generationFileName), generationFileVersion)
	switch {
	case err == nil && string(data) == strconv.FormatInt(registered.Generation, 10):
		return registered, nil
	case errors.Is(err, platform.ErrUnsupportedFormat):
		return topology.Node{}, err
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		n.config.Logger.Warn("ignoring a damaged file", "name", generationFileName, "error", err)
	}
	return n.config.Topology.GetNode(n.config.Self), nil
}

func (n *node) describeForeignAddress(clientAddress string) string {
	return fmt.Sprintf("this process listens on %s, but the cluster has node %v at %s; if its machine was replaced, stop it; "+
		"if it is the replacement, run 'reprise cluster replace', and start it with the topology file that this updates", n.addresses.Client, n.config.Self, clientAddress)
}

// checkOwnCertificate returns an error if the registry has a later certificate for this node's slot.
func (n *node) checkOwnCertificate() error {
	if n.credentials == nil {
		return nil
	}
	if err := n.credentials.CheckOwnCertificate(); err != nil {
		return fmt.Errorf("%w; if its machine was replaced, stop it; otherwise run 'reprise credentials renew'", err)
	}
	return nil
}

// applyAddresses passes the registry's addresses on. It returns a channel that is closed when they may have changed.
func (n *node) applyAddresses(api *server.Server) <-chan struct{} {
	changed, self := n.registryStore.GetChangeSignal(), n.config.Self
	addresses := n.getClusterAddresses()
	api.SetAddresses(addresses)
	if registered := addresses.GetNode(self); !registered.HasSameAddresses(n.addresses) {
		api.SetRefusal(n.describeForeignAddress(registered.Client))
		addresses.Groups[self.Group].Nodes[self.Slot] = n.addresses
	} else if err := n.checkOwnCertificate(); err != nil {
		api.SetRefusal(err.Error())
	} else if addresses.Groups[self.Group].IsRetired {
		api.SetRefusal(fmt.Sprintf("group %d is retired; stop this node", self.Group))
	} else {
		api.SetRefusal("")
		if registered.Generation != 0 {
			data := strconv.AppendInt(nil, registered.Generation, 10)
			if err := disk.WriteChecksummedFile(disk.OS{}, filepath.Join(n.config.DataDirectory, generationFileName), generationFileVersion, data); err != nil {
				n.config.Logger.Warn("storing the generation failed", "error", err)
			}
		}
	}
	n.transport.SetAddresses(addresses)
	return changed
}

var errAddressesOutdated = errors.New("the cluster and the topology file agree on other addresses for this node")

// followAddresses calls applyAddresses after each change, until ctx ends or it returns errAddressesOutdated.
func (n *node) followAddresses(ctx context.Context, api *server.Server, changed <-chan struct{}) error {
	inFile := n.config.Topology.GetNode(n.config.Self)
	for wasRetired := false; ; {
		var renewalCheck <-chan time.Time
		wasRetired = wasRetired || n.checkOwnCertificate() != nil
		if wasRetired {
			renewalCheck = time.After(certificateReloadInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-renewalCheck:
			wasRetired = n.checkOwnCertificate() != nil
		}
		changed = n.applyAddresses(api)
		if !inFile.HasSameAddresses(n.addresses) && inFile.HasSameAddresses(n.getClusterAddresses().GetNode(n.config.Self)) {
			return errAddressesOutdated
		}
	}
}

// checkSlotOwnership returns an error if another process may own the slot. Without an entry in the registry it asks the
// peers, so that a machine with an edited topology file does not join beside the one that it is meant to replace.
func (n *node) checkSlotOwnership(ctx context.Context) error {
	self := n.config.Self
	if registered := n.getClusterAddresses().GetNode(self); !registered.HasSameAddresses(n.addresses) {
		return errors.New(n.describeForeignAddress(registered.Client))
	} else if err := n.checkOwnCertificate(); err != nil || registered.Generation != 0 {
		return err
	}
	timeout, missingCount := addressCheckTimeout, 1
	if hasIdentity, err := consensus.HasIdentity(disk.OS{}, n.config.DataDirectory); err == nil && !hasIdentity {
		// One confirmation may come from another new machine with the same edited file.
		timeout, missingCount = emptyNodeAddressCheckTimeout, platform.Majority
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		slot     int
		topology *reprisev1.Topology
		isMember bool
	}
	answers := make(chan answer, platform.GroupSize)
	for offset := 1; offset < platform.GroupSize; offset++ {
		peer := platform.NodeID{Group: self.Group, Slot: (self.Slot + offset) % platform.GroupSize}
		go func() { answers <- answer{peer.Slot, n.requestTopology(ctx, peer), n.hasJoinedGroup(ctx, peer)} }()
	}
	for range platform.GroupSize - 1 {
		// A peer that does not answer neither raises nor withdraws an objection.
		next := <-answers
		if groups := next.topology.GetGroups(); self.Group < len(groups) && self.Slot < len(groups[self.Group].Addresses) {
			address := groups[self.Group].Addresses[self.Slot]
			if address != n.addresses.Client {
				n.addressObjections[next.slot] = errors.New(n.describeForeignAddress(address))
				continue
			}
			n.addressObjections[next.slot] = nil
			if next.isMember {
				missingCount--
			}
			if missingCount == 0 {
				clear(n.addressObjections[:])
				return nil
			}
		}
	}
	return cmp.Or(n.addressObjections[:]...)
}

// hasJoinedGroup reports whether peer has heard of an election. A new machine that runs no replica has not.
func (n *node) hasJoinedGroup(ctx context.Context, peer platform.NodeID) bool {
	status, _ := routing.GetNodeClient(n.router, peer, reprisev1connect.NewAdminServiceClient).GetNodeStatus(ctx, &reprisev1.GetNodeStatusRequest{})
	return status.GetTerm() > 0
}

// requestTopology returns nil if peer refuses the call, or ctx ends. It repeats a call that fails slowly, because a
// dial's timeout can be shorter than that of ctx.
func (n *node) requestTopology(ctx context.Context, peer platform.NodeID) *reprisev1.Topology {
	for {
		startTime := time.Now()
		answer, err := routing.GetNodeClient(n.router, peer, reprisev1connect.NewRepriseServiceClient).GetTopology(ctx, &reprisev1.GetTopologyRequest{})
		if err == nil || ctx.Err() != nil || time.Since(startTime) < addressCheckTimeout {
			return answer
		}
	}
}

// waitUntilSlotIsOwned returns false if ctx ends first.
func (n *node) waitUntilSlotIsOwned(ctx context.Context) bool {
	for lastReason := ""; ; {
		changed := n.registryStore.GetChangeSignal()
		err := n.checkSlotOwnership(ctx)
		n.ownsSlot.Store(err == nil && ctx.Err() == nil)
		if err == nil {
			return ctx.Err() == nil
		}
		if err.Error() != lastReason {
			lastReason = err.Error()
			n.lastFailure.Store(new(lastReason))
			n.config.Logger.Error("not running a replica", "cause", err)
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		case <-time.After(restartDelay):
		}
	}
}

// waitUntilReplaced returns true once the registry has other addresses for this node, or false when ctx ends.
func (n *node) waitUntilReplaced(ctx context.Context) bool {
	for {
		changed := n.registryStore.GetChangeSignal()
		if !n.getClusterAddresses().GetNode(n.config.Self).HasSameAddresses(n.addresses) || n.checkOwnCertificate() != nil {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
}
