package node

import (
	"log/slog"

	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// openRegistryStore keeps the registry's runtime file beside the marker, which has the same purpose for the log.
func openRegistryStore(config Config, located directoryMarker) (*registry.Store, error) {
	return registry.OpenStore(registry.StoreConfig{
		ClusterID: config.Topology.ClusterID, DataDirectory: config.DataDirectory,
		RuntimePath: located.path + ".registry", BootID: located.bootID, Logger: config.Logger,
	})
}

// listRegistryFiles returns the names of the registry's files in the data directory, unless they belong to another
// cluster. A restore keeps them, because even an empty node stores revocations and retired certificates.
func listRegistryFiles(config Config) []string {
	_, err := registry.OpenStore(registry.StoreConfig{
		ClusterID: config.Topology.ClusterID, DataDirectory: config.DataDirectory, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil
	}
	return []string{registry.FileName, registry.FileName + disk.TemporarySuffix}
}
