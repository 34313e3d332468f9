package replica

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/pb/historypb"
)

// AnyTransaction in WatchOutcome stands for the next block of the history, whatever it holds.
const AnyTransaction = ""

// watcherSet holds one-time notifications by transaction ID.
type watcherSet map[string][]*func([]byte)

// WatchOutcome calls notify once, when a transaction with the given id ends or this replica stops leading.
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

func (w watcherSet) notifyWatchers(outcomes []*historypb.Outcome, encodedBlock []byte) {
	w.notifyID(AnyTransaction, encodedBlock)
	for i := 0; i < len(outcomes) && len(w) > 0; i++ {
		w.notifyID(outcomes[i].Id, encodedBlock)
	}
}

func (w watcherSet) notifyAll() {
	for _, id := range slices.Sorted(maps.Keys(w)) {
		w.notifyID(id, nil)
	}
}

func (w watcherSet) notifyID(id string, encodedBlock []byte) {
	watchers := w[id]
	delete(w, id)
	for _, notify := range watchers {
		(*notify)(encodedBlock)
	}
}
