package transport

import (
	"bufio"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// link carries the bulk channels, or the other channels, between this node and one peer.
//
// Invariants under mutex:
//  1. Only one party writes: the writer goroutine if isWriting, otherwise flush.
//  2. If the queue is not empty and the link is open, isWriting or isDialing is set.
//  3. A frame is never split between connections.
type link struct {
	transport *Transport
	peer      platform.NodeID
	isBulk    bool
	window    receiveWindow
	// hasFrameSinceRedial is cleared by redialIfMonitored.
	hasFrameSinceRedial atomic.Bool

	mutex sync.Mutex
	// There are two connections if both nodes dialed at once, or if the peer has abandoned the dialed
	// one without this node knowing. Both are read until they fail, and the newer one is written.
	dialed, accepted *connection
	isDialedNewer    bool
	queue            []message
	// queuedBytes also counts the messages that the writer goroutine has taken from the queue.
	queuedBytes int
	isWriting   bool
	isDialing   bool
	isClosed    bool
	// minGeneration is the lowest generation that an open connection may have.
	minGeneration int64
}

func getAccountedBytes(messages ...message) (byteCount int) {
	for _, m := range messages {
		byteCount += len(m.payload) + messageOverheadBytes
	}
	return byteCount
}

// flushMessages writes or queues messages. It never blocks.
func (l *link) flushMessages(messages []message, mayWriteDirectly bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	current := l.getConnectionLocked()
	if mayWriteDirectly && !l.isWriting && current != nil && getAccountedBytes(messages...) <= maxDirectWriteBytes {
		l.writeDirectlyLocked(current, messages)
		return
	}
	for _, m := range messages {
		if l.queuedBytes >= maxQueuedBytes {
			break
		}
		l.queue = append(l.queue, m)
		l.queuedBytes += getAccountedBytes(m)
	}
	l.processQueueLocked()
}

func (l *link) writeDirectlyLocked(current *connection, messages []message) {
	encoded, err := current.encodeFrames(messages)
	if err == nil {
		current.writeWithoutBlocking(encoded)
		if encoded.Len() == 0 {
			bufferPool.Put(encoded)
			return
		}
	}
	l.isWriting = true
	l.transport.goroutines.Go(func() {
		if err != nil {
			l.finishWrite(current, 0, err)
		} else {
			l.finishWrite(current, 0, current.writeRemainder(encoded))
		}
	})
}

func (l *link) getConnectionLocked() *connection {
	if l.accepted == nil || (l.dialed != nil && l.isDialedNewer) {
		return l.dialed
	}
	return l.accepted
}

// processQueueLocked restores invariant 2.
func (l *link) processQueueLocked() {
	if len(l.queue) == 0 || l.isWriting || l.isClosed {
		return
	}
	if current := l.getConnectionLocked(); current != nil {
		batch := l.queue
		l.queue, l.isWriting = nil, true
		l.transport.goroutines.Go(func() {
			l.finishWrite(current, getAccountedBytes(batch...), current.writeFrames(batch))
		})
	} else {
		l.startDialLocked()
	}
}

func (l *link) startDialLocked() {
	if !l.isDialing && !l.isClosed {
		l.isDialing = true
		earlierMessageCount := len(l.queue)
		l.transport.goroutines.Go(func() { l.establishConnection(earlierMessageCount) })
	}
}

func (l *link) finishWrite(target *connection, byteCount int, err error) {
	if err != nil {
		l.detachConnection(target, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWriting = false
	l.queuedBytes -= byteCount
	l.processQueueLocked()
}

// establishConnection makes one attempt. If it fails, the messages that were queued before it are dropped, and later
// ones get an attempt of their own: the peer may have come back before they were sent.
func (l *link) establishConnection(earlierMessageCount int) {
	dialed, err := l.transport.dialPeer(l.peer, l.isBulk)
	if err != nil {
		l.transport.logWarning("peer is unreachable", "peer", l.peer.String(), "error", err)
		if l.isMonitored() && !l.isConnected() {
			l.transport.config.ReportUnreachable(l.peer, errors.Is(err, syscall.ECONNREFUSED))
		}
		contexttime.Sleep(l.transport.ctx, redialInterval)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDialing = false
	if err == nil {
		l.attachLocked(&l.dialed, dialed)
	} else if l.accepted == nil {
		dropped := l.queue[:min(earlierMessageCount, len(l.queue))]
		l.queuedBytes -= getAccountedBytes(dropped...)
		l.queue = slices.Delete(l.queue, 0, len(dropped))
	}
	l.processQueueLocked()
}

// isMonitored reports whether Config.ReportUnreachable applies to the link.
func (l *link) isMonitored() bool {
	config := &l.transport.config
	return config.ReportUnreachable != nil && !l.isBulk && l.peer.Group == config.Self.Group && l.transport.ctx.Err() == nil
}

func (l *link) isConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getConnectionLocked() != nil
}

// redialIfMonitored finds out whether the peer of an ended connection still listens.
func (l *link) redialIfMonitored() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A peer that refuses this node closes each connection before its first frame, and must not be dialed in a loop.
	if l.isMonitored() && l.getConnectionLocked() == nil && l.hasFrameSinceRedial.Swap(false) {
		l.startDialLocked()
	}
}

func (l *link) attachAccepted(accepted *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.attachLocked(&l.accepted, accepted)
	l.processQueueLocked()
}

// attachLocked stores added in field, which is l.dialed or l.accepted. A node dials only when it has no
// connection, so it has abandoned the one that added replaces.
func (l *link) attachLocked(field **connection, added *connection) {
	if added.generation < l.minGeneration {
		added.closeSocket()
		return
	}
	if *field != nil {
		(*field).closeSocket()
	}
	*field, l.isDialedNewer = added, field == &l.dialed
	l.transport.goroutines.Go(func() {
		l.detachConnection(added, l.readFrames(added))
		l.reportDisconnect()
		l.redialIfMonitored()
	})
	l.transport.goroutines.Go(func() { l.watchCertificate(added) })
}

func (l *link) detachConnection(failed *connection, cause error) {
	l.mutex.Lock()
	if l.dialed == failed {
		l.dialed = nil
	} else if l.accepted == failed {
		l.accepted = nil
	}
	l.mutex.Unlock()
	failed.closeSocket()
	if errors.Is(cause, errProtocol) {
		l.transport.logWarning("closed a peer connection", "peer", l.peer.String(), "error", cause)
	} else {
		l.transport.config.Logger.Debug("peer connection ended", "peer", l.peer.String(), "error", cause)
	}
}

// reportDisconnect delivers the message of platform.ChannelDisconnect. It drops the queue, which would delay the
// repetitions that this message causes.
func (l *link) reportDisconnect() {
	if l.isBulk || l.peer.Group == l.transport.config.Self.Group || l.transport.ctx.Err() != nil {
		return
	}
	l.mutex.Lock()
	l.queuedBytes -= getAccountedBytes(l.queue...)
	l.queue = nil
	l.mutex.Unlock()
	l.transport.config.Deliver(l.peer, platform.ChannelDisconnect, nil, func() {})
}

// readFrames delivers messages until source fails.
func (l *link) readFrames(source *connection) error {
	reader := bufio.NewReaderSize(source.stream, bufferBytes)
	header := make([]byte, frameHeaderBytes)
	reportProgress := func(channel platform.Channel) {
		if channel == platform.ChannelConsensus && source.ctx.Err() == nil && !l.transport.isBlocked(l.peer) {
			l.transport.config.Deliver(l.peer, channel, nil, func() {})
		}
	}
	for l.window.waitForSpace(source.ctx) {
		received, err := readFrame(reader, header, reportProgress)
		if err != nil {
			return err
		}
		l.hasFrameSinceRedial.Store(true)
		// The buffer of a closed connection may hold frames of a replaced machine.
		if source.ctx.Err() == nil && !l.transport.isBlocked(l.peer) {
			release := l.window.acquireBytes(getAccountedBytes(received))
			l.transport.config.Deliver(l.peer, received.channel, received.payload, release)
		}
	}
	return net.ErrClosed
}

// markClosed keeps flush from starting goroutines. The transport's context closes the connections.
func (l *link) markClosed() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
}
