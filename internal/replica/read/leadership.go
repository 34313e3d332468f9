package read

import "slices"

// A new measurement is 1/entryDelayWeight of Server.entryDelay.
const entryDelayWeight = 16

// arrivalWatcher follows the entries that had committed, but were not applied, when a request arrived.
type arrivalWatcher struct {
	commitIndex uint64
	observe     func()
}

// confirmLeadership calls done with true once this replica has led after the call, and its logged clock has reached timestamp.
// It calls observe at once, and after each entry that had committed by then. The last of these calls thus sees every decision
// that preceded the request, and precedes done.
//
// The entry that raises the clock also proves the leadership, so only a timestamp that the clock has reached costs a read index.
func (s *Server) confirmLeadership(timestamp int64, observe func(), done func(isLeader bool)) {
	observe()
	if commitIndex := s.config.GetCommitIndex(); commitIndex > s.appliedIndex {
		s.watchers = append(s.watchers, arrivalWatcher{commitIndex, observe})
	}
	if timestamp > s.config.State.GetClock() {
		startTime := s.config.Loop.Now()
		s.config.RaiseClock(timestamp, func(isApplied bool) {
			s.entryDelay += (s.config.Loop.Now() - startTime - s.entryDelay) / entryDelayWeight
			done(isApplied)
		})
	} else {
		s.config.ReadIndex(func(err error) { done(err == nil) })
	}
}

// notifyWatchers is called for the entry at index.
func (s *Server) notifyWatchers(index uint64) {
	s.appliedIndex = index
	s.watchers = slices.DeleteFunc(s.watchers, func(watcher arrivalWatcher) bool {
		if index <= watcher.commitIndex {
			watcher.observe()
		}
		return index >= watcher.commitIndex
	})
}
