package leader

import "github.com/gendry-freight/reprise/internal/replica/stateview"

// stateLink lets the scheduling stage query the state. An answer travels with the applied entries, in order, so it
// describes the state after exactly those entries that the scheduler has handled when it arrives.
type stateLink struct {
	// postToState is called on the scheduling stage, and postToScheduling on the state stage. Each drops its callback
	// if the term has ended on the other stage.
	postToState      func(callback func(*stateview.Copier))
	postToScheduling func(callback func())
	// ensureDeployment is Config.EnsureDeployment. It is called on the state stage.
	ensureDeployment func(digest []byte, sourceGroup int) bool
}

// queryState runs read on the state stage, and passes its answer to done, unless the term ends first. read must use
// nothing that the scheduling stage modifies meanwhile.
func queryState[Answer any](link stateLink, read func(*stateview.Copier) Answer, done func(Answer)) {
	link.postToState(func(copier *stateview.Copier) {
		answer := read(copier)
		link.postToScheduling(func() { done(answer) })
	})
}
