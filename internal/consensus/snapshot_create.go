package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// The log that a leader retains for a lagging follower is limited to the larger of these multiples
	// of Config.SnapshotLogBytes and of the snapshot's size.
	retainedIntervals     = 16
	retainedSnapshotSizes = 4
	// A snapshot is due once the entries after the last one have taken minApplyDuration to apply. A restart replays them in
	// about half that time. A large snapshot waits a second for each snapshotBytesPerApplySecond instead, which keeps its cost
	// near a fifteenth of that of Apply (journal/snapshot-cost.md).
	minApplyDuration            = 4 * time.Second
	snapshotBytesPerApplySecond = 4 << 20
	// A snapshot links a segment, and reads only its footer and the hashes of its rows.
	segmentCostDivisor = 256
)

// snapshotState holds the snapshots of a node.
//
// Invariants: the log starts at or before latest, and latest is not above the applied index once it is
// loaded. The application writes or loads one snapshot at a time.
type snapshotState struct {
	store snapshot.Store
	// lastName is the highest name in use.
	lastName string
	// latest is nil if there is no snapshot.
	latest      *snapshot.Manifest
	latestBytes int64
	// latestCostBytes is the part of latestBytes that each snapshot writes or verifies again.
	latestCostBytes int64
	// jitterPercent lengthens the present interval, so that the replicas do not write their snapshots at the same time.
	jitterPercent int64
	// requestedIndex is the index that the application, a peer or the replay time requires of latest.
	requestedIndex uint64
	// retainedIndex, unless nil, is the argument of Client.RetainLogAfter.
	retainedIndex *uint64
	// maxLogBytes is the argument of Client.LimitLog. latestTick is when latest was set.
	maxLogBytes int64
	latestTick  int
	// termEnds and termDigests are those of SnapshotManifest as of the applied entry.
	termEnds    []*consensuspb.LogPosition
	termDigests termDigests
	// retired are the older snapshots, which are deleted when no follower downloads them.
	retired []*snapshot.Manifest

	isWriting    bool
	isCompacting bool
	// isSuspect means that a follower could not use latest. It is not offered again until it is replaced.
	isSuspect   bool
	isVerifying bool
	// fault is why the last attempt to write a snapshot failed. The next one waits for retryTick.
	fault      string
	retryTick  int
	unloadable unloadableSnapshots

	incoming *incomingSnapshot
	outgoing []*outgoingSnapshot
}

// getRetainedLogBytes weighs the log against a snapshot for catching up: replaying a byte of log takes several times as
// long as loading a byte of snapshot.
func (n *Node) getRetainedLogBytes() int64 {
	return max(n.config.SnapshotLogBytes, n.snapshots.latestBytes/3) / 2
}

func (n *Node) setLatestSnapshot(manifest *snapshot.Manifest) {
	s := &n.snapshots
	if s.latest != nil {
		s.retired = append(s.retired, s.latest)
	}
	s.latest, s.latestBytes, s.isSuspect, s.fault = manifest, snapshot.GetTotalBytes(manifest), false, ""
	s.latestCostBytes = snapshot.GetTotalBytes(snapshot.RemoveSegments(manifest))
	s.latestCostBytes += (s.latestBytes - s.latestCostBytes) / segmentCostDivisor
	s.unloadable, s.latestTick = unloadableSnapshots{}, n.tickCount
	s.jitterPercent = n.stage.Random().Int64N(51)
}

func (s *snapshotState) limitLogBytes(byteCount int64) int64 {
	return min(byteCount, cmp.Or(s.maxLogBytes, byteCount))
}

func (s *snapshotState) addJitter(interval int64) int64 {
	return interval + interval/100*s.jitterPercent
}

func (n *Node) requestSnapshot(index uint64) {
	n.snapshots.requestedIndex = max(n.snapshots.requestedIndex, index)
}

func (n *Node) removeSnapshot(name string) {
	store := n.snapshots.store
	n.submitCleanup(func() error { return store.Remove(name) })
}

func (n *Node) tickSnapshots() {
	if !n.isLoaded || n.haltReason != "" {
		return
	}
	s := &n.snapshots
	n.prepareIncomingSnapshot()
	n.reportIncomingProgress()
	n.expireOutgoingSnapshots()
	s.retired = slices.DeleteFunc(s.retired, func(manifest *snapshot.Manifest) bool {
		isPinned := slices.ContainsFunc(s.outgoing, func(o *outgoingSnapshot) bool { return o.manifest == manifest })
		if !isPinned {
			n.removeSnapshot(manifest.Name)
		}
		return !isPinned
	})
	if s.incoming != nil || s.isVerifying || n.tickCount < s.retryTick {
		return
	}
	n.compactLog()
	if !s.isWriting && n.tickCount > s.retryTick+n.electionTicks {
		s.fault = "" // The operation would have failed again by now.
	}
	appliedBytes := n.log.GetBytesAfter(s.latest.GetIndex()) - n.log.GetBytesAfter(n.applied.index)
	maxApplyDuration := max(minApplyDuration, time.Duration(s.latestCostBytes/snapshotBytesPerApplySecond)*time.Second)
	if !s.isWriting && int64(n.readiness.applyDuration) >= s.addJitter(int64(maxApplyDuration)) {
		n.requestSnapshot(n.readiness.appliedIndex)
	}
	if !s.isWriting && s.maxLogBytes > 0 && n.tickCount-s.latestTick >= n.config.countTicks(maxApplyDuration) {
		n.requestSnapshot(n.readiness.appliedIndex)
	}
	isDue := appliedBytes >= s.addJitter(s.limitLogBytes(max(n.config.SnapshotLogBytes, s.latestCostBytes/3))) || s.isSuspect || s.latest.GetIndex() < s.requestedIndex
	if isDue && !s.isWriting && n.damageReason == "" {
		n.startSnapshot()
	}
}

// generateSnapshotName returns a name that takes precedence, after a crash, over all earlier ones.
func (n *Node) generateSnapshotName() string {
	n.snapshots.lastName = snapshot.GetNextName(n.snapshots.lastName, n.stage.Random().Uint64())
	return n.snapshots.lastName
}

func (n *Node) startSnapshot() {
	n.snapshots.isWriting = true
	store, manifest := n.snapshots.store, &snapshot.Manifest{Name: n.generateSnapshotName()}
	n.stage.Submit(platform.QueueSnapshot, func() func() {
		if err := store.CreateStagingDirectory(manifest.Name); err != nil {
			return func() { n.finishSnapshot(manifest, err) }
		}
		return func() { n.writeSnapshot(manifest) }
	})
}

func (n *Node) writeSnapshot(manifest *snapshot.Manifest) {
	if n.haltReason != "" {
		return
	}
	store, previous := n.snapshots.store, n.snapshots.latest
	sealSnapshot := func(err error) {
		if n.haltReason != "" {
			err = snapshot.ErrCanceled
		}
		if err != nil {
			n.finishSnapshot(manifest, err)
			return
		}
		manifest.TermEnds = n.listTermEndsBefore(manifest.Term)
		manifest.TermDigests = n.snapshots.termDigests.listUpTo(manifest.Term)
		n.stage.Submit(platform.QueueSnapshot, func() func() {
			err := store.Seal(manifest, previous, n.config.verifySnapshot)
			if errors.Is(err, snapshot.ErrDamagedSegment) && n.config.HandleDamagedSegment != nil {
				n.config.HandleDamagedSegment(err)
			}
			return func() { n.finishSnapshot(manifest, err) }
		})
	}
	directory := store.GetStagingDirectory(manifest.Name)
	n.deliverCallback(func(c *Client) { c.writeSnapshot(directory, manifest, sealSnapshot) })
}

func (n *Node) finishSnapshot(manifest *snapshot.Manifest, err error) {
	s := &n.snapshots
	s.isWriting = false
	switch {
	case err == nil:
		n.setLatestSnapshot(manifest)
		n.logger.Info("wrote snapshot", "index", manifest.Index, "bytes", s.latestBytes, "file_count", len(manifest.Files))
	case errors.Is(err, errUnloadableSnapshot):
		n.handleUnloadableSnapshot(manifest, err)
	case errors.Is(err, platform.ErrCorrupt) && !errors.Is(err, snapshot.ErrDamagedSegment):
		n.haltReplica(err, n.applied.index)
	case errors.Is(err, snapshot.ErrCanceled):
		n.removeSnapshot(manifest.Name)
	default:
		n.recordSnapshotFault(fmt.Errorf("the snapshot cannot be written: %w", err))
		n.removeSnapshot(manifest.Name)
	}
	n.loadIncomingSnapshot()
}

func (n *Node) recordSnapshotFault(err error) {
	n.logger.Error("snapshot fault; retrying", "error", err)
	n.snapshots.fault, n.snapshots.retryTick = err.Error(), n.tickCount+n.config.countTicks(retryDelay)
}

func (n *Node) compactLog() {
	s := &n.snapshots
	firstIndex := n.log.GetFirstIndex()
	if s.isCompacting || firstIndex > s.latest.GetIndex() {
		return
	}
	index := n.getCompactionIndex()
	// Small steps would free no segment.
	if index < firstIndex || n.log.GetBytesAfter(firstIndex-1)-n.log.GetBytesAfter(index) < s.limitLogBytes(n.config.SnapshotLogBytes)/4 {
		return
	}
	s.isCompacting = true
	isShortOfSpace := s.maxLogBytes > 0
	n.stage.Submit(platform.QueueSnapshot, func() func() {
		err := n.log.Compact(index)
		if isShortOfSpace {
			err = errors.Join(err, n.log.RemoveSpareFiles())
		}
		return func() {
			s.isCompacting = false
			if err != nil {
				n.recordSnapshotFault(fmt.Errorf("the log cannot be compacted: %w", err))
			}
		}
	})
}

// getCompactionIndex returns the last entry that can be discarded. Every node keeps getRetainedLogBytes
// before its snapshot, so that a slow or restarted follower catches up from the log under any
// leader. A leader also keeps what its active followers need, up to a limit.
func (n *Node) getCompactionIndex() uint64 {
	s := &n.snapshots
	index := n.findIndexByTailBytes(n.log.GetBytesAfter(s.latest.Index) + n.getRetainedLogBytes())
	lowestIndex := n.findIndexByTailBytes(max(retainedIntervals*n.config.SnapshotLogBytes, retainedSnapshotSizes*s.latestBytes))
	if s.retainedIndex != nil {
		index = min(index, max(lowestIndex, *s.retainedIndex))
	}
	n.visitFollowers(func(raftID uint64, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			index = min(index, max(lowestIndex, progress.PendingSnapshot))
		} else if n.isActive(raftID) {
			index = min(index, max(lowestIndex, progress.Match))
		}
	})
	if s.maxLogBytes > 0 {
		index = max(index, n.findIndexByTailBytes(s.maxLogBytes))
	}
	return min(index, s.latest.Index)
}

// findIndexByTailBytes returns the lowest index after which the log has at most maxBytes.
func (n *Node) findIndexByTailBytes(maxBytes int64) uint64 {
	baseIndex := n.log.GetFirstIndex() - 1
	return baseIndex + uint64(sort.Search(int(n.log.GetLastIndex()-baseIndex), func(offset int) bool {
		return n.log.GetBytesAfter(baseIndex+uint64(offset)) <= maxBytes
	}))
}
