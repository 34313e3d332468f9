package linkcheck

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/tests/linkcheck/schema"
)

const keyCount = 12

type versionWrite struct {
	version, timestamp int64
	id                 string
}

// snapshot has the map entry and then the counter of each of keys.
type snapshot struct {
	Values    []struct{ Amount, Value int64 }
	Timestamp json.Number
	keys      []string
}

// increments checks locks, commits across groups, child starts and reads.
type increments struct {
	*outcomeRecorder
	// hasDeadlocks means that the keys are locked in any order.
	hasDeadlocks bool
	snapshots    record[snapshot]

	// historyMutex guards the remaining fields.
	historyMutex sync.Mutex
	writes       map[string][]versionWrite
	// knownVersions has the highest version of each key that an outcome or a read has shown.
	knownVersions map[string]int64
	// childCounts has the expected number of commits of each child.
	childCounts map[string]int64
}

func newIncrements(o *outcomeRecorder, hasDeadlocks bool) workload {
	w := &increments{
		outcomeRecorder: o, hasDeadlocks: hasDeadlocks,
		writes: map[string][]versionWrite{}, knownVersions: map[string]int64{}, childCounts: map[string]int64{},
	}
	return workload{append(repeatClient(5, w.runIncrement), repeatClient(5, w.readSnapshot)...), w.verifyRecord}
}

func (w *increments) drawKeys(count int) (keys []string) {
	for _, index := range rand.Perm(keyCount)[:count] {
		keys = append(keys, fmt.Sprintf("key-%t-%d", w.hasDeadlocks, index))
	}
	if !w.hasDeadlocks {
		slices.Sort(keys)
	}
	return keys
}

func (w *increments) runIncrement() {
	input := schema.Increment{Keys: w.drawKeys(drawElement(1, 2, 3)), ChildID: w.newID("child"), Aborts: rand.IntN(5) == 0}
	if w.hasDeadlocks {
		input.SharesLocks, input.LocksTogether = rand.IntN(3) == 0, rand.IntN(2) == 0
	}
	finished := w.runTransaction(w.newID("increment"), "increment", input)
	if w.hasDeadlocks && finished.ErrorCode == "lock_timeout" {
		w.recordLatency("deadlock", finished.start.callTime)
		w.checkRule("a deadlock ends within half of the lock timeout", finished.reportTime.Sub(finished.start.answerTime) < 30*time.Second, finished)
	} else {
		w.recordLatency("increment", finished.start.callTime)
		w.checkRequestedOutcome(finished, input.Aborts)
	}
	w.historyMutex.Lock()
	w.childCounts[input.ChildID] = 0
	for index, version := range decodeResult[[]int64](w.check, finished) {
		key := input.Keys[index]
		w.writes[key] = append(w.writes[key], versionWrite{version, finished.Timestamp, finished.ID})
		w.knownVersions[key], w.childCounts[input.ChildID] = max(w.knownVersions[key], version), 1
	}
	w.historyMutex.Unlock()
	if finished.isCommitted() {
		w.awaitOutcome(input.ChildID, finished.start)
	}
}

func (w *increments) readSnapshot() {
	read := snapshot{keys: w.drawKeys(drawElement(1, 1, 2, keyCount))}
	var keys []map[string]string
	var minVersions []int64
	w.historyMutex.Lock()
	for _, key := range read.keys {
		keys = append(keys, map[string]string{"map": "versions", "key": key}, map[string]string{"counter": "counts", "key": schema.GetCounterKey(key)})
		minVersions = append(minVersions, w.knownVersions[key])
	}
	w.historyMutex.Unlock()
	defer w.recordLatency("read", time.Now())
	if code := w.callRandomNode("Read", map[string]any{"keys": keys}, &read); code != "" {
		w.checkRule("a read fails only temporarily", slices.Contains([]string{"unavailable", "outcome_unknown", "resource_exhausted"}, code), code)
		return
	}
	w.snapshots.addItem(read)
	w.historyMutex.Lock()
	defer w.historyMutex.Unlock()
	for index, key := range read.keys {
		version := read.Values[2*index].Value
		w.checkRule("a read is not stale", version >= minVersions[index], read, minVersions)
		w.knownVersions[key] = max(w.knownVersions[key], version)
	}
}

func (w *increments) verifyRecord() {
	counts := w.exportCounts()
	for key, writes := range w.writes {
		slices.SortFunc(writes, func(a, b versionWrite) int { return cmp.Compare(a.version, b.version) })
		for index, write := range writes {
			previous := writes[max(0, index-1)]
			w.checkRule("versions are consecutive, in the order of their timestamps", write.version == int64(index+1) && previous.timestamp <= write.timestamp, key, previous, write)
		}
		w.checkRule("a counter equals its commits", counts[schema.GetCounterKey(key)] == int64(len(writes)), key)
	}
	for id, expectedCount := range w.childCounts {
		w.checkRule("a child runs if and only if its parent commits", counts[id] == expectedCount, id, counts[id])
	}
	for _, read := range w.snapshots.items {
		timestamp, err := read.Timestamp.Int64()
		for index, key := range read.keys {
			expected := int64(sort.Search(len(w.writes[key]), func(i int) bool { return w.writes[key][i].timestamp > timestamp }))
			isExact := err == nil && read.Values[2*index].Value == expected && read.Values[2*index+1].Amount == expected
			w.checkRule("a read has exactly the commits up to its timestamp", isExact, read, key, expected)
		}
	}
}
