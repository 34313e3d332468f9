package workerpool

import (
	"fmt"
	"slices"
	"strings"
)

// quitMarker starts the Go runtime's report of SIGQUIT, after which it exits instead of being killed.
const quitMarker = "SIGQUIT: "

// spanQueueFrame starts the stack frames of the garbage collector's queue. Go 1.26 does not check whether the kernel has
// refused the memory for that queue, so it reports a segmentation violation there instead of the shortage.
const spanQueueFrame = "runtime.(*spanQueue)."

var (
	// fatalMarkers start the lines with which the Go runtime explains why it ends a process.
	fatalMarkers = []string{"fatal error: ", "panic: ", "runtime/cgo: ", quitMarker, "SIGABRT: ", "SIGILL: ", "SIGSYS: "}
	// shortageTexts occur in a fatal error after the kernel has refused memory, a thread or a descriptor.
	shortageTexts = []string{
		"out of memory", "cannot allocate", "cannot map pages", "failed to reserve", "newosproc",
		"pthread_create failed", "netpollinit failed", "eventfd failed",
	}
)

// crashReport is what the Go runtime of a worker printed before it exited. The node interprets it, instead of the
// worker, because the runtime runs no more code after a fatal error.
type crashReport struct {
	// fatalLine is the last line with a fatal marker.
	fatalLine string
	// refusedBytes is the size of the heap extension that the kernel refused, and heapBytes the heap's size before it.
	// Each is 0 if the runtime did not print it.
	refusedBytes, heapBytes int64
	// hasExternalSignal means that another process sent the fatal signal, or that the kernel could not read a page
	// of the executable.
	hasExternalSignal bool
}

func (r *crashReport) addLine(line string) {
	// The program may have printed something without a line break before the runtime's text.
	for _, marker := range fatalMarkers {
		index := strings.Index(line, marker)
		if index >= 0 {
			r.fatalLine = line[index:]
			return
		}
	}
	// The runtime's report of the signal begins here, so an earlier fatalLine was the program's own output.
	if strings.HasSuffix(line, "SIGSEGV: segmentation violation") {
		r.fatalLine = ""
	}
	if strings.HasPrefix(line, spanQueueFrame) && !r.hasPrefix("panic: ") {
		r.fatalLine = "fatal error: out of memory in the garbage collector"
	}
	// A line that does not parse leaves the sizes at 0, which blames no task.
	if _, sizes, found := strings.Cut(line, "runtime: out of memory: cannot allocate "); found {
		_, _ = fmt.Sscanf(sizes, "%d-byte block (%d in use)", &r.refusedBytes, &r.heapBytes)
	}
	isSentByProcess := strings.HasPrefix(line, "PC=0x") && slices.Contains(strings.Fields(line), "sigcode=0")
	if isSentByProcess || strings.HasPrefix(line, "[signal SIGBUS: ") {
		r.hasExternalSignal = true
	}
}

// isExternal reports whether a signal that no task has caused ended the worker.
func (r *crashReport) isExternal() bool {
	// SIGILL and SIGSYS come from this machine's processor and system call filter.
	return r.hasExternalSignal || r.hasPrefix(quitMarker) || r.hasPrefix("SIGILL: ") || r.hasPrefix("SIGSYS: ")
}

func (r *crashReport) isStackOverflow() bool { return r.hasPrefix("fatal error: stack overflow") }

// isShortage reports whether the kernel refused a resource. The text of a panic is the program's own.
func (r *crashReport) isShortage() bool {
	isInFatalLine := func(text string) bool { return strings.Contains(r.fatalLine, text) }
	return !r.hasPrefix("panic: ") && slices.ContainsFunc(shortageTexts, isInFatalLine)
}

// exceedsMemoryLimit reports whether the refused allocation would have exceeded limitBytes on any machine. The heap's
// size includes free and released pages, for which the worker's address space allows the limit once more.
func (r *crashReport) exceedsMemoryLimit(limitBytes int64) bool {
	return r.refusedBytes > limitBytes || r.refusedBytes+r.heapBytes > 2*limitBytes
}

func (r *crashReport) hasPrefix(prefix string) bool { return strings.HasPrefix(r.fatalLine, prefix) }
