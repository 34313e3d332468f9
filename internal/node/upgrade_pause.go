package node

import (
	"context"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// An upgrade delays the calls that a node forwards, and fails none. Only this process can answer those that it has accepted,
// so it outlives the start of its successor, which is its parent process, and forwards them there.

const (
	// maxUpgradeDelay limits the wait of a call, also if the command has died and left the cluster paused.
	maxUpgradeDelay = time.Minute
	// minLingerTime follows the last call. It lets that client send its next request before its connection closes.
	minLingerTime = 2 * time.Second
)

// pauseGate blocks the retries of forwarded calls during an upgrade.
type pauseGate struct {
	// resumed is nil unless the group is paused.
	resumed atomic.Pointer[chan struct{}]
	// lastPauseTime is nil before the first pause. A call that has failed before it may have failed because of a pause.
	lastPauseTime atomic.Pointer[time.Time]
}

// setPaused must not be called concurrently.
func (g *pauseGate) setPaused(isPaused bool) {
	switch resumed := g.resumed.Load(); {
	case isPaused && resumed == nil:
		g.resumed.Store(new(make(chan struct{})))
	case !isPaused && resumed != nil:
		g.lastPauseTime.Store(new(time.Now()))
		g.resumed.Store(nil)
		close(*resumed)
	}
}

// awaitResumption implements routing.Config.AwaitUpgrade.
func (g *pauseGate) awaitResumption(ctx context.Context, firstFailureTime time.Time) bool {
	deadline := firstFailureTime.Add(maxUpgradeDelay)
	if resumed := g.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
		}
	}
	lastPauseTime := g.lastPauseTime.Load()
	return lastPauseTime != nil && lastPauseTime.After(firstFailureTime) && time.Now().Before(deadline)
}

// coverHandover follows the commit, after which the groups may take long to load their states.
func (g *pauseGate) coverHandover() { g.lastPauseTime.Store(new(time.Now().Add(maxUpgradeDelay))) }

// isUpgrading implements server.Config.IsUpgrading. Another group can be paused before this node knows of it.
func (n *node) isUpgrading() bool {
	lastPauseTime := n.upgrade.pause.lastPauseTime.Load()
	return n.config.Successor != "" || lastPauseTime != nil && time.Now().Before(*lastPauseTime)
}

// sharedListener lets a server keep its connections after another process has taken over the socket.
type sharedListener struct {
	*net.TCPListener
	isPassedOn atomic.Bool
	closed     chan struct{}
	closeOnce  sync.Once
}

func (l *sharedListener) Accept() (net.Conn, error) {
	connection, err := l.TCPListener.Accept()
	if err != nil && l.isPassedOn.Load() {
		<-l.closed
	}
	return connection, err
}

func (l *sharedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	if l.isPassedOn.Load() {
		return nil
	}
	return l.TCPListener.Close()
}

// yieldToSuccessor follows the stop of the replica. It returns once the calls of this process have ended.
func (n *node) yieldToSuccessor(ctx context.Context, listener *sharedListener, unlockDataDirectory func()) error {
	n.registryStore.Close()
	unlockDataDirectory()
	if err := n.config.PassListener(listener.TCPListener); err != nil {
		return err
	}
	listener.isPassedOn.Store(true)
	if err := listener.TCPListener.Close(); err != nil {
		return err
	}
	n.server.YieldToSuccessor()
	n.upgrade.pause.setPaused(false)
	n.upgrade.pause.coverHandover()
	ctx, cancel := context.WithTimeout(ctx, maxUpgradeDelay)
	defer cancel()
	defer time.AfterFunc(2*minLingerTime, debug.FreeOSMemory).Stop() // A wait may keep this process for long.
	for lastCallTime := time.Now(); time.Since(lastCallTime) < minLingerTime && contexttime.Sleep(ctx, upgradePollInterval); {
		if !n.server.IsIdle() {
			lastCallTime = time.Now()
		}
	}
	return nil
}
