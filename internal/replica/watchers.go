package replica

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// AnyTransaction in WatchOutcome stands for the next block of the history, whatever it holds.
const AnyTransaction = ""

// watcherSet holds one-time notifications by transaction ID.
type watcherSet map[string][]*func([]byte)

func (w watcherSet) addWatcher(id string, notify func(encodedBlock []byte)) (cancel func()) {
	w[id] = append(w[id], &notify)
	return func() {
		w[id] = slices.DeleteFunc(w[id], func(other *func([]byte)) bool { return other == &notify })
		if len(w[id]) == 0 {
			delete(w, id)
		}
	}
}

// notifyOutcomes reports the outcomes of the entry that the leader has just applied, once it is confirmed.
func (w watcherSet) notifyOutcomes(result *engine.Result, awaitConfirmation func(func(isConfirmed bool))) {
	encodedBlock, outcomes := result.EncodedBlock, result.Block.Outcomes
	if encodedBlock == nil {
		return
	}
	watchers := w.takeWatchers(AnyTransaction)
	for i := 0; i < len(outcomes) && len(w) > 0; i++ {
		watchers = append(watchers, w.takeWatchers(outcomes[i].Id)...)
	}
	if len(watchers) == 0 {
		return
	}
	checksum := xxh3.Hash(encodedBlock)
	awaitConfirmation(func(isConfirmed bool) {
		// A watcher without a block reads the history, which reports the damage.
		if !isConfirmed || xxh3.Hash(encodedBlock) != checksum {
			encodedBlock = nil
		}
		notifyEach(watchers, encodedBlock)
	})
}

func (w watcherSet) notifyAll() {
	for _, id := range slices.Sorted(maps.Keys(w)) {
		notifyEach(w.takeWatchers(id), nil)
	}
}

func (w watcherSet) takeWatchers(id string) []*func([]byte) {
	watchers := w[id]
	delete(w, id)
	return watchers
}

func notifyEach(watchers []*func([]byte), encodedBlock []byte) {
	for _, notify := range watchers {
		(*notify)(encodedBlock)
	}
}
