package replica

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// watcherSet holds one-time notifications by transaction ID.
type watcherSet map[string][]*func()

func (w watcherSet) addWatcher(id string, notify func()) (cancel func()) {
	w[id] = append(w[id], &notify)
	return func() {
		w[id] = slices.DeleteFunc(w[id], func(other *func()) bool { return other == &notify })
		if len(w[id]) == 0 {
			delete(w, id)
		}
	}
}

// notifyOutcomes reports the outcomes of the entry that the leader has just applied, once it is confirmed.
func (w watcherSet) notifyOutcomes(result *engine.Result, awaitConfirmation func(func(isConfirmed bool))) {
	if result.EncodedBlock == nil {
		return
	}
	var watchers []*func()
	outcomes := result.Block.Outcomes
	for i := 0; i < len(outcomes) && len(w) > 0; i++ {
		watchers = append(watchers, w.takeWatchers(outcomes[i].Id)...)
	}
	if len(watchers) > 0 {
		awaitConfirmation(func(bool) { notifyEach(watchers) })
	}
}

func (w watcherSet) notifyAll() { w.notifyMatching(func(string) bool { return true }) }

func (w watcherSet) notifyMatching(matches func(id string) bool) {
	for _, id := range slices.Sorted(maps.Keys(w)) {
		if matches(id) {
			notifyEach(w.takeWatchers(id))
		}
	}
}

func (w watcherSet) takeWatchers(id string) []*func() {
	watchers := w[id]
	delete(w, id)
	return watchers
}

func notifyEach(watchers []*func()) {
	for _, notify := range watchers {
		(*notify)()
	}
}
