package replica

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/pb/historypb"
)

// AnyTransaction stands for every ID in WatchOutcome.
const AnyTransaction = ""

// watcherSet holds one-time notifications by transaction ID.
type watcherSet map[string][]*func()

// WatchOutcome calls notify once, when a transaction with the given id ends or this replica stops leading.
// cancel removes the watch, and is called on the loop.
func (r *Replica) WatchOutcome(id string, notify func()) (cancel func()) {
	if r.watchers == nil {
		r.watchers = watcherSet{}
	}
	r.watchers[id] = append(r.watchers[id], &notify)
	return func() {
		r.watchers[id] = slices.DeleteFunc(r.watchers[id], func(other *func()) bool { return other == &notify })
		if len(r.watchers[id]) == 0 {
			delete(r.watchers, id)
		}
	}
}

func (w watcherSet) notify(outcomes []*historypb.Outcome) {
	if len(outcomes) > 0 {
		w.notifyID(AnyTransaction)
	}
	for i := 0; i < len(outcomes) && len(w) > 0; i++ {
		w.notifyID(outcomes[i].Id)
	}
}

func (w watcherSet) notifyAll() {
	for _, id := range slices.Sorted(maps.Keys(w)) {
		w.notifyID(id)
	}
}

func (w watcherSet) notifyID(id string) {
	watchers := w[id]
	delete(w, id)
	for _, notify := range watchers {
		(*notify)()
	}
}
