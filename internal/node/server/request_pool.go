package server

import (
	"container/list"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// A request is stalled once it has waited stallTimeout for its caller to send or receive the next progressBytes.
const (
	stallTimeout  = time.Second
	progressBytes = 64 << 10
)

// requestPool bounds the requests of one class that are in progress, and the bytes of their bodies. A full pool evicts
// its stalled requests before it refuses another, so callers cannot occupy it by doing nothing.
type requestPool struct {
	name                                string
	maxRequests, maxBytes, maxBodyBytes int64

	mutex                   sync.Mutex
	requestCount, byteCount int64
	// transfers has a *transfer for each request that waits for its caller.
	transfers list.List
}

// poolShare is what one request holds of a pool. The pool's mutex guards its fields.
type poolShare struct {
	pool                    *requestPool
	requestCount, byteCount int64
	isEvicted               bool
	// waitTime and transferredBytes count from the last time that progressBytes were complete.
	waitTime         time.Duration
	transferredBytes int
}

// transfer is a read or write in progress.
type transfer struct {
	share     *poolShare
	stallTime time.Time
	// setDeadline sets the deadline of the read or write.
	setDeadline func(time.Time) error
}

func newRequestPool(name string, maxRequests, maxBytes, maxBodyBytes int64) *requestPool {
	return &requestPool{name: name, maxRequests: maxRequests, maxBytes: maxBytes, maxBodyBytes: maxBodyBytes}
}

func (p *requestPool) newOverloadError(limit int64, unit string) error {
	return rpc.EncodeError(reprisev1.NewError(rpc.Overloaded, "the node has reached its limit of %d %s in %s", limit, unit, p.name))
}

func (p *requestPool) newEvictionError() error {
	return rpc.EncodeError(reprisev1.NewError(rpc.Overloaded,
		"the node has reached a limit in %s, and the request transferred less than %d bytes in %v", p.name, progressBytes, stallTimeout))
}

// evictStalledLocked reports whether there was a stalled request with at least minBytes.
func (p *requestPool) evictStalledLocked(minBytes int64) bool {
	now := time.Now()
	for element := p.transfers.Front(); element != nil; element = element.Next() {
		if stalled := element.Value.(*transfer); stalled.share.byteCount >= minBytes && now.After(stalled.stallTime) {
			p.transfers.Remove(element)
			stalled.share.releaseLocked()
			stalled.share.isEvicted = true
			_ = stalled.setDeadline(stalled.stallTime) // An error means that the connection is closed.
			return true
		}
	}
	return false
}

// addCharge adds requestCount and byteCount to the share, or returns an OVERLOADED error.
func (s *poolShare) addCharge(requestCount, byteCount int64) error {
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.byteCount+byteCount > p.maxBytes {
		if !p.evictStalledLocked(1) {
			return p.newOverloadError(p.maxBytes, "bytes")
		}
	}
	for p.requestCount+requestCount > p.maxRequests {
		if !p.evictStalledLocked(0) {
			return p.newOverloadError(p.maxRequests, "requests")
		}
	}
	p.requestCount, p.byteCount = p.requestCount+requestCount, p.byteCount+byteCount
	s.requestCount, s.byteCount = s.requestCount+requestCount, s.byteCount+byteCount
	return nil
}

func (s *poolShare) releaseCharges() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.releaseLocked()
}

func (s *poolShare) releaseLocked() {
	s.pool.requestCount, s.pool.byteCount = s.pool.requestCount-s.requestCount, s.pool.byteCount-s.byteCount
	s.requestCount, s.byteCount = 0, 0
}

// runTransfer calls readOrWrite, during which the pool may evict the request by passing a past time to setDeadline.
func (s *poolShare) runTransfer(setDeadline func(time.Time) error, readOrWrite func() (byteCount int)) (isEvicted bool) {
	p, startTime := s.pool, time.Now()
	p.mutex.Lock()
	element := p.transfers.PushBack(&transfer{s, startTime.Add(stallTimeout - s.waitTime), setDeadline})
	p.mutex.Unlock()

	byteCount := readOrWrite()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.transfers.Remove(element)
	s.waitTime, s.transferredBytes = s.waitTime+time.Since(startTime), s.transferredBytes+byteCount
	if s.transferredBytes >= progressBytes {
		s.waitTime, s.transferredBytes = 0, 0
	}
	return s.isEvicted
}
