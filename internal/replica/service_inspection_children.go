package replica

import "github.com/gendry-freight/reprise/internal/format/request"

// AwaitCommittedChildren calls done once the children of the commits that precede the call are open, so that a scan visits
// them. done gets the homes of the undecided parents that have answered no barrier within half of reservedIDTimeout.
func (i *Inspector) AwaitCommittedChildren(done func(silentGroups []int, err *request.Error)) {
	done = holdAnswer(i.leadership, request.NotLeader, done)
	backlog, startTime := i.machine.state.NewStartBacklog(), i.loop.Now()
	var pollBacklog func()
	pollBacklog = func() {
		if err := i.leadership.checkServing(); err != nil {
			done(nil, err)
			return
		}
		parentHomes, hasStarts := i.machine.state.UpdateStartBacklog(backlog)
		for _, group := range parentHomes {
			if i.machine.state.GetStream(group).PendingBarrierClock == 0 {
				i.leadership.leader.SendBarrier(group)
			}
		}
		switch age := i.loop.Now() - startTime; {
		case !hasStarts && (len(parentHomes) == 0 || age >= reservedIDTimeout/2):
			done(parentHomes, nil)
		case age < reservedIDTimeout:
			i.loop.After(reservedIDPollInterval, pollBacklog)
		default:
			done(nil, request.NewError(request.Overloaded,
				"committed transactions have started others that are not open after %v; retry, or list only older or held transactions", reservedIDTimeout))
		}
	}
	pollBacklog()
}
