package server

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// These estimate the memory that a decoded message needs beyond its encoding.
const (
	// itemBytes is for a write with its result, or for a transaction.
	itemBytes = 512
	// keyBytes is for an ID of a look-up, or for a key or value of a read.
	keyBytes       = 128
	keyPartBytes   = 32
	attributeBytes = 96
)

type sizedMessage interface{ SizeVT() int }

// requestShares is what a request holds of the pool of its class, and of a pool of responses.
type requestShares struct{ request, response *poolShare }

type sharesKey struct{}

// getShares requires the context of a request that has passed requestLimiter.
func getShares(ctx context.Context) *requestShares { return ctx.Value(sharesKey{}).(*requestShares) }

// runTransfer lets either pool evict the request during write.
func (s *requestShares) runTransfer(setDeadline func(time.Time) error, write func() int) {
	s.request.runTransfer(setDeadline, func() (byteCount int) {
		s.response.runTransfer(setDeadline, func() int {
			byteCount = write()
			return byteCount
		})
		return byteCount
	})
}

// chargeKeys returns an encoded OVERLOADED error if the pool cannot hold keyCount decoded IDs or keys.
func (s *requestShares) chargeKeys(keyCount int) error {
	return s.request.addCharge(0, int64(keyCount)*keyBytes)
}

// chargeWrites is chargeKeys for writes.
func (s *requestShares) chargeWrites(writes []request.Write) error {
	byteCount := 0
	for index := range writes {
		byteCount += itemBytes + len(writes[index].Key)*keyPartBytes + len(writes[index].Attributes)*attributeBytes
	}
	return s.request.addCharge(0, int64(byteCount))
}

// chargeResponse counts a response, its overheadBytes and the encoding that is yet to be allocated. Its error is a
// *reprisev1.Error. One message costs at most half of the pool, so that none is too large to be sent.
func (s *requestShares) chargeResponse(response sizedMessage, overheadBytes int) error {
	byteCount := min(int64(2*response.SizeVT()+overheadBytes), s.response.pool.maxBytes/2)
	if err := s.response.addCharge(0, byteCount); err != nil {
		return rpc.DecodeError(err)
	}
	return nil
}
