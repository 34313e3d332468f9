package transfer

import "time"

const (
	minChunkBytes = 4 << 10
	maxChunkBytes = 512 << 10
	// chunksPerWindow makes chunks small on a slow link, where each must arrive well within stallTimeout.
	chunksPerWindow    = 8
	minWindowBytes     = 2 * minChunkBytes
	initialWindowBytes = 32 << 10
	maxWindowBytes     = 8 << 20
	// targetQueueDelay is the round-trip time above the minimum at which the window starts to shrink.
	targetQueueDelay = 200 * time.Millisecond

	initialRetransmissionTimeout = 250 * time.Millisecond
	minRetransmissionTimeout     = 40 * time.Millisecond
	// maxRetransmissionTimeout limits the backoff. Slow round trips can raise the timeout further.
	maxRetransmissionTimeout = 500 * time.Millisecond
)

// window limits the bytes that a download has requested and not yet written. It doubles with every
// round trip until replies are delayed or lost.
type window struct {
	bytes                 int64
	minRoundTrip          time.Duration
	smoothedRoundTrip     time.Duration
	retransmissionTimeout time.Duration
}

func newWindow() window {
	return window{bytes: initialWindowBytes, retransmissionTimeout: initialRetransmissionTimeout}
}

func (w *window) getChunkBytes() int64 {
	return min(max(w.bytes/chunksPerWindow/minChunkBytes, 1)*minChunkBytes, maxChunkBytes)
}

func (w *window) recordReply(chunkBytes int64, roundTrip time.Duration) {
	if w.smoothedRoundTrip == 0 {
		w.minRoundTrip, w.smoothedRoundTrip = roundTrip, roundTrip
	}
	w.minRoundTrip = min(w.minRoundTrip, roundTrip)
	w.smoothedRoundTrip += (roundTrip - w.smoothedRoundTrip) / 4
	w.retransmissionTimeout = minRetransmissionTimeout + 2*w.smoothedRoundTrip
	if roundTrip-w.minRoundTrip < targetQueueDelay {
		w.bytes = min(w.bytes+chunkBytes, maxWindowBytes)
	} else {
		w.bytes = max(w.bytes-chunkBytes/2, minWindowBytes)
	}
}

func (w *window) recordTimeout() {
	w.bytes = max(w.bytes/2, minWindowBytes)
	w.retransmissionTimeout = max(w.retransmissionTimeout, min(w.retransmissionTimeout*3/2, maxRetransmissionTimeout))
}
