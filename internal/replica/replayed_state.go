package replica

import "github.com/gendry-freight/reprise/internal/replica/stateview"

// replayedState implements attestation.State.
type replayedState struct {
	machine *stateMachine
	// isIntact returns false once an entry may have been applied in part.
	isIntact func() bool
}

func (s replayedState) FindFetch(key stateview.FetchKey) (view stateview.Fetch, isPending bool) {
	if s.machine.state == nil || !s.isIntact() {
		return view, false
	}
	return stateview.NewReader(s.machine.state).FindFetch(key)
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
