package routing

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// journal/leader-failure-detection.md explains these values.
const (
	// watchdogInterval is the period of a watchdog's checks, and of its search for another leader.
	watchdogInterval = 100 * time.Millisecond
	// probeDelay is how long an attempt waits without progress before its node is probed.
	probeDelay = 200 * time.Millisecond
	// probeInterval is the least time between two probes of a node that answers them.
	probeInterval = 500 * time.Millisecond
	// probeTimeout is the silence after which a node has failed even though no other node leads.
	probeTimeout = 1500 * time.Millisecond
)

// attempt is a request in flight.
type attempt struct {
	timeout time.Duration
	cancel  context.CancelCauseFunc
	// waitingSince is nil while the caller, not the node, is the one that the attempt waits for.
	waitingSince atomic.Pointer[time.Time]
}

func (a *attempt) startWaiting() { a.waitingSince.Store(new(time.Now())) }

func (a *attempt) stopWaiting() { a.waitingSince.Store(nil) }

// watchdog watches the attempts on one node. Its goroutine runs exactly while attempts is not nil.
type watchdog struct {
	group *group
	slot  int
	node  atomic.Pointer[Node]

	mutex    sync.Mutex
	attempts map[*attempt]struct{}
}

func (w *watchdog) getNode() Node { return *w.node.Load() }

func (w *watchdog) setNode(node Node) { w.node.Store(&node) }

// hiddenDeadlineContext keeps Connect from sending the caller's deadline. A node that enforced it could
// answer with an error just before the caller's own timer fires, which would look like a failed node.
type hiddenDeadlineContext struct{ context.Context }

func (hiddenDeadlineContext) Deadline() (time.Time, bool) { return time.Time{}, false }

func (w *watchdog) runAttempt(ctx context.Context, request call) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &attempt{timeout: cmp.Or(request.timeout, defaultAttemptTimeout), cancel: cancel}
	current.startWaiting()

	w.mutex.Lock()
	if w.attempts == nil {
		w.attempts = map[*attempt]struct{}{}
		go w.watchAttempts()
	}
	w.attempts[current] = struct{}{}
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.attempts, current)
	}()

	err := request.invoke(hiddenDeadlineContext{rpc.WithProgressCallback(ctx, current.startWaiting)}, w.getNode(), current)
	if err != nil && ctx.Err() != nil && rpc.DecodeError(err).Code == rpc.OutcomeUnknown {
		return fmt.Errorf("node %d/%d: %v", w.group.index, w.slot, context.Cause(ctx))
	}
	return err
}

func (w *watchdog) watchAttempts() {
	var lastProbeTime time.Time
	for {
		time.Sleep(watchdogInterval)
		longestWait, isActive := w.expireAttempts()
		if !isActive {
			return
		}
		if longestWait < probeDelay || time.Since(lastProbeTime) < probeInterval {
			continue
		}
		if err := w.probeNode(); err != nil {
			w.cancelAttempts(err)
		} else {
			lastProbeTime = time.Now()
		}
	}
}

// expireAttempts cancels the attempts that have reached their timeout. If there is no attempt at all, it
// returns false and the caller must stop.
func (w *watchdog) expireAttempts() (longestWait time.Duration, isActive bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.attempts) == 0 {
		w.attempts = nil
		return 0, false
	}
	now := time.Now()
	for current := range w.attempts {
		if since := current.waitingSince.Load(); since != nil {
			longestWait = max(longestWait, now.Sub(*since))
			if now.Sub(*since) > current.timeout {
				current.cancel(fmt.Errorf("the attempt timed out after %v", current.timeout))
			}
		}
	}
	return longestWait, true
}

func (w *watchdog) cancelAttempts(cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for current := range w.attempts {
		current.cancel(cause)
	}
}

type probeAnswer struct {
	slot   int
	status *reprisev1.NodeStatus
	err    error
}

// probeNode returns an error if attempts on the node cannot succeed. While the node does not confirm that
// it leads, its peers are asked too, so that a successor is found as soon as it is elected.
func (w *watchdog) probeNode() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	// Each node has at most one request pending, so a send to answers never blocks.
	answers, isPending := make(chan probeAnswer, len(w.group.watchdogs)), make([]bool, len(w.group.watchdogs))
	requestStatus := func(target *watchdog) {
		if !isPending[target.slot] {
			isPending[target.slot] = true
			go func() {
				status, err := target.getNode().GetNodeStatus(hiddenDeadlineContext{ctx})
				answers <- probeAnswer{slot: target.slot, status: status, err: err}
			}()
		}
	}
	requestStatus(w)
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	for isResponsive := false; ; {
		select {
		case answer := <-answers:
			isPending[answer.slot] = false
			if answer.status.GetServing() {
				w.group.outage.recordAttempt(false) // Long polls may be the only calls, and answer much later.
			}
			if answer.slot == w.slot {
				if answer.status.GetServing() {
					return nil
				}
				isResponsive = isResponsive || answer.err == nil || connect.IsWireError(answer.err)
			} else if answer.status.GetServing() {
				w.group.setLeaderSlot(answer.slot)
				return fmt.Errorf("slot %d leads the group", answer.slot)
			}
		case <-ticker.C:
			for _, peer := range w.group.watchdogs {
				requestStatus(peer)
			}
		case <-ctx.Done():
			if isResponsive {
				return nil
			}
			return fmt.Errorf("the status probe timed out after %v", probeTimeout)
		}
	}
}
