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
	fullTime   time.Duration
	timerIsSet bool
}

// New returns a pacer that allows one batch per interval, and up to burstCount more at once.
func New(loop platform.Loop, interval time.Duration, burstCount int) *Pacer {
	return &Pacer{loop: loop, interval: interval, burst: interval * time.Duration(burstCount), fullTime: loop.Now()}
}

// TryAcquire reports whether a batch of itemCount items may leave now. If not, it wakes the loop when one may.
func (p *Pacer) TryAcquire(itemCount int) bool {
	now := p.loop.Now()
	delay := p.fullTime - p.burst - now
	if delay <= 0 {
		p.fullTime = max(p.fullTime, now) + p.interval*time.Duration(min(max(itemCount, 1), fullCostItemCount))/fullCostItemCount
		return true
	}
	if !p.timerIsSet {
		p.timerIsSet = true
		p.loop.After(delay, func() { p.timerIsSet = false })
	}
	return false
}
