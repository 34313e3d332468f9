// Package pacer spaces out batches. Each batch has a fixed cost, so under sustained load batches should
// be rare and large, while on an idle system they should leave at once.
package pacer

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A batch with fewer than fullCostItemCount items costs a part of a token. Waiting would not fill it when a few
// transactions each wait for their previous item.
const fullCostItemCount = 8

// Pacer is a token bucket on a loop.
type Pacer struct {
	loop     platform.Loop
	interval time.Duration
	burst    time.Duration
	// fullTime is when the bucket will be full again.
	fullTime time.Duration
	// wakeTime is when the earliest timer of TryAcquire fires.
	wakeTime time.Duration
}

// New returns a pacer that allows one batch per interval, and up to burstCount more at once.
func New(loop platform.Loop, interval time.Duration, burstCount int) *Pacer {
	return &Pacer{loop: loop, interval: interval, burst: interval * time.Duration(burstCount), fullTime: loop.Now()}
}

// TryAcquire reports whether a batch of itemCount items may leave now. If not, it wakes the loop when one may.
//
// A batch that would overlap an unfinished one costs two tokens. Under load the end of a batch therefore starts the
// next, between one and two intervals after it began, and batches grow when their consumer is slow.
func (p *Pacer) TryAcquire(itemCount int, overlaps bool) bool {
	now, cost := p.loop.Now(), p.interval
	if overlaps {
		cost *= 2
	}
	delay := p.fullTime - p.burst - now + cost - p.interval
	if delay <= 0 {
		share := time.Duration(min(max(itemCount, 1), fullCostItemCount))
		p.fullTime = max(p.fullTime, now) + cost*share/fullCostItemCount
		return true
	}
	if p.wakeTime <= now || now+delay < p.wakeTime {
		p.wakeTime = now + delay
		p.loop.After(delay, func() {})
	}
	return false
}
