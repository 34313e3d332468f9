package replica

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// reloadDelay is how long a replica that doubts its state waits for a majority that would justify a rebuild. It then
// restarts from its disk, which discards nothing and removes damage that is only in memory.
const reloadDelay = 3 * time.Second

// applyEntry returns nil if Apply has panicked. The replica then applies and serves nothing, but keeps its vote:
// only its peers can tell damaged state from a bug, which would stop them all and must not erase their data.
func (g *groupMonitor) applyEntry(index uint64, entry *enginepb.Entry) *engine.Result {
	defer func() {
		failure := recover()
		if err, isError := failure.(error); isError && errors.Is(err, platform.ErrDamagedMemory) {
			g.stopForReplacement(err)
		} else if failure != nil {
			g.config.Logger.Error("Apply has panicked", "index", index, "failure", failure, "stack", string(debug.Stack()))
			g.failedIndex = index
			g.markDiverged(fmt.Sprintf("applying log entry %d has failed: %v", index, failure))
		}
	}()
	return g.state.Apply(entry)
}

// hasMajorityPassed reports whether a majority of the group has applied the entry at index and still serves.
func (g *groupMonitor) hasMajorityPassed(index uint64) bool {
	return g.countPeers(func(status *peerpb.Status) bool {
		hashes := status.StateHashes
		return !status.Diverged && len(hashes) > 0 && hashes[len(hashes)-1].Index >= index
	}) >= platform.Majority
}

// isOutvoted reports whether the latest hash on which two replicas agree is not this replica's. With two nodes
// down, no majority can say more.
func (g *groupMonitor) isOutvoted() bool {
	for _, own := range slices.Backward(g.members[g.config.Self.Slot].stateHashes) {
		if _, exists := g.findCommonHash(own.Index, 2); exists {
			return !g.isConfirmedAt(own.Index)
		}
	}
	return false
}

func (g *groupMonitor) reloadDoubtfulState() {
	now := g.config.Loop.Now()
	switch {
	case g.failedIndex == 0 && (g.isDiverged || !g.isOutvoted()):
		g.reloadTime = now + reloadDelay
	case now < g.reloadTime:
	case g.failedIndex != 0:
		g.stopForReplacement(errors.New(g.getAlarm(alarmDiverged)))
	default:
		g.stopForReplacement(errors.New("two peers agree on a state hash that differs from this replica's"))
	}
}
