package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// conflictTimeout exceeds the interval at which a leader probes a group that does not answer.
	conflictTimeout  = 3 * time.Second
	maxConflictCount = 256
)

// conflictList remembers the nodes of this cluster whose last handshake had another number of groups.
type conflictList struct {
	mutex   sync.Mutex
	entries []timedConflict
}

type timedConflict struct {
	topology.Conflict
	time time.Time
}

func (c *conflictList) recordHandshake(local, remote hello) {
	if remote.clusterID != local.clusterID {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry timedConflict) bool { return entry.Node == remote.from })
	if remote.groupCount != local.groupCount {
		added := timedConflict{topology.Conflict{Node: remote.from, GroupCount: remote.groupCount}, time.Now()}
		c.entries = append(c.entries[max(0, len(c.entries)+1-maxConflictCount):], added)
	}
}

// ListTopologyConflicts returns each node that was recently refused for its number of groups, once.
func (t *Transport) ListTopologyConflicts() (conflicts []topology.Conflict) {
	t.conflicts.mutex.Lock()
	defer t.conflicts.mutex.Unlock()
	for _, entry := range t.conflicts.entries {
		if time.Since(entry.time) < conflictTimeout {
			conflicts = append(conflicts, entry.Conflict)
		}
	}
	return conflicts
}
