package platform

import (
	"testing"
	"time"
)

// suspendedLoop has a monotonic clock that stands still.
type suspendedLoop struct {
	Loop
	wallTime time.Time
}

func (*suspendedLoop) Now() time.Duration    { return 0 }
func (l *suspendedLoop) WallTime() time.Time { return l.wallTime }

func TestLeaseExpiresWhileTheMachineIsSuspended(t *testing.T) {
	loop := &suspendedLoop{wallTime: time.Unix(1000, 0)}
	lease := NewLease(loop)
	lease.SetExpiryTime(time.Second, loop.wallTime.Add(time.Second))
	if !lease.IsValid() {
		t.Fatal("a new lease of 1s is invalid")
	}
	loop.wallTime = loop.wallTime.Add(time.Second)
	if lease.IsValid() {
		t.Fatal("a lease of 1s is valid after a suspension of 1s")
	}
}
