package eventloop

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The states of a wakeSignal.
const (
	signalClear = iota
	signalSet
	signalAwaited
)

// The operations of futex(2), with FUTEX_PRIVATE_FLAG.
const (
	futexWait = 128
	futexWake = 129
)

// wakeSignal is a channel with one buffer element and one receiver, whose sender never blocks.
//
// The receiver waits in the kernel and keeps its thread, so a signal wakes exactly that thread. With a channel, the runtime
// wakes a thread that searches for the goroutine, sleeps before it steals it, and wakes a further one (journal/stage-threads.md).
type wakeSignal struct{ state atomic.Uint32 }

func newWakeSignal() *wakeSignal { return &wakeSignal{} }

func (s *wakeSignal) sendSignal() {
	if s.state.Swap(signalSet) == signalAwaited {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWake, 1, 0, 0, 0)
	}
}

func (s *wakeSignal) waitForSignal() {
	for !s.state.CompareAndSwap(signalSet, signalClear) {
		s.state.CompareAndSwap(signalClear, signalAwaited)
		s.blockWhileAwaited()
	}
}

// blockWhileAwaited may return early. It gives up the P at once, which syscall.Syscall would keep until the runtime's monitor
// thread takes it. The stack must not grow between the two calls of the runtime.
//
//go:nosplit
//go:norace
func (s *wakeSignal) blockWhileAwaited() {
	enterBlockingSystemCall()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWait, signalAwaited, 0, 0, 0)
	exitSystemCall()
}

// The runtime promises to keep both functions (go.dev/issue/67401).

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
