package replica

import (
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// Observer lets the simulator check a replica from outside. Its methods are called on the state stage, and must
// not modify or retain the data of an entry.
type Observer interface {
	// ObserveState is called when the replica has loaded a snapshot, or its initial state.
	ObserveState(state *engine.State, data engine.Data, history *history.Store)
	// ObserveProposal is called on the scheduling stage when consensus has accepted an entry of this leader.
	ObserveProposal(data []byte)
	// ObserveEntry is called when an entry has committed. data is empty for Raft's own entries and for
	// those with only a confirmation, which ObserveProposal omits. Neither method gets an entry's confirmation.
	ObserveEntry(index uint64, data []byte)
	// ObserveEarlyEntry gets an entry that a follower applies before ObserveEntry. ObserveEarlyCommit is called if the
	// follower learns in between that those up to index have committed.
	ObserveEarlyEntry(index uint64, data []byte)
	ObserveEarlyCommit(index uint64)
	// ObserveApplied is called when the state includes the entry at index, before anything acts on it. On a follower, that
	// may precede ObserveEntry. onCommit follows both.
	ObserveApplied(index uint64) (onCommit func())
}

// newObservedLog returns log itself if observer is nil.
func newObservedLog(log leader.Log, observer Observer) leader.Log {
	if observer == nil {
		return log
	}
	return observedLog{log, observer}
}

type observedLog struct {
	leader.Log
	observer Observer
}

func (l observedLog) Propose(data []byte, notifiedSlots uint32, onCommit func(index uint64)) error {
	err := l.Log.Propose(data, notifiedSlots, onCommit)
	if _, commands := attestation.SplitEntry(data); err == nil && len(commands) > 0 {
		l.observer.ObserveProposal(commands)
	}
	return err
}
