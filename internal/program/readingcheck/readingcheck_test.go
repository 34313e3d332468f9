package readingcheck

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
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

// adaptRuntime gives runtime the tasks and steps of protocolVersion.
func adaptRuntime(runtime *execution.Runtime, protocolVersion uint32) Deployment {
	return Deployment{protocolVersion, func(task *programpb.Task, done func(*programpb.TaskResult)) {
		if protocolVersion > 1 {
			done(runtime.Execute(task))
			return
		}
		task = copyTask(task)
		protocol.ConvertTaskToVersion1(task)
		step := decodeStep(runtime.Execute(task))
		step.Readings = nil
		done(&programpb.TaskResult{Step: wire.Encode(step)})
	}}
}

func TestProtocol1NeedsADeclarationOfUnchangedTypes(t *testing.T) {
	price := newRuntime[priceReply]()
	task := newReplayTask(t, price, `{"price":450,"cents":90}`)
	for _, target := range []*execution.Runtime{price, newRuntime[centsReply]()} {
		checkReason(t, task, adaptRuntime(price, 1), target, Status{}, "--unchanged-types")
	}
	for _, versions := range [][2]uint32{{1, 2}, {2, 1}, {1, 1}} {
		for isDeclared, expected := range map[bool]string{true: "", false: protocol1Reason} {
			reason := "done was not called"
			Run(task, price.Execute(task), adaptRuntime(price, versions[0]), adaptRuntime(price, versions[1]),
				Status{HasUnchangedTypes: isDeclared}, func(result string) { reason = result })
			if reason != expected {
				t.Errorf("protocols %v: the reason is %q, expected %q", versions, reason, expected)
			}
		}
	}
}

func TestRebuildOfProtocol1MustDecodeTheSameValues(t *testing.T) {
	runtime := execution.NewRuntime(reprise.NewProgram("p", func(tx *reprise.Tx, input any) (any, error) {
		tx.Sleep(time.Hour)
		return input, nil
	}))
	task := &programpb.Task{Kind: programpb.TaskKind_TASK_KIND_REPLAY, Name: "p", Input: executiontest.Encode(t, 2)}
	checkReason(t, task, adaptRuntime(runtime, 1), runtime, Status{HasUnchangedTypes: true}, `"int64(2)", and would be "float64(2)"`)
}
