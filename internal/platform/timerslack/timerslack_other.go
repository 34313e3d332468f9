//go:build !linux || !amd64

package timerslack

import "context"

// RelaxMonitorThread does nothing on this platform.
func RelaxMonitorThread(context.Context) error { return nil }
