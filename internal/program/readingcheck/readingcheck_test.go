package readingcheck

import (
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// newRuntime returns a program that fetches as many replies as its input says, and then waits.
func newRuntime[Reply any]() *execution.Runtime {
	return execution.NewRuntime(reprise.NewProgram("fetch", func(tx *reprise.Tx, replyCount int) (any, error) {
		for number := range replyCount {
			_, err := reprise.NewEndpoint[int, Reply]("quotes").Fetch(tx, number)
			if err != nil {
				return nil, err
			}
		}
		tx.Sleep(time.Hour)
		return nil, nil
	}))
}

func adaptRuntime(runtime *execution.Runtime) Deployment {
	return func(task *programpb.Task, done func(*programpb.TaskResult)) { done(runtime.Execute(task)) }
}
