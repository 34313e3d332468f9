package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

const progressInterval = time.Second

// progressWatchdog prints the progress of long work to standard error, and ends the work if it makes none.
type progressWatchdog struct {
	output        io.Writer
	timeout       time.Duration
	timer         *time.Timer
	cancel        context.CancelFunc
	lastPrintTime time.Time
}

// startProgressWatchdog returns a context that ends once timeout has passed without a report.
func startProgressWatchdog(command *cobra.Command, timeout time.Duration) (context.Context, *progressWatchdog) {
	ctx, cancel := context.WithCancel(command.Context())
	return ctx, &progressWatchdog{command.ErrOrStderr(), timeout, time.AfterFunc(timeout, cancel), cancel, time.Now()}
}

// reportProgress restarts the timeout, and prints a line at most once per progressInterval.
func (w *progressWatchdog) reportProgress(format string, arguments ...any) {
	w.timer.Reset(w.timeout)
	if time.Since(w.lastPrintTime) >= progressInterval {
		w.lastPrintTime = time.Now()
		fmt.Fprintf(w.output, format+"\n", arguments...)
	}
}

// suspendTimeout stops the timeout until the next report, because a slow reader of the output is no failure of the cluster.
func (w *progressWatchdog) suspendTimeout() { w.timer.Stop() }

func (w *progressWatchdog) stopWatching() {
	w.timer.Stop()
	w.cancel()
}
