package replica

import "github.com/gendry-freight/reprise/internal/format/request"

// AwaitCommittedChildren calls done once the children of the commits that precede the call are open, so that a scan visits
// them. It gives up on a parent that stays undecided for half of reservedIDTimeout, because its group may be down.
func (i *Inspector) AwaitCommittedChildren(done func(struct{}, *request.Error)) {
	done = holdAnswer(i.leadership, request.NotLeader, done)
	backlog, startTime := i.machine.state.NewStartBacklog(), i.loop.Now()
	var pollBacklog func()
	pollBacklog = func() {
		if err := i.leadership.checkServing(); err != nil {
			done(struct{}{}, err)
			return
		}
		hasParents, hasStarts := i.machine.state.UpdateStartBacklog(backlog)
		switch age := i.loop.Now() - startTime; {
		case !hasStarts && (!hasParents || age >= reservedIDTimeout/2):
			done(struct{}{}, nil)
		case age < reservedIDTimeout:
			i.loop.After(reservedIDPollInterval, pollBacklog)
		default:
			done(struct{}{}, request.NewError(request.Overloaded,
				"committed transactions have started others that are not open after %v; retry, or list only older or held transactions", reservedIDTimeout))
		}
	}
	pollBacklog()
}
