// Package transport implements platform.Network over TCP.
//
// Two nodes share one connection for the bulk channels and one for the others. Whichever node sends
// first dials, and both send on it, so that TCP acknowledgments travel with replies. A connection whose data is not
// acknowledged in time is replaced. Messages beyond maxQueuedBytes are dropped, and the protocols resend them.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// maxQueuedBytes is the backlog of a link at which further messages are dropped.
	maxQueuedBytes = 32 << 20
	// receiveWindowBytes is the amount of unreleased messages at which a link stops reading.
	receiveWindowBytes = 16 << 20
	// messageOverheadBytes is added to each payload's size, so that both limits also bound the count.
	messageOverheadBytes = 128
	// Flush writes by itself if it has at most maxDirectWriteCount links, and then to those with at most
	// maxDirectWriteBytes. That saves wake-ups, but occupies the loop (journal/scale-out.md).
	maxDirectWriteCount = 64
	maxDirectWriteBytes = 256 << 10
	bufferBytes         = 32 << 10
	// maxConcurrentHandshakes limits accepted connections that have not identified themselves.
	maxConcurrentHandshakes = 256

	// dialTimeout equals the first SYN retransmission timeout, so that the kernel's backoff never applies.
	dialTimeout      = time.Second
	handshakeTimeout = 2 * time.Second
	redialInterval   = 50 * time.Millisecond
	// acknowledgmentTimeout ends a connection before the retransmission backoff exceeds one second.
	acknowledgmentTimeout = 2 * time.Second
	warningInterval       = 10 * time.Second
)

// Config describes the transport of one node.
type Config struct {
	Self platform.NodeID
	// Topology must be valid and must not be modified.
	Topology *topology.Topology
	// Listener accepts TCP connections on the node's peer address. Close closes it.
	Listener net.Listener
	// Logger may be nil.
	Logger *slog.Logger
	// TLS, unless nil, is used for both dialed and accepted connections. An empty ServerName stands for
	// the host of the peer's address.
	TLS *tls.Config
	// VerifyPeer, unless nil, checks that a TLS session belongs to the node that the other end claims to be.
	VerifyPeer func(tls.ConnectionState, platform.NodeID) error
	// Deliver is called concurrently for each received message, and must not block. The receiver owns
	// payload, and calls release once, from any goroutine, when it has consumed or dropped the message.
	// Reading from a peer pauses while 16 MiB of its messages are not released.
	Deliver func(from platform.NodeID, channel platform.Channel, payload []byte, release func())
	// ReportUnreachable, unless nil, is called after each failed dial to a peer of the own group with which there is no
	// connection. Such a peer is dialed as soon as its last connection ends. The function must not block.
	ReportUnreachable func(peer platform.NodeID, isRefused bool)
}

// Transport carries the messages of one node, which each loop sends through its own Sender. It is safe for
// concurrent use.
type Transport struct {
	config Config
	// links is indexed by getLinkIndex. It grows under linksMutex, before addresses does.
	links      atomic.Pointer[[]*link]
	linksMutex sync.Mutex
	// addresses starts as config.Topology.
	addresses atomic.Pointer[topology.Topology]
	// blockedSlotMask has bit N set if slot N of the own group is blocked.
	blockedSlotMask atomic.Uint32
	conflicts       conflictList

	// ctx ends at Close, which closes every connection.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	warningMutex    sync.Mutex
	lastWarningTime time.Time
}

// New starts accepting connections. It first dials a peer when there is a message for it.
func New(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Transport{config: config}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.links.Store(new([]*link))
	t.SetAddresses(config.Topology)
	t.goroutines.Go(t.acceptConnections)
	return t
}

// Reset prepares the transport for a new replica instance. It treats all delivered messages as released, because a
// loop that has stopped drops its callbacks. Call it after Deliver has stopped posting to the old loops.
func (t *Transport) Reset() {
	for _, link := range *t.links.Load() {
		link.window.startGeneration()
	}
}

// SetBlockedSlots silently drops all further messages from and to these nodes of the own group. It
// replaces the previous set. It is for fault injection.
func (t *Transport) SetBlockedSlots(slots []int) {
	var mask uint32
	for _, slot := range slots {
		if slot >= 0 && slot < platform.GroupSize {
			mask |= 1 << slot
		}
	}
	t.blockedSlotMask.Store(mask)
}

// Close closes the listener and all connections. Deliver is not called after it has returned.
func (t *Transport) Close() error {
	t.linksMutex.Lock()
	t.cancel()
	t.linksMutex.Unlock()
	err := t.config.Listener.Close()
	for _, link := range *t.links.Load() {
		link.markClosed()
	}
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (t *Transport) isBlocked(peer platform.NodeID) bool {
	return peer.Group == t.config.Self.Group && t.blockedSlotMask.Load()&(1<<peer.Slot) != 0
}

func (t *Transport) getLink(peer platform.NodeID, isBulk bool) *link {
	return (*t.links.Load())[getLinkIndex(peer, isBulk)]
}

func getLinkIndex(peer platform.NodeID, isBulk bool) int {
	index := 2 * (peer.Group*platform.GroupSize + peer.Slot)
	if isBulk {
		index++
	}
	return index
}

// logWarning logs at most once per warningInterval, because a misconfigured peer redials constantly.
func (t *Transport) logWarning(message string, attributes ...any) {
	t.warningMutex.Lock()
	isDue := t.ctx.Err() == nil && time.Since(t.lastWarningTime) >= warningInterval
	if isDue {
		t.lastWarningTime = time.Now()
	}
	t.warningMutex.Unlock()
	if isDue {
		t.config.Logger.Warn(message, attributes...)
	}
}
