//go:build !linux

package eventloop

// wakeSignal is a channel with one buffer element and one receiver, whose sender never blocks.
type wakeSignal struct{ channel chan struct{} }

func newWakeSignal() *wakeSignal { return &wakeSignal{make(chan struct{}, 1)} }

func (s *wakeSignal) sendSignal() {
	select {
	case s.channel <- struct{}{}:
	default:
	}
}

func (s *wakeSignal) waitForSignal() { <-s.channel }
