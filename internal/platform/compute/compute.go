// Package compute spreads a computation over several cores. Its tasks do no I/O, read no clock and write disjoint
// memory, so their schedule affects no result, and a simulated run stays reproducible.
package compute

import (
	"io"
	"slices"
	"sync"
)

// StartTasks runs each task on a goroutine of its own. wait returns once all have ended. It repeats the panic of the
// first task that had one.
func StartTasks(tasks ...func()) (wait func()) {
	var running sync.WaitGroup
	failures := make([]any, len(tasks))
	for i, task := range tasks {
		running.Go(func() {
			defer func() { failures[i] = recover() }()
			task()
		})
	}
	return func() {
		running.Wait()
		if i := slices.IndexFunc(failures, func(failure any) bool { return failure != nil }); i >= 0 {
			panic(failures[i])
		}
	}
}

// ParseWhileReading is equivalent to parse(source). It reads source on the calling goroutine, one buffer of bufferBytes
// ahead of the task parse.
func ParseWhileReading(source io.Reader, bufferBytes int, parse func(io.Reader) error) (err error) {
	reader, writer := io.Pipe()
	wait := StartTasks(func() {
		defer reader.Close()
		err = parse(reader)
	})
	_, readErr := io.CopyBuffer(writer, source, make([]byte, bufferBytes))
	writer.CloseWithError(readErr)
	wait()
	return err
}
