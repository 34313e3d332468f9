package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// journal/client-windows.md explains these values.
const (
	refusalDelay       = 250 * time.Millisecond
	maxDelayedRefusals = 8192
)

// refusalDelayer limits the rate at which a connection gets refusals of single writes. Most of the cost of such a call
// is HTTP, so only fewer calls leave the CPU to accepted writes.
type refusalDelayer struct{ delayedCount atomic.Int64 }

// delayRefusal waits for refusalDelay outside the request's pool, unless maxDelayedRefusals are waiting.
func (d *refusalDelayer) delayRefusal(ctx context.Context) {
	delay := refusalDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)/2) // A timeout would turn the refusal into an unknown outcome.
	}
	delayedCount := d.delayedCount.Add(1)
	defer d.delayedCount.Add(-1)
	if delayedCount <= maxDelayedRefusals {
		getShares(ctx).request.releaseCharges()
		contexttime.Sleep(ctx, delay)
	}
}
