//go:build !linux

package eventloop

import (
	"math"
	"time"
)

// alarm calls a function after a delay.
type alarm struct{ timer *time.Timer }

func newAlarm(onExpiry func()) (*alarm, error) {
	return &alarm{timer: time.AfterFunc(math.MaxInt64, onExpiry)}, nil
}

// set replaces the pending expiry.
func (a *alarm) setDelay(delay time.Duration) { a.timer.Reset(delay) }

func (a *alarm) closeTimer() { a.timer.Stop() }
