package version2

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var seedCount = flag.Uint64("seeds", 100, "the number of seeds of TestEngineAgreesWithVersion2")

const actionCount = 400

// TestEngineAgreesWithVersion2 compares a cluster of version 2 with one whose groups are converted to package engine,
// either before their first entry or each at a random one.
func TestEngineAgreesWithVersion2(t *testing.T) {
	t.Parallel()
	isCovered := map[string]bool{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &workload{Rand: rand.New(rand.NewPCG(seed, 0))}
			groupCount, margin := drawElement(w, 1, 2, 3), drawElement(w, 0, 0, time.Hour.Microseconds())
			w.oracle = newCluster(t, groupCount, margin, newFrozenMachine)
			w.subject = newCluster(t, groupCount, margin, newFrozenMachine)
			probability := drawElement(w, 1, 0.005, 0.005, 0.01)
			convertAtRandom(w.subject, rand.New(rand.NewPCG(seed, 1)), probability, isCovered)
			w.runAndCompare()
		})
	}
	for content, wasConverted := range isCovered {
		if !wasConverted {
			t.Errorf("no converted state had %s", content)
		}
	}
}

// convertAtRandom converts a group before each entry with the given probability, and adds its contents to isCovered.
func convertAtRandom(c *cluster, random *rand.Rand, probability float64, isCovered map[string]bool) {
	c.beforeEntry = func(group int, entry *enginepb.Entry) {
		frozen, isFrozen := c.machines[group].(frozenMachine)
		// Few entries find a wake-up in progress.
		isDue := random.Float64() < probability || c.machines[group].hasWakeUps() && random.IntN(2) == 0
		if len(entry.Chunks) > 0 {
			// Only a converted group receives chunks from a converted one.
			_, isSourceFrozen := c.machines[entry.Chunks[0].Group].(frozenMachine)
			isDue = isDue || !isSourceFrozen
		}
		if !isFrozen || !isDue {
			return
		}
		for content, exists := range frozen.describeContents() {
			isCovered[content] = isCovered[content] || exists
		}
		var err error
		c.machines[group], err = frozen.convertMachine()
		testkit.RequireNoError(c.t, err)
	}
}

func (w *workload) runAndCompare() {
	w.deployPrograms()
	massWakeUpIndex := w.IntN(3 * actionCount)
	for index := range actionCount {
		if index == massWakeUpIndex {
			w.startMassWakeUp()
		} else {
			w.runAction()
		}
		w.compareClusters()
	}
	// The deadlines end the remaining transactions.
	for len(w.programs) > 0 {
		w.fireNextTimer()
		w.compareClusters()
	}
}

// compareClusters also forgets the programs that have ended.
func (w *workload) compareClusters() {
	t := w.subject.t
	w.programs = slices.DeleteFunc(w.programs, func(p *program) bool {
		actual, expected := w.subject.describeTransaction(p.id), w.oracle.describeTransaction(p.id)
		if actual != expected {
			t.Fatalf("%s with the operations %v has\n%s\nexpected\n%s", p.id, p.operations, actual, expected)
		}
		return w.oracle.outcomes[p.id] != ""
	})
	for _, address := range slices.Concat(counters, mapEntries) {
		owner := w.getOwner(address)
		actual, expected := w.subject.machines[owner].getValue(address), w.oracle.machines[owner].getValue(address)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("%s has the value %q, expected %q", describeAddress(address), actual, expected)
		}
	}
}
