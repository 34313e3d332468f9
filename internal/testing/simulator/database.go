package simulator

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/topology"
)

// checkLoopReads is violated by a read of a database on a loop, where it would stall a real replica.
const checkLoopReads checker.Check = "loop-read"

// getDataCacheBytes gives the replicas of a group caches for no value, a few values and all values, unless the settings
// have a size. Their state hashes show any result that depends on the cache.
func (n *Node) getDataCacheBytes() int {
	options, sizes := &n.cluster.options, [...]int{1, 512, 0}
	return cmp.Or(options.Settings.DataCacheBytes, sizes[(options.Seed+uint64(n.ID.Slot))%uint64(len(sizes))])
}

// getSettings gives each replica of a group another state_cache_bytes, from no row to all rows, unless the settings have a size.
func (n *Node) getSettings() topology.Settings {
	settings, sizes := n.cluster.options.Settings, [platform.GroupSize]int{1, 300, 2 << 10, 64 << 10, 0}
	settings.StateCacheBytes = cmp.Or(settings.StateCacheBytes, sizes[(n.cluster.options.Seed+uint64(n.ID.Slot))%platform.GroupSize])
	return settings
}

// checkedEngine opens databases that fail the run if a loop reads them.
type checkedEngine struct {
	kv.Engine
	node *Node
}

func (n *Node) newDatabaseEngine(fileSystem platform.FileSystem) kv.Engine {
	return checkedEngine{memorykv.NewEngine(fileSystem), n}
}

func (e checkedEngine) Open(directory string) (kv.Database, error) {
	return e.wrapDatabase(e.Engine.Open(directory))
}

func (e checkedEngine) Restore(checkpointDirectory, directory string) (kv.Database, error) {
	return e.wrapDatabase(e.node.alterLoadedCheckpoint(e.Engine.Restore(checkpointDirectory, directory)))
}

func (e checkedEngine) wrapDatabase(database kv.Database, err error) (kv.Database, error) {
	if err != nil {
		return nil, err
	}
	return checkedDatabase{database, e.node}, nil
}

type checkedDatabase struct {
	kv.Database
	node *Node
}

func (d checkedDatabase) Get(key []byte) ([]byte, error) {
	d.checkRead(key)
	return d.Database.Get(key)
}

func (d checkedDatabase) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	d.checkRead(start)
	return d.Database.Scan(start, end, visit)
}

// checkRead exempts a replica that is being opened, and one whose state a fault has altered.
func (d checkedDatabase) checkRead(key []byte) {
	n := d.node
	if !n.cluster.World.IsInJob() && n.GetReplica() != nil && n.loss.alteration == notAltered {
		checker.Fail(checkLoopReads, "node %v reads the key %q from a database on a loop", n.ID, key)
	}
}
