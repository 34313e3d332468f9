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
	// monitorInterval is the period of a monitor's checks, and of its search for another leader.
	monitorInterval = 100 * time.Millisecond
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

// monitor watches the attempts on one node. Its goroutine runs exactly while attempts is not nil.
type monitor struct {
	group *group
	slot  int
	node  atomic.Pointer[Node]

	mutex    sync.Mutex
	attempts map[*attempt]struct{}
}

func (m *monitor) getNode() Node { return *m.node.Load() }

func (m *monitor) setNode(node Node) { m.node.Store(&node) }

// hiddenDeadlineContext keeps Connect from sending the caller's deadline. A node that enforced it could
// answer with an error just before the caller's own timer fires, which would look like a failed node.
type hiddenDeadlineContext struct{ context.Context }

func (hiddenDeadlineContext) Deadline() (time.Time, bool) { return time.Time{}, false }

func (m *monitor) runAttempt(ctx context.Context, request call) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &attempt{timeout: cmp.Or(request.timeout, defaultAttemptTimeout), cancel: cancel}
	current.startWaiting()

	m.mutex.Lock()
	if m.attempts == nil {
		m.attempts = map[*attempt]struct{}{}
		go m.watchAttempts()
	}
	m.attempts[current] = struct{}{}
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.attempts, current)
	}()

	err := request.invoke(hiddenDeadlineContext{ctx}, m.getNode(), current)
	if err != nil && ctx.Err() != nil && rpc.DecodeError(err).Code == rpc.OutcomeUnknown {
		return fmt.Errorf("node %d/%d: %v", m.group.index, m.slot, context.Cause(ctx))
	}
	return err
}

func (m *monitor) watchAttempts() {
	var lastProbeTime time.Time
	for {
		time.Sleep(monitorInterval)
		longestWait, isActive := m.expireAttempts()
		if !isActive {
			return
		}
		if longestWait < probeDelay || time.Since(lastProbeTime) < probeInterval {
			continue
		}
		if err := m.probeNode(); err != nil {
			m.cancelAttempts(err)
		} else {
			lastProbeTime = time.Now()
		}
	}
}

// expireAttempts cancels the attempts that have reached their timeout. If there is no attempt at all, it
// returns false and the caller must stop.
func (m *monitor) expireAttempts() (longestWait time.Duration, isActive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.attempts) == 0 {
		m.attempts = nil
		return 0, false
	}
	now := time.Now()
	for current := range m.attempts {
		if since := current.waitingSince.Load(); since != nil {
			longestWait = max(longestWait, now.Sub(*since))
			if now.Sub(*since) > current.timeout {
				current.cancel(fmt.Errorf("the attempt timed out after %v", current.timeout))
			}
		}
	}
	return longestWait, true
}

func (m *monitor) cancelAttempts(cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for current := range m.attempts {
		current.cancel(cause)
	}
}

type probeAnswer struct {
	slot   int
	status *reprisev1.NodeStatus
	err    error
}

// probeNode returns an error if attempts on the node are futile. While the node does not confirm that
// it leads, its peers are asked too, so that a successor is found as soon as it is elected.
func (m *monitor) probeNode() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	// Each node has at most one request pending, so a send to answers never blocks.
	answers, isPending := make(chan probeAnswer, len(m.group.monitors)), make([]bool, len(m.group.monitors))
	requestStatus := func(target *monitor) {
		if !isPending[target.slot] {
			isPending[target.slot] = true
			go func() {
				status, err := target.getNode().GetNodeStatus(hiddenDeadlineContext{ctx})
				answers <- probeAnswer{slot: target.slot, status: status, err: err}
			}()
		}
	}
	requestStatus(m)
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for isResponsive := false; ; {
		select {
		case answer := <-answers:
			isPending[answer.slot] = false
			if answer.slot == m.slot {
				if answer.status.GetServing() {
					return nil
				}
				isResponsive = isResponsive || answer.err == nil || connect.IsWireError(answer.err)
			} else if answer.status.GetServing() {
				m.group.setLeaderSlot(answer.slot)
				return fmt.Errorf("slot %d leads the group", answer.slot)
			}
		case <-ticker.C:
			for _, peer := range m.group.monitors {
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
