package disasters

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

const (
	epochDuration = 3 * roundDuration
	// firstIndex is that of a group's only snapshot. It has no files, because store.initialClusters stands for them.
	firstIndex = 1
)

// store is the archive of a cluster and of its successors.
type store struct {
	objectstore.WitnessedStore
	objects, receipts *recordingStore
	initialClusters   map[string]*cluster
}

func newStore() *store {
	s := &store{objects: &recordingStore{}, receipts: &recordingStore{}, initialClusters: map[string]*cluster{}}
	s.Store, s.Witness = s.objects, s.receipts
	return s
}

// recordingStore can return to an earlier state, because no drill runs until the retention deletes an object.
type recordingStore struct {
	simulation.ObjectStore
	createdNames []string
}

func (s *recordingStore) Create(name string, content *io.SectionReader) error {
	err := s.ObjectStore.Create(name, content)
	if err == nil {
		s.createdNames = append(s.createdNames, name)
	}
	return err
}

// deleteObjectsAfter keeps the first keptCount objects.
func (s *recordingStore) deleteObjectsAfter(keptCount int) (err error) {
	for _, name := range s.createdNames[keptCount:] {
		err = errors.Join(err, s.Delete(name))
	}
	return err
}

// archiveHost runs the production Archiver of one group. It implements archive.Host, platform.Loop and platform.ObjectStore.
type archiveHost struct {
	platform.Loop
	*store
	cluster  *cluster
	archiver *archive.Archiver
	lease    *platform.Lease
	snapshot *archive.Point
	// entries follows the snapshot.
	entries [][]byte
	// claimIndexes is indexed by idempotency key.
	claimIndexes  map[string]uint64
	releasedIndex uint64
	// archivedAbortCount goes into each entry.
	archivedAbortCount int64
	// A job runs with the probability of 1 in slowness per round, and its completion in a later round.
	jobs     []func()
	slowness int
	// clockOffset is the error of the wall clock.
	clockOffset time.Duration
	// A group without a majority has no leader, but a survivor uploads unless isDestroyed is set.
	hasNoMajority, isDestroyed, isStoreUnreachable bool
}

// startArchive must precede the first entry.
func (c *cluster) startArchive(target *store, timelineID string) {
	c.store, c.timelineID, target.initialClusters[timelineID] = target, timelineID, c.copyCluster()
	for index, g := range c.groups {
		h := &archiveHost{store: target, cluster: c, snapshot: g.NewArchivePoint(firstIndex, nil), claimIndexes: map[string]uint64{}}
		h.lease, h.slowness = platform.NewLease(h), 1+c.random.IntN(8)
		h.archiver = archive.NewArchiver(archive.Config{
			Group: archive.Timeline{Store: h, ClusterID: timelineID}.GetGroup(index), InitialGroupCount: groupCount, Host: h, Loop: h,
			Logger: slog.New(slog.DiscardHandler), Lease: h.lease,
			ReadLog: func(first, last, _ uint64) ([][]byte, error) {
				return h.entries[first-firstIndex-1 : last-firstIndex], nil
			},
		})
		g.host = h
	}
}

func (h *archiveHost) handleCommit(g *group, entry *enginepb.Entry, encoded []byte, result *engine.Result) {
	h.entries = append(h.entries, encoded)
	index := firstIndex + uint64(len(h.entries))
	for _, claimed := range result.Claimed {
		h.claimIndexes[g.GetIdempotencyKey(claimed.Transaction, claimed.Operation)] = index
	}
	h.archiver.HandleCommit(g.NewArchivePoint(index, entry))
}

func (h *archiveHost) runRound() {
	if h.isDestroyed {
		return
	}
	h.archiver.HandleTick()
	if len(h.jobs) > 0 && h.Random().IntN(h.slowness) == 0 {
		jobs := h.jobs
		h.jobs = nil
		for _, job := range jobs {
			job()
		}
	}
}

// maySend is the gate of the production leader, which the schedules of the whole replica test.
func (h *archiveHost) maySend(key string) bool {
	return h == nil || h.lease.IsValid() && max(h.claimIndexes[key], firstIndex+1) <= h.releasedIndex
}

func (h *archiveHost) Now() time.Duration  { return time.Duration(h.cluster.time) * time.Microsecond }
func (h *archiveHost) WallTime() time.Time { return time.UnixMicro(h.cluster.time).Add(h.clockOffset) }
func (h *archiveHost) EstimateTime() int64 { return h.cluster.time }
func (h *archiveHost) Random() *rand.Rand  { return h.cluster.random }

func (h *archiveHost) Submit(_ platform.Queue, job func() func()) {
	h.jobs = append(h.jobs, func() {
		completion := job()
		h.jobs = append(h.jobs, completion)
	})
}

var errUnreachable = errors.New("the store is unreachable")

func (h *archiveHost) Create(name string, content *io.SectionReader) error {
	if h.isStoreUnreachable {
		return errUnreachable
	}
	return h.store.Create(name, content)
}

func (h *archiveHost) List(directory string) ([]string, error) {
	if h.isStoreUnreachable {
		return nil, errUnreachable
	}
	return h.store.List(directory)
}

func (h *archiveHost) IsLeading() bool                       { return h == nil || !h.hasNoMajority && !h.isDestroyed }
func (h *archiveHost) ListExecutables() []archive.Executable { return nil }
func (h *archiveHost) GetSnapshot() archive.LocalSnapshot {
	return archive.LocalSnapshot{Point: h.snapshot}
}
func (h *archiveHost) RequestSnapshot() {}
func (h *archiveHost) VerifySnapshot()  {}
func (h *archiveHost) Halt(error)       { h.isDestroyed = true }

func (h *archiveHost) GetRetentions() (_, _ time.Duration) { return 1000 * time.Hour, 1000 * time.Hour }

func (h *archiveHost) ExportHistory(firstSequence, lastSequence uint64, done func([]byte, uint64, error)) {
	done(slices.Repeat(protowire.AppendBytes(nil, nil), int(lastSequence+1-firstSequence)), lastSequence+1, nil)
}

func (h *archiveHost) AnnouncePoints(points []*archive.Point) {
	for _, g := range h.cluster.groups {
		if g.host != h && !h.cluster.isDelayed() {
			g.host.archiver.ReceivePoints(h.archiver.Group.Number, points)
		}
	}
}

func (h *archiveHost) HandleRelease(_, releasedIndex uint64) {
	h.releasedIndex, h.archivedAbortCount = max(h.releasedIndex, releasedIndex), h.archiver.GetArchivedAbortCount()
}

// replayLog applies the archived entries of a group that follow startIndex, up to lastIndex.
func (c *cluster) replayLog(source archive.Group, startIndex, lastIndex uint64, visit func(uint64, *enginepb.Entry, *engine.Result)) {
	for index, sequence := startIndex+1, uint64(1); index <= lastIndex; sequence++ {
		first, entries, err := source.ReadEntries(sequence)
		if err != nil {
			c.Fatal(err)
		}
		for ; index <= lastIndex && index-first < uint64(len(entries)); index++ {
			entry, result := c.applyEncoded(c.groups[source.Number], entries[index-first])
			for _, start := range entry.Starts {
				c.knownIDs[start.Id] = true
			}
			for _, message := range entry.Messages {
				c.knownIDs[getMessageID(message.Content.Address, message.Content.Id)] = true
			}
			visit(index, entry, result)
		}
	}
}
