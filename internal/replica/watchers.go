package replica

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// AnyTransaction in WatchOutcome stands for the next block of the history, whatever it holds.
const AnyTransaction = ""

// watcherSet holds one-time notifications by transaction ID.
type watcherSet map[string][]*func([]byte)

// WatchOutcome calls notify once, when this leader ends a transaction with the given id or stops leading.
// notify gets the block with the outcome, which it must not modify, or nil.
// cancel removes the watch, and is called on the loop.
func (r *Replica) WatchOutcome(id string, notify func(encodedBlock []byte)) (cancel func()) {
	if r.watchers == nil {
		r.watchers = watcherSet{}
	}
	r.watchers[id] = append(r.watchers[id], &notify)
	return func() {
		r.watchers[id] = slices.DeleteFunc(r.watchers[id], func(other *func([]byte)) bool { return other == &notify })
		if len(r.watchers[id]) == 0 {
			delete(r.watchers, id)
		}
	}
}

// notifyWatchers reports the outcomes of the entry that the leader has just applied, once it is confirmed.
func (r *Replica) notifyWatchers(result *engine.Result) {
	encodedBlock, outcomes := result.EncodedBlock, result.Block.Outcomes
	if encodedBlock == nil {
		return
	}
	watchers := r.watchers.takeWatchers(AnyTransaction)
	for i := 0; i < len(outcomes) && len(r.watchers) > 0; i++ {
		watchers = append(watchers, r.watchers.takeWatchers(outcomes[i].Id)...)
	}
	r.leader.AwaitConfirmation(func(isConfirmed bool) {
		if !isConfirmed {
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
