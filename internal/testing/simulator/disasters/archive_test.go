package disasters

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// drill is one random schedule of a disaster. Its cluster is the latest one.
type drill struct {
	*operator
	// unsubmitted has the writes that the cluster has not got yet.
	writes, unsubmitted []clientWrite
	isExact             bool
}

// Each disaster ends with a restore. Those that may be lossy are followed by the manual's reconciliation.
var archiveDisasters = []struct {
	name       string
	mayBeLossy bool
	run        func(*drill)
}{
	{"all groups stop at once", false, func(d *drill) { d.restoreArchive(0) }},
	{"a group loses its majority first", false, func(d *drill) {
		d.drawHost().hasNoMajority = true
		d.runLoad(8 * time.Second)
		d.restoreArchive(0)
	}},
	{"a group loses all nodes first", true, func(d *drill) {
		d.drawHost().isDestroyed = true
		d.runLoad(8 * time.Second)
		d.restoreArchive(0)
	}},
	{"the archive fails first", false, func(d *drill) {
		d.cutOffStore()
		d.runLoad(3 * time.Second)
		d.restoreArchive(0)
	}},
	{"the source keeps running", false, func(d *drill) {
		source, unsubmitted := d.cluster, d.unsubmitted
		if d.random.IntN(2) == 0 {
			d.cutOffStore()
		}
		target := d.sealArchive(0)
		d.runLoad(time.Second) // Its last requests end.
		d.restoreCut(target)
		(&drill{operator: &operator{cluster: source}, unsubmitted: slices.Concat(unsubmitted, d.writes)}).runLoad(2 * time.Second)
	}},
	{"restore to an earlier time", true, func(d *drill) {
		cutTime := d.time
		d.runLoad(time.Second)
		d.restoreArchive(cutTime)
	}},
	{"the restored cluster is lost too", false, func(d *drill) {
		d.restoreArchive(0)
		if d.random.IntN(4) > 0 {
			d.decideAllRequests()
			d.logResumption()
		}
		d.runLoad(time.Duration(d.random.IntN(4000)) * time.Millisecond)
		d.restoreArchive(0)
	}},
	{"the store loses the end of a log", true, func(d *drill) {
		names := d.store.objects.ListRecursively(fmt.Sprintf("cluster-%s/group-%d/log/", clusterID, d.random.IntN(groupCount)))
		lostNames := names[len(names)-1-d.random.IntN(min(len(names)-2, 12)):]
		for _, name := range lostNames {
			testkit.RequireNoError(d, d.store.Delete(name))
		}
		d.restoreDamagedArchive()
	}},
	{"the store returns to an earlier state", true, func(d *drill) {
		keptCount := len(d.store.objects.createdNames)
		d.runLoad(time.Duration(10+d.random.IntN(1000)) * time.Millisecond)
		testkit.RequireNoError(d, d.store.objects.deleteObjectsAfter(keptCount))
		d.restoreDamagedArchive()
	}},
	{"the witness returns to an earlier state", true, func(d *drill) {
		keptCount := len(d.store.receipts.createdNames)
		d.runLoad(time.Duration(10+d.random.IntN(1000)) * time.Millisecond)
		testkit.RequireNoError(d, d.store.receipts.deleteObjectsAfter(keptCount))
		d.restoreArchive(0)
	}},
}

func (d *drill) restoreDamagedArchive() {
	target := d.sealArchive(0)
	// Without an error, nothing has relied on the lost segments.
	if _, err := archive.SelectCut(d.store, target); err != nil && !strings.Contains(err.Error(), "/log/") {
		d.Fatalf("the error is %v, expected the name of a segment", err)
	} else if err != nil {
		target.Time = d.time
	}
	d.restoreCut(target)
}

func TestRestoresFromTheArchivePayEachJobOnce(t *testing.T) {
	for _, disaster := range archiveDisasters {
		t.Run(disaster.name, func(t *testing.T) {
			t.Parallel()
			lossyCount := 0
			for seed := range uint64(*seedCount / 4) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					d, jobs := startDrill(t, rand.New(rand.NewPCG(seed, 1)))
					disaster.run(d)
					if !d.isExact {
						lossyCount++
					}
					d.submitWrites(d.writes)
					d.completeRestore()
					d.advanceTime(time.Minute)
					d.requirePaidOnce(jobs...)
				})
			}
			if lossyCount > 0 != disaster.mayBeLossy {
				t.Errorf("%d restores are lossy, expected some: %v", lossyCount, disaster.mayBeLossy)
			}
		})
	}
}

func startDrill(t *testing.T, random *rand.Rand) (d *drill, jobs []string) {
	c := newCluster(t, newPaymentRuntime(), newBank(random.IntN(2) == 0))
	c.random = random
	d = &drill{operator: newOperator(c)}
	d.writes, jobs = newRandomWrites(random)
	for _, job := range jobs {
		c.bank.refusalCounts[job] = max(0, random.IntN(6)-3)
	}
	c.startArchive(newStore(), clusterID)
	for range 3 * time.Second / roundDuration {
		c.runRound()
	}
	d.unsubmitted = slices.Clone(d.writes)
	d.runLoad(time.Duration(300+random.IntN(1500)) * time.Millisecond)
	return d, jobs
}

func TestUploadTimeIgnoresTheWrongClockOfALeader(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Minute, time.Hour} {
		d, _ := startDrill(t, rand.New(rand.NewPCG(0, 1)))
		for _, g := range d.groups {
			g.host.clockOffset = offset
		}
		startTime := d.time
		d.runLoad(2 * time.Second)
		cut, err := archive.SelectCut(d.store, d.sealArchive(0))
		testkit.RequireNoError(t, err)
		if cut.LastUploadTime <= startTime || cut.LastUploadTime > d.time {
			t.Errorf("with the clock offset %v, the last upload has the time %d, expected %d to %d", offset, cut.LastUploadTime, startTime, d.time)
		}
	}
}

func (d *drill) drawHost() *archiveHost { return d.groups[d.random.IntN(groupCount)].host }

func (d *drill) cutOffStore() {
	for _, g := range d.groups {
		g.host.isStoreUnreachable = true
	}
}

// runLoad submits writes in a random order, so shared work reaches other transactions after a restore.
func (d *drill) runLoad(duration time.Duration) {
	for range duration / roundDuration {
		if len(d.unsubmitted) > 0 && d.random.IntN(16) == 0 {
			index := d.random.IntN(len(d.unsubmitted))
			d.unsubmitted[index].submit(d.cluster)
			d.unsubmitted = slices.Concat(d.unsubmitted[:index], d.unsubmitted[index+1:])
		}
		d.runRound()
	}
}

func (d *drill) restoreArchive(cutTime int64) { d.restoreCut(d.sealArchive(cutTime)) }

func (d *drill) sealArchive(cutTime int64) archive.Target {
	target := archive.Target{
		ClusterID: clusterid.NewRestored(clusterID, fmt.Sprint("plan", len(d.store.initialClusters))), SourceID: d.timelineID, Time: cutTime,
	}
	testkit.RequireNoError(d, archive.Seal(d.store, target.ClusterID))
	return target
}

func (d *drill) restoreCut(target archive.Target) {
	cut, err := archive.SelectCut(d.store, target)
	testkit.RequireNoError(d, err)
	restored := d.replayToCut(cut)
	d.isExact, d.unsubmitted, d.list = cut.LossCause == "", slices.Clone(d.writes), slices.Clone(d.bank.processed)
	if !d.isExact && cut.HasAllRequests {
		d.list = d.listOrphans(cut)
	}
	options := engine.RestoreOptions{BackupID: target.ClusterID, OriginClusterID: clusterID, IsExact: d.isExact}
	options.EarliestTime, options.BackupTime = cut.GetTimes()
	if d.isExact && target.Time == 0 {
		options.SourceAborts = d.listAborts(cut)
	}
	for _, g := range restored.groups {
		options.AnsweredKeys = slices.Clone(restored.answeredKeys)
		g.MarkRestored(options)
	}
	restored.startArchive(d.store, target.ClusterID)
	d.cluster = restored.startAfter(d.cluster)
}

func (d *drill) replayToCut(cut *archive.Selection) *cluster {
	replayed := d.store.initialClusters[cut.SourceID].copyCluster()
	for group, selection := range cut.Groups {
		source := archive.Timeline{Store: d.store, ClusterID: cut.SourceID}.GetGroup(group)
		replayed.replayLog(source, firstIndex, selection.Point.Index, func(uint64, *enginepb.Entry, *engine.Result) {})
	}
	return replayed
}

// listOrphans asks the bank only about the archived requests without a reply.
func (d *drill) listOrphans(cut *archive.Selection) (processed []reconcile.ProcessedRequest) {
	replayed, list := d.replayToCut(cut), restore.NewOrphanList(bankName)
	for group, selection := range cut.Groups {
		source := archive.Timeline{Store: d.store, ClusterID: cut.SourceID}.GetGroup(group)
		tail, _, err := source.ReadTail()
		testkit.RequireNoError(d, err)
		list.BeginGroup(replayed.groups[group].State)
		replayed.replayLog(source, selection.Point.Index, tail.LastIndex, func(index uint64, entry *enginepb.Entry, result *engine.Result) {
			list.AddEntry(entry, result, index <= selection.LastClaimIndex)
		})
	}
	for _, request := range list.Requests {
		position := slices.IndexFunc(d.bank.processed, func(other reconcile.ProcessedRequest) bool { return other.Key == request.Key })
		if request.Reply != nil {
			processed = append(processed, request)
		} else if position >= 0 {
			processed = append(processed, d.bank.processed[position])
		}
	}
	return append(processed, list.Aborts...)
}
