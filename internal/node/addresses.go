package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/topology"
)

// A process owns its slot if it listens on the addresses that the cluster has for that slot. Only then does it run a
// replica, and only then do its peers accept it. journal/machine-replacement.md has the argument.

const (
	// generationFileName holds the generation under which the data directory was last used.
	generationFileName    = "generation"
	generationFileVersion = 1
)

func (n *node) getClusterAddresses() *topology.Topology {
	return registry.ApplyAddresses(n.config.Topology, n.registryStore.ListEntries(registry.AddressPrefix))
}

// listAddedGroups implements replica.Config.ListAddedGroups.
func (n *node) listAddedGroups() (groups []int) {
	for index, group := range n.getClusterAddresses().Groups {
		if group.IsAdded && !group.IsRetired {
			groups = append(groups, index)
		}
	}
	return groups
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
	return "this process " + topology.DescribeForeignAddress(n.config.Self, n.addresses.Client, clientAddress)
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
	api.SetOwnAddresses(addresses.GetNode(self))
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
