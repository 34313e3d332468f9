package sqlcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

var errSilence = errors.New("has sent nothing")

// silenceWatchdog ends a context when one of several senders has sent no batch for a timeout. The client would retry
// without an error, also if its addresses now belong to a restored cluster.
type silenceWatchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timeout time.Duration
	// timers has one element per sender.
	timers []*time.Timer
}

func startSilenceWatchdog(ctx context.Context, timeout time.Duration, senderNames ...string) (context.Context, *silenceWatchdog) {
	w := &silenceWatchdog{timeout: timeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	for _, name := range senderNames {
		w.timers = append(w.timers, time.AfterFunc(timeout, func() { w.cancel(fmt.Errorf("%s %w for %v", name, errSilence, timeout)) }))
	}
	return w.ctx, w
}

// runSuspended restarts the timeout of a sender after handleBatch, because a slow database is no failure of the cluster.
func (w *silenceWatchdog) runSuspended(senderIndex int, handleBatch func() error) error {
	w.timers[senderIndex].Stop()
	defer w.timers[senderIndex].Reset(w.timeout)
	return handleBatch()
}

// stopWatching returns err, or its cause if the context has ended.
func (w *silenceWatchdog) stopWatching(err error) error {
	if err != nil {
		err = cmp.Or(context.Cause(w.ctx), err)
	}
	for _, timer := range w.timers {
		timer.Stop()
	}
	w.cancel(nil)
	return err
}
