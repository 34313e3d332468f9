package disasters

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// slowStoreSlowness makes a request to the store take 160 ms on average.
const slowStoreSlowness = 8

// listAborts finds those after the cut as 'reprise restore seal' does.
func (d *drill) listAborts(cut *archive.Selection) (aborts []engine.SourceAbort) {
	replayed := d.replayToCut(cut)
	for group, selection := range cut.Groups {
		source := archive.Timeline{Store: d.store, ClusterID: cut.SourceID}.GetGroup(group)
		tail, _, err := source.ReadTail()
		testkit.RequireNoError(d, err)
		replayed.replayLog(source, selection.Point.Index, tail.LastIndex, func(_ uint64, _ *enginepb.Entry, result *engine.Result) {
			aborts = restore.AppendAborts(aborts, result.Block.Outcomes)
		})
		aborts = append(aborts, replayed.groups[group].ListUnreportedAborts()...)
	}
	return aborts
}

// waitAndFinish pays or only commits after a message, which is in another group for most IDs.
func waitAndFinish(tx *reprise.Tx, pays bool) (int, error) {
	messages.Key("for-" + tx.ID()).Receive(tx)
	if pays {
		return paySeries(tx, seriesInput{Jobs: []string{tx.ID()}})
	}
	return 0, nil
}

// runAbortDisaster returns the number of reported aborts, and how many of them the cut lacks.
func runAbortDisaster(t *testing.T, random *rand.Rand) (reportedCount, uncutCount int) {
	c := newCluster(t, execution.NewRuntime(reprise.NewProgram("finish", waitAndFinish)), newBank(true))
	c.random = random
	c.startArchive(newStore(), clusterID)
	c.configureGroups()
	for _, g := range c.groups {
		g.host.slowness = slowStoreSlowness
	}
	d := &drill{operator: newOperator(c)}
	d.runLoad(5 * time.Second)
	failedHost, failureIndex := d.drawHost(), random.IntN(120)
	var ids []string
	for index := range 30 + random.IntN(30) {
		ids = append(ids, fmt.Sprint("t", index))
		d.startTransaction(ids[index], "finish", index%2 == 0, 0)
		if index >= 5 {
			entry := d.groups[keyspace.GetHome(ids[index-5], groupCount)].next
			entry.Cancellations = append(entry.Cancellations, ids[index-5])
		}
		failedHost.isStoreUnreachable = index >= failureIndex
		d.runLoad(50 * time.Millisecond)
	}
	reportedIDs := slices.Sorted(maps.Keys(d.outcomes))
	d.restoreArchive(0)
	if !d.isExact {
		t.Fatal("the restore is lossy, expected an exact one")
	}
	isInCut := func(id string) bool {
		g := d.groups[keyspace.GetHome(id, groupCount)]
		return d.outcomes[id] != open || slices.ContainsFunc(g.ListUnreportedAborts(), func(abort engine.SourceAbort) bool { return abort.ID == id })
	}
	uncutCount = len(slices.DeleteFunc(slices.Clone(reportedIDs), isInCut))
	// The clients repeat every write but their cancellations, before or after the resumption.
	resumptionIndex := random.IntN(len(ids))
	for index, id := range ids {
		if index == resumptionIndex {
			d.logResumption()
		}
		d.startTransaction(id, "finish", index%2 == 0, 0)
		if random.IntN(4) > 0 {
			d.sendMessage("for-"+id, "value", time.Hour)
		}
		d.runLoad(20 * time.Millisecond)
	}
	d.runLoad(10 * time.Second)
	for _, id := range reportedIDs {
		d.requireOutcome(id, abortcode.Cancelled)
	}
	for _, request := range d.bank.processed {
		if job := getJob(t, request.Body); slices.Contains(reportedIDs, job) {
			t.Errorf("transaction %s has paid after its reported abort", job)
		}
	}
	return len(reportedIDs), uncutCount
}

func TestDisastersWithASlowStoreUndoNoReportedAbort(t *testing.T) {
	t.Parallel()
	var totalReportedCount, totalUncutCount int
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			reportedCount, uncutCount := runAbortDisaster(t, rand.New(rand.NewPCG(seed, 2)))
			totalReportedCount, totalUncutCount = totalReportedCount+reportedCount, totalUncutCount+uncutCount
		})
	}
	t.Logf("%d aborts were reported, of which the cuts lacked %d", totalReportedCount, totalUncutCount)
	if totalUncutCount == 0 {
		t.Error("every reported abort is in its cut, expected some after it")
	}
}
