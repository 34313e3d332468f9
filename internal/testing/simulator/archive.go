package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/topology"
)

// ArchiveURL is that of a cluster with Options.HasArchive.
const ArchiveURL = "s3://archive"

// ArchiveLatency is the initial Archive.Latency. Amazon states 100-200 ms for small objects in S3.
const ArchiveLatency = 150 * time.Millisecond

// Archive is the store of a cluster, and the check that no request with effects leaves, and no abort is reported, before a
// restore would know of it.
// The exported fields may be changed at any time.
type Archive struct {
	Store simulation.ObjectStore
	// Declaration is in each topology file that a node loads from now on.
	Declaration topology.Archive
	// IsUnreachable may be nil.
	IsUnreachable func(*Node) bool
	// FailureProbability applies to each call. Half of the failed creations have stored their object.
	FailureProbability float64
	// Latency is the duration of each call.
	Latency time.Duration

	// claimIndexes has the last entry that has claimed each idempotency key.
	claimIndexes map[string]uint64
	// abortIndexes has the entry that has decided each unreported abort.
	abortIndexes map[string]uint64
}

var errArchiveUnreachable = errors.New("the simulated archive is unreachable")

// archiveConnection is one node's access to the store.
type archiveConnection struct{ node *Node }

func (n *Node) openStore(string) (platform.ObjectStore, error) { return archiveConnection{n}, nil }

func callStore[Result any](a archiveConnection, call func(platform.ObjectStore) (Result, error)) (result Result, err error) {
	c := a.node.cluster
	a.node.Machine.ExtendJob(c.Archive.Latency)
	if c.Archive.IsUnreachable != nil && c.Archive.IsUnreachable(a.node) || c.drawChance(c.Archive.FailureProbability/2) {
		return result, errArchiveUnreachable
	}
	answer, err := call(&c.Archive.Store)
	if c.drawChance(c.Archive.FailureProbability / 2) {
		return result, errArchiveUnreachable
	}
	return answer, err
}

func (a archiveConnection) Create(name string, content *io.SectionReader) error {
	_, err := callStore(a, func(s platform.ObjectStore) (any, error) { return nil, s.Create(name, content) })
	return err
}

func (a archiveConnection) Open(name string) (io.ReadCloser, error) {
	return callStore(a, func(s platform.ObjectStore) (io.ReadCloser, error) { return s.Open(name) })
}

func (a archiveConnection) HasObject(name string) (bool, error) {
	return callStore(a, func(s platform.ObjectStore) (bool, error) { return s.HasObject(name) })
}

func (a archiveConnection) List(directory string) ([]string, error) {
	return callStore(a, func(s platform.ObjectStore) ([]string, error) { return s.List(directory) })
}

func (a archiveConnection) Delete(name string) error {
	_, err := callStore(a, func(s platform.ObjectStore) (any, error) { return nil, s.Delete(name) })
	return err
}

// recordClaims takes the committed entry at index, and the checker's state after it.
func (a *Archive) recordClaims(index uint64, entry *enginepb.Entry, state *engine.State) {
	for _, claim := range entry.FetchClaims {
		t := state.FindTransaction(claim.Transaction)
		if t == nil {
			continue
		}
		for _, pending := range t.Pending {
			if pending.Id != claim.Operation || !pending.Claimed {
				continue
			}
			if key := state.GetIdempotencyKey(t, pending); state.GetConfiguration().GetArchiveUrl() == "" {
				delete(a.claimIndexes, key)
			} else {
				a.claimIndexes[key] = index
			}
		}
	}
}

// checkAborts takes the committed entry at index, and the checker's state after it. It assumes a disaster as soon as an outcome exists.
func (a *Archive) checkAborts(index uint64, outcomes []*historypb.Outcome, state *engine.State) {
	for _, outcome := range outcomes {
		abortIndex := cmp.Or(a.abortIndexes[outcome.Id], index)
		delete(a.abortIndexes, outcome.Id)
		if outcome.ErrorCode == "" || state.GetConfiguration().GetArchiveUrl() == "" {
			continue
		}
		tail, _, err := archive.Timeline{Store: &a.Store, ClusterID: clusterID}.GetGroup(state.GetGroup()).ReadTail()
		if tail.GetLastIndex() < abortIndex {
			checker.Fail(checker.CheckArchive, "entry %d reports the abort of %q in entry %d, but the archived log ends at entry %d, with the error %v",
				index, outcome.Id, abortIndex, tail.GetLastIndex(), err)
		}
	}
	for _, abort := range state.ListUnreportedAborts() {
		a.abortIndexes[abort.ID] = cmp.Or(a.abortIndexes[abort.ID], index)
	}
}

// SelectCut returns what a restore would select now, after it has checked that no chunk between groups is lost.
func (a *Archive) SelectCut() (*archive.Selection, error) {
	cut, err := archive.SelectCut(&a.Store, archive.Target{ClusterID: clusterid.NewRestored(clusterID, "plan"), SourceID: clusterID})
	if err != nil {
		return nil, err
	}
	for from, sender := range cut.Groups {
		for to, sent := range sender.Point.GetStreams() {
			if !archive.HasGroup(sender.Point, to) {
				continue
			}
			var receivedCount uint64
			if streams := cut.Groups[to].Point.Streams; from < len(streams) {
				receivedCount = streams[from].LastReceived
			}
			if receivedCount < sent.LastAcknowledged || receivedCount > sent.LastSent {
				checker.Fail(checker.CheckArchive, "in the archive's cut, group %d has received %d chunks from group %d, expected %d to %d",
					to, receivedCount, from, sent.LastAcknowledged, sent.LastSent)
			}
		}
	}
	return cut, nil
}

// checkRequestWrite assumes a disaster at this moment.
func (a *Archive) checkRequestWrite(group int, key string) {
	claimIndex := a.claimIndexes[key]
	if claimIndex == 0 {
		return
	}
	cut, err := a.SelectCut()
	if err == nil && group < len(cut.Groups) {
		if own := cut.Groups[group]; claimIndex <= own.Point.GetIndex() || claimIndex <= own.LastClaimIndex && cut.LossCause != "" {
			return
		}
	} else if tail, _, _ := (archive.Timeline{Store: &a.Store, ClusterID: clusterID}).GetGroup(group).ReadTail(); claimIndex <= tail.GetBypassedPoint().GetIndex() {
		return
	}
	checker.Fail(checker.CheckArchive, "group %d sends the request that entry %d has claimed, but a restore selects %+v with the error %v", group, claimIndex, cut, err)
}

// RemoveSeals makes the cluster forget archive.Seal, which no operator can do, and restarts all nodes.
func (c *Cluster) RemoveSeals() error {
	store := &c.Archive.Store
	err := store.Delete("cluster-" + clusterID + "/sealed")
	for group := range c.options.GroupCount {
		for _, directory := range []string{"", "receipts/"} {
			names := store.ListRecursively(fmt.Sprintf("cluster-%s/%sgroup-%d/log/", clusterID, directory, group))
			err = errors.Join(err, store.Delete(names[len(names)-1]))
		}
	}
	for _, n := range c.ListNodes() {
		n.Crash()
		err = errors.Join(err, n.GetFileSystem().RemoveAll(filepath.Join(dataDirectory, consensus.ArchiveRecordPath)))
	}
	return err
}

// startArchiveFaults makes calls fail at random, and the store unreachable for some nodes, during duration.
func (c *Cluster) startArchiveFaults(duration time.Duration) {
	c.Archive.FailureProbability = drawElement(c.random, 0, 0, 0.01, 0.05)
	startTime, slots := c.World.Now()+c.drawDuration(0, 2*duration), drawElement(c.random, 0b11111, c.random.IntN(0b11111))
	c.Archive.IsUnreachable = func(n *Node) bool { return c.World.Now() >= startTime && slots&(1<<n.ID.Slot) != 0 }
	c.World.After(duration, func() { c.Archive.FailureProbability, c.Archive.IsUnreachable = 0, nil })
}
