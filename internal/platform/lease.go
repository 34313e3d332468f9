package platform

import (
	"sync/atomic"
	"time"
)

// Lease is the period of one leader's term in which no later leader serves. It is safe for concurrent use.
type Lease struct {
	loop       Loop
	expiryTime atomic.Int64
}

// NewLease returns an expired lease on the clock of loop.
func NewLease(loop Loop) *Lease { return &Lease{loop: loop} }

// SetExpiryTime takes a value of Loop.Now. Zero revokes the lease.
func (l *Lease) SetExpiryTime(expiryTime time.Duration) { l.expiryTime.Store(int64(expiryTime)) }

// IsValid reads the clock, so it also notices a pause of the process that the loop has not yet seen.
func (l *Lease) IsValid() bool { return time.Duration(l.expiryTime.Load()) > l.loop.Now() }
