package transport

import (
	"io"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/platform"
)

// GetReceivedBytes counts the bytes that have arrived from peer on the channels that are not bulk, including those of
// an incomplete message.
func (t *Transport) GetReceivedBytes(peer platform.NodeID) uint64 {
	return t.getLink(peer, false).receivedBytes.Load()
}

type countingReader struct {
	source    io.Reader
	byteCount *atomic.Uint64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	r.byteCount.Add(uint64(readBytes))
	return readBytes, err
}
