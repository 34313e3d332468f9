package readingcheck

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

type priceReply struct{ Price int }

type centsReply struct{ Cents int }

// aliasingReply writes the field "price", but does not read it.
type aliasingReply struct{ Cents int }

func (aliasingReply) MarshalJSON() ([]byte, error) { return []byte(`{"price":450}`), nil }

// discardingReply parses every field, but keeps only "cents".
type discardingReply struct{ Cents float64 }

func (r *discardingReply) UnmarshalJSON(text []byte) error {
	var fields map[string]any
	err := json.Unmarshal(text, &fields)
	r.Cents, _ = fields["cents"].(float64)
	return err
}

// lenientReply reads "price" into an unexported field, and suppresses errors.
type lenientReply struct{ reply priceReply }

func (r *lenientReply) UnmarshalJSON(text []byte) error {
	_ = json.Unmarshal(text, &r.reply)
	return nil
}

// newReplayTask returns the task of the step that consumes the last of replies.
func newReplayTask(t *testing.T, source *execution.Runtime, replies ...string) *programpb.Task {
	x := executiontest.Start(t, source, "t", "fetch", len(replies))
	for index, reply := range replies {
		x.Answer(index, &programpb.Choice{Value: []byte(reply)})
	}
	task := copyTask(x.Tasks[len(x.Tasks)-1])
	task.Kind = programpb.TaskKind_TASK_KIND_REPLAY
	return task
}

func checkReason(t *testing.T, task *programpb.Task, source Deployment, target *execution.Runtime, status Status, expected string) {
	t.Helper()
	reason := "done was not called"
	Run(task, target.Execute(task), source, adaptRuntime(target, 2), status, func(result string) { reason = result })
	if (reason == "") != (expected == "") || !strings.Contains(reason, expected) {
		t.Errorf("the reason is %q, expected %q", reason, expected)
	}
}

func TestFieldsOfRepliesAreCompared(t *testing.T) {
	type nestedPrice struct{ Fuel priceReply }
	type omittedCents struct {
		Fuel centsReply `json:",omitzero"`
	}
	type withTime struct {
		Fuel  priceReply
		DueAt time.Time
	}
	const flat, nested, latin1 = `{"price":450,"port":"x"}`, `{"fuel":{"price":450,"unit":"l"}}`, "{\"price\":450,\"port\":\"Z\xfcrich\"}"
	price := newRuntime[priceReply](true)
	for name, test := range map[string]struct {
		source, target        *execution.Runtime
		reply, expectedReason string
	}{
		"omitzero":              {newRuntime[nestedPrice](true), newRuntime[omittedCents](true), nested, `"fuel.price" was read`},
		"added time":            {newRuntime[nestedPrice](true), newRuntime[withTime](true), nested, ""},
		"added time, no price":  {newRuntime[nestedPrice](true), newRuntime[withTime](true), `{"fuel":{"unit":"l"}}`, ""},
		"invalid UTF-8":         {price, newRuntime[centsReply](true), latin1, `"Price": it had a value`},
		"invalid UTF-8, equal":  {price, price, latin1, ""},
		"duplicate key":         {price, newRuntime[centsReply](true), `{"price":450,"a":1,"a":2}`, `"Price": it had a value`},
		"MarshalJSON":           {price, newRuntime[aliasingReply](true), flat, `"price" was read`},
		"discarding target":     {price, newRuntime[discardingReply](true), flat, `"price" was read`},
		"discarding, equal":     {newRuntime[discardingReply](true), newRuntime[discardingReply](true), flat, ""},
		"source without errors": {newRuntime[lenientReply](true), newRuntime[centsReply](true), flat, `"price" was read`},
	} {
		t.Run(name, func(t *testing.T) {
			task := newReplayTask(t, test.source, test.reply)
			checkReason(t, task, adaptRuntime(test.source, 2), test.target, Status{}, test.expectedReason)
		})
	}
}

func TestSourceMayCrashOnUnconsumedChoice(t *testing.T) {
	price := newRuntime[priceReply](true)
	task := newReplayTask(t, price, `{"price":1}`, `{"price":2}`, `{"price":3}`)
	newCrashingSource := func(reply string) Deployment {
		return Deployment{2, func(task *programpb.Task, done func(*programpb.TaskResult)) {
			if strings.Contains(string(task.Record), reply) {
				done(&programpb.TaskResult{FailureCode: abortcode.StackOverflow})
			} else {
				done(price.Execute(task))
			}
		}}
	}
	runnable := Status{IsRunnable: true}
	checkReason(t, task, newCrashingSource(`{"price":3}`), price, runnable, "")
	checkReason(t, task, newCrashingSource(`{"price":3}`), newRuntime[centsReply](true), runnable, `"price" was read`)
	checkReason(t, task, newCrashingSource(`{"price":3}`), price, Status{}, abortcode.StackOverflow)
	checkReason(t, task, newCrashingSource(`{"price":2}`), price, runnable, abortcode.StackOverflow)
}

// adaptEarlierSDK reports no ignored paths, as the earlier SDK does for the types that it is used with.
func adaptEarlierSDK(runtime *execution.Runtime) Deployment {
	return Deployment{2, func(task *programpb.Task, done func(*programpb.TaskResult)) {
		step := decodeStep(runtime.Execute(task))
		for _, reading := range step.Readings {
			reading.IgnoredPaths, reading.ListsDiscardedPaths = nil, false
		}
		done(&programpb.TaskResult{Step: wire.Encode(step)})
	}}
}

func TestSourceOfEarlierSDKMigratesToItsRebuild(t *testing.T) {
	type omittedFee struct {
		Fee centsReply `json:",omitzero"`
	}
	for reply, runtime := range map[string]*execution.Runtime{
		`{"cents":1,"request_id":"r"}`: newRuntime[discardingReply](true),
		`{"cents":1,"price":450}`:      newRuntime[aliasingReply](true),
		`{"fee":{"currency":"EUR"}}`:   newRuntime[omittedFee](true),
	} {
		checkReason(t, newReplayTask(t, runtime, reply), adaptEarlierSDK(runtime), runtime, Status{}, "")
	}
	price := newRuntime[priceReply](true)
	for _, reply := range []string{`{"price":450}`, `{"price":0,"cents":90}`} {
		checkReason(t, newReplayTask(t, price, reply), adaptEarlierSDK(price), newRuntime[centsReply](true), Status{}, `"price" was read`)
	}
}

func TestMarshalJSONHidesNoFieldOfALargeValue(t *testing.T) {
	type renamedPrice struct {
		Amount int `json:"price"`
		DueAt  time.Time
	}
	reply := []byte(`{"price":450`)
	for index := range 256 {
		reply = fmt.Appendf(reply, `,"field%d":1`, index)
	}
	price, aliasing := newRuntime[priceReply](true), newRuntime[aliasingReply](true)
	task := newReplayTask(t, price, string(reply)+"}")
	checkReason(t, task, adaptRuntime(price, 2), aliasing, Status{}, `"Price": it had a value`)
	checkReason(t, task, adaptRuntime(aliasing, 2), aliasing, Status{}, "")
	checkReason(t, task, adaptRuntime(aliasing, 1), aliasing, Status{}, "")
	checkReason(t, task, adaptRuntime(price, 2), newRuntime[renamedPrice](true), Status{}, "")
}
