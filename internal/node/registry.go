package node

import (
	"github.com/gendry-freight/reprise/internal/auth/registry"
)

// openRegistryStore keeps the registry's runtime file beside the marker, which has the same purpose for the log.
func openRegistryStore(config Config, located directoryMarker) (*registry.Store, error) {
	return registry.OpenStore(registry.StoreConfig{
		ClusterID: config.Topology.ClusterID, DataDirectory: config.DataDirectory,
		RuntimePath: located.path + ".registry", BootID: located.bootID, Logger: config.Logger,
	})
}
