package trace

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// Clock maps a trace's times to the local monotonic clock.
type Clock struct {
	// Origin is the trace's time 0.
	Origin time.Time
}

// GetTime returns the current time of the trace.
func (c Clock) GetTime() Time { return NewTime(time.Since(c.Origin)) }

// SleepUntil returns true once GetTime has reached at, or false if ctx ends first.
func (c Clock) SleepUntil(ctx context.Context, at Time) bool {
	if remaining := at.ToDuration() - time.Since(c.Origin); remaining > 0 {
		return contexttime.Sleep(ctx, remaining)
	}
	return ctx.Err() == nil
}
