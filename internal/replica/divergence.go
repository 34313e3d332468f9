package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// Each status carries reportedHashCount state hashes, and retainedHashCount are kept of each replica.
	reportedHashCount = 4
	retainedHashCount = 1024
	// reloadTimeout is how long a replica whose state may be damaged waits for a majority that would justify a rebuild.
	// It then restarts from its disk, which discards nothing and removes damage that is only in memory.
	reloadTimeout = 3 * time.Second
)

// errNoCommonHash means that the group can confirm no output.
var errNoCommonHash = errors.New("the group has no common state hash")

// divergenceDetector compares this replica's state hashes with those of its peers, and decides when the replica is
// rebuilt from its peers or reloaded from its disk.
type divergenceDetector struct {
	environment
	statuses    *peerStatuses
	alarms      *alarmSet
	stopServing func()

	// hashes has the state hashes of each slot, in order of index.
	hashes [platform.GroupSize][]*peerpb.StateHash
	// isDiverged is final: the replica no longer serves, and waits until it may be rebuilt.
	isDiverged      bool
	divergenceTime  time.Duration
	divergenceIndex uint64
	// failedIndex is the entry at which Apply has panicked, or zero. It implies isDiverged.
	failedIndex uint64
	// reloadTime is when the replica restarts if its state may still be damaged.
	reloadTime time.Duration
}

// newDivergenceDetector returns a detector that calls stopServing when it finds a divergence.
func newDivergenceDetector(
	env environment, statuses *peerStatuses, alarms *alarmSet, stopServing func(),
) *divergenceDetector {
	return &divergenceDetector{
		environment: env, statuses: statuses, alarms: alarms, stopServing: stopServing,
		reloadTime: env.loop.Now() + reloadTimeout,
	}
}

func (d *divergenceDetector) recordOwnHash(index, hash uint64) {
	d.addHash(d.self.Slot, &peerpb.StateHash{Index: index, Hash: hash})
}

// forgetOwnHashes is called when a snapshot replaces the state. As after a restart, damage in the previous state is then
// no reason for a rebuild, unless it has reached the history, which checks itself against the new state.
func (d *divergenceDetector) forgetOwnHashes() { d.hashes[d.self.Slot] = nil }

func (d *divergenceDetector) recordPeerHashes(slot int, hashes []*peerpb.StateHash) {
	if len(hashes) == 0 {
		// The peer has restarted, and may have been rebuilt.
		d.hashes[slot] = nil
	}
	for _, hash := range hashes {
		d.addHash(slot, hash)
	}
}

func (d *divergenceDetector) addHash(slot int, hash *peerpb.StateHash) {
	if hashes := d.hashes[slot]; len(hashes) == 0 || hashes[len(hashes)-1].Index < hash.Index {
		d.hashes[slot] = append(getLastElements(hashes, retainedHashCount-1), hash)
	}
}

func (d *divergenceDetector) listLatestHashes(slot, maxCount int) []*peerpb.StateHash {
	return getLastElements(d.hashes[slot], maxCount)
}

func (d *divergenceDetector) findHash(slot int, index uint64) (hash uint64, exists bool) {
	position, exists := slices.BinarySearchFunc(d.hashes[slot], index, func(hash *peerpb.StateHash, index uint64) int {
		return cmp.Compare(hash.Index, index)
	})
	if !exists {
		return 0, false
	}
	return d.hashes[slot][position].Hash, true
}

// listHashes returns those that the replicas have reported for an index.
func (d *divergenceDetector) listHashes(index uint64) (hashes []uint64) {
	for slot := range d.hashes {
		if hash, exists := d.findHash(slot, index); exists {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// findCommonHash returns a hash that replicaCount replicas have reported for an index.
func (d *divergenceDetector) findCommonHash(index uint64, replicaCount int) (uint64, bool) {
	hashes := d.listHashes(index)
	slices.Sort(hashes)
	for i := replicaCount - 1; i < len(hashes); i++ {
		if hashes[i] == hashes[i-replicaCount+1] {
			return hashes[i], true
		}
	}
	return 0, false
}

// isConfirmedAt reports whether a peer has had this replica's state hash after the entry at index.
func (d *divergenceDetector) isConfirmedAt(index uint64) bool {
	ownHash, hasOwnHash := d.findHash(d.self.Slot, index)
	return hasOwnHash && d.hasPeerHash(index, ownHash)
}

// hasPeerHash reports whether a peer has had hash after the entry at index.
func (d *divergenceDetector) hasPeerHash(index, hash uint64) bool {
	for slot := range d.hashes {
		if peerHash, exists := d.findHash(slot, index); exists && peerHash == hash && slot != d.self.Slot {
			return true
		}
	}
	return false
}

func (d *divergenceDetector) recordApplyFailure(index uint64, failure any) {
	d.failedIndex = index
	d.markDiverged(index, fmt.Sprintf("applying log entry %d has failed: %v", index, failure))
}

func (d *divergenceDetector) hasApplyFailed() bool { return d.failedIndex != 0 }

func (d *divergenceDetector) markDiverged(index uint64, cause string) {
	d.isDiverged, d.divergenceTime, d.divergenceIndex = true, d.loop.Now(), index
	d.alarms.raiseAlarm(alarmDiverged, permanentAlarmDuration, cause)
	d.stopServing()
}

// handleTick returns an error if the replica must be replaced. The error matches platform.ErrCorrupt for a rebuild.
func (d *divergenceDetector) handleTick() error {
	d.compareWithMajority()
	suspicion := d.findSuspicion()
	if errors.Is(suspicion, errNoCommonHash) && !d.isDiverged {
		d.alarms.raiseAlarm(alarmDiverged, statusTimeout, suspicion.Error()+"; each reloads its state from its disk, see docs/recovery.md")
	}
	switch now := d.loop.Now(); {
	case d.isDiverged && (!d.hasApplyFailed() || d.hasMajorityPassed(d.failedIndex)) && d.mayRebuild():
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, d.alarms.getCause(alarmDiverged))
	case !d.hasApplyFailed() && (d.isDiverged || suspicion == nil):
		d.reloadTime = now + reloadTimeout
		return nil
	case now < d.reloadTime:
		return nil
	case d.hasApplyFailed():
		return d.alarms.getCause(alarmDiverged)
	default:
		return suspicion
	}
}

// compareWithMajority uses the latest index for which a majority has one hash.
func (d *divergenceDetector) compareWithMajority() {
	for _, own := range slices.Backward(d.hashes[d.self.Slot]) {
		majorityHash, isKnown := d.findCommonHash(own.Index, platform.Majority)
		if !isKnown {
			continue
		}
		if majorityHash != own.Hash && !d.isDiverged {
			d.markDiverged(own.Index, fmt.Sprintf("the state hash at log index %d is %016x, but the majority's is %016x",
				own.Index, own.Hash, majorityHash))
		}
		return
	}
}

// hasMajorityPassed reports whether a majority of the group has applied the entry at index and still serves.
func (d *divergenceDetector) hasMajorityPassed(index uint64) bool {
	return d.statuses.countPeers(func(status *peerpb.Status) bool {
		hashes := status.StateHashes
		return !status.Diverged && len(hashes) > 0 && hashes[len(hashes)-1].Index >= index
	}) >= platform.Majority
}

// findSuspicion returns why the replica should be reloaded although no majority has another hash, or nil. With two nodes
// down, no majority can have one. It uses the latest index at which two replicas agree, or a majority has reported.
func (d *divergenceDetector) findSuspicion() error {
	for _, own := range slices.Backward(d.hashes[d.self.Slot]) {
		if _, exists := d.findCommonHash(own.Index, 2); exists {
			if d.isConfirmedAt(own.Index) {
				return nil
			}
			return errors.New("two peers agree on a state hash that differs from this replica's")
		}
		if hashCount := len(d.listHashes(own.Index)); hashCount >= platform.Majority {
			return fmt.Errorf("%w: %d replicas have different ones at log index %d", errNoCommonHash, hashCount, own.Index)
		}
	}
	return nil
}

// mayRebuild lets one replica at a time give up its vote, and only while a majority of healthy voters is up.
// Each peer must have echoed a status that reports this divergence. Of two replicas that diverge at the same
// time, each therefore knows of the other before it acts, and the lower slot is rebuilt first.
func (d *divergenceDetector) mayRebuild() bool {
	for slot := range platform.GroupSize {
		status := d.statuses.getStatus(slot)
		if status == nil {
			continue
		}
		// A peer that does not receive this replica's statuses delays the rebuild by at most statusTimeout.
		isInformed := time.Duration(status.EchoedMonotonicTime) >= d.divergenceTime ||
			d.loop.Now()-d.divergenceTime > statusTimeout
		if !isInformed || !status.Voter || (status.Diverged && slot < d.self.Slot) {
			return false
		}
	}
	return d.statuses.countHistoryCopies(d.divergenceIndex) >= platform.Majority
}
