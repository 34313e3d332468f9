package replica

import "github.com/gendry-freight/reprise/internal/replica/stateview"

// replayedState implements attestation.State.
type replayedState struct {
	machine *stateMachine
	// isIntact returns false once an entry may have been applied in part.
	isIntact func() bool
	// prepareFetch returns the view on which a pending fetch is replayed.
	prepareFetch func(stateview.Fetch) stateview.Fetch
}

func (s replayedState) FindFetch(key stateview.FetchKey) (view stateview.Fetch, isPending bool) {
	if s.machine.state == nil || !s.isIntact() {
		return view, false
	}
	view, isPending = stateview.NewReader(s.machine.state).FindFetch(key)
	if isPending {
		view = s.prepareFetch(view)
	}
	return view, isPending
}

func (s replayedState) GetDeploymentDigest(number uint32) []byte {
	if s.machine.state == nil || !s.isIntact() {
		return nil
	}
	return s.machine.state.GetDeployment(number).GetDigest()
}

func (s replayedState) IsUndecided(number uint64) bool {
	if s.machine.state == nil || !s.isIntact() {
		return false
	}
	t, _ := stateview.NewReader(s.machine.state).FindTransaction(number)
	return t.Status == stateview.Undecided
}
