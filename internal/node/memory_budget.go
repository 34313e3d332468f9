package node

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/gendry-freight/reprise/internal/replica/datastore"
)

// dataCacheDivisor is the ratio of the available memory to the cache of committed data. It is large because all nodes
// of a local cluster share one machine: the full caches of 20 nodes take less than a third of it.
const dataCacheDivisor = 64

// getAvailableMemoryBytes returns the least of the machine's memory, the cgroup's limit and GOMEMLIMIT, or 0 if all
// are unknown.
func getAvailableMemoryBytes() (byteCount uint64) {
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		byteCount = uint64(limit)
	}
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := getLimit(); err == nil && (byteCount == 0 || limit < byteCount) {
			byteCount = limit
		}
	}
	return byteCount
}

// getDataCacheBytes returns configuredBytes unless it is zero, and otherwise the default for this machine.
func getDataCacheBytes(configuredBytes int) int {
	if configuredBytes > 0 {
		return configuredBytes
	}
	return max(datastore.DefaultCacheBytes, int(getAvailableMemoryBytes()/dataCacheDivisor))
}
