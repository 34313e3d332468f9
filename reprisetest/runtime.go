package reprisetest

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// unlockedRuntime executes each task on a new goroutine. The test's goroutine may be locked to a thread, and a coroutine
// that it creates could then be resumed or stopped only under that same lock.
type unlockedRuntime struct{ *execution.Runtime }

func (r unlockedRuntime) Execute(task *programpb.Task) *programpb.TaskResult {
	results := make(chan *programpb.TaskResult, 1)
	go func() { results <- r.Runtime.Execute(task) }()
	return <-results
}
