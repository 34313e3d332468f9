package node

import "sync/atomic"

// stallGate ends the calls of a replica that has lost its leadership while its state stage is stalled, for example in a read of
// the disk. That stage cannot refuse them, and the node answers probes, so their callers would not look for the new leader.
type stallGate struct{ signal atomic.Pointer[chan struct{}] }

func newStallGate() *stallGate {
	gate := &stallGate{}
	gate.setStalled(false)
	return gate
}

// setStalled implements replica.Config.ReportStalledLeader, whose arguments alternate.
func (g *stallGate) setStalled(isStalled bool) {
	if isStalled {
		close(*g.signal.Load())
	} else {
		g.signal.Store(new(make(chan struct{})))
	}
}

// getSignal returns a channel that is closed at the start of the present or the next stall.
func (g *stallGate) getSignal() <-chan struct{} { return *g.signal.Load() }

const stallReason = "applying the committed entries has stalled"

// getStallSignal returns that of the present instance, or nil.
func (n *node) getStallSignal() (stalled <-chan struct{}, isStalled bool) {
	if current := n.instance.Load(); current != nil {
		stalled = current.stalls.getSignal()
	}
	select {
	case <-stalled:
		return stalled, true
	default:
		return stalled, false
	}
}
