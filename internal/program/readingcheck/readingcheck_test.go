package readingcheck

import (
	"fmt"
	"strings"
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
func newRuntime[Reply any](checksErrors bool) *execution.Runtime {
	return execution.NewRuntime(reprise.NewProgram("fetch", func(tx *reprise.Tx, replyCount int) (any, error) {
		for number := range replyCount {
			_, err := reprise.NewEndpoint[int, Reply]("quotes").Fetch(tx, number)
			if err != nil && checksErrors {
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

func TestSourceOfProtocol1IsProbed(t *testing.T) {
	type price struct{ Price int }
	type netPrice struct {
		Price int `json:"net"`
	}
	type withRebate struct {
		Price  int
		Rebate int `json:",omitempty"`
	}
	for name, test := range map[string]struct {
		source, target *execution.Runtime
		replyCount     int
		expectedReason string
	}{
		"equal types":     {newRuntime[price](true), newRuntime[price](true), 2, ""},
		"omitted zero":    {newRuntime[withRebate](true), newRuntime[withRebate](true), 1, ""},
		"added field":     {newRuntime[price](true), newRuntime[withRebate](true), 1, ""},
		"another field":   {newRuntime[price](true), newRuntime[netPrice](true), 1, `"price" or "rebate" was read`},
		"invalid reply":   {newRuntime[price](true), newRuntime[string](false), 1, "the value was read"},
		"ignored errors":  {newRuntime[price](false), newRuntime[netPrice](false), 1, "a replay does not show"},
		"too many probes": {newRuntime[price](true), newRuntime[price](true), maxProbes/2 + 1, "more than 512 replays"},
	} {
		x := executiontest.Start(t, test.source, "t", "fetch", test.replyCount)
		for number := range test.replyCount {
			x.Answer(number, &programpb.Choice{Value: fmt.Appendf(nil, `{"price":%d,"net":90,"rebate":0}`, 100+number)})
		}
		task := copyTask(x.Tasks[len(x.Tasks)-1])
		task.Kind = programpb.TaskKind_TASK_KIND_REPLAY
		reason := "done was not called"
		Run(task, test.target.Execute(task), adaptRuntime(test.source, 1), adaptRuntime(test.target, 2), Status{},
			func(result string) { reason = result })
		if (reason == "") != (test.expectedReason == "") || !strings.Contains(reason, test.expectedReason) {
			t.Errorf("%s: the reason is %q, expected %q", name, reason, test.expectedReason)
		}
	}
}
