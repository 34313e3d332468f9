package platform

import (
	"sync/atomic"
	"time"
)

// Lease is the period of one leader's term in which it may write requests to endpoints. It is safe for concurrent use.
type Lease struct {
	loop       Loop
	expiryTime atomic.Int64
	// wallExpiryTime, in microseconds since the Unix epoch, ends the lease of a machine that was suspended, which stops
	// Loop.Now. A jump of the wall clock can only end the lease early, until its next renewal.
	wallExpiryTime atomic.Int64
	isExclusive    atomic.Bool
}

// NewLease returns an expired lease on the clock of loop.
func NewLease(loop Loop) *Lease { return &Lease{loop: loop} }

// SetExpiryTime takes one moment as a value of Loop.Now and of Loop.WallTime. Zero revokes the lease.
func (l *Lease) SetExpiryTime(expiryTime time.Duration, wallExpiryTime time.Time) {
	l.expiryTime.Store(int64(expiryTime))
	l.wallExpiryTime.Store(wallExpiryTime.UnixMicro())
}

// IsValid reads the clock, so it also notices a pause of the process that the loop has not yet seen.
func (l *Lease) IsValid() bool {
	return time.Duration(l.expiryTime.Load()) > l.loop.Now() && l.wallExpiryTime.Load() > l.loop.WallTime().UnixMicro()
}

// MarkExclusive records that the leases of all earlier terms have ended.
func (l *Lease) MarkExclusive() { l.isExclusive.Store(true) }

// IsExclusive reports whether no earlier leader can write a request any more.
func (l *Lease) IsExclusive() bool { return l.isExclusive.Load() }
