// Package contexttime provides a sleep that a context can end. Replicas use the timers of package platform instead.
package contexttime

import (
	"context"
	"time"
)

// Sleep returns after duration or when ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
