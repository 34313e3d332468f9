package readingcheck

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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
	Run(task, target.Execute(task), source, adaptRuntime(target), status, func(result string) { reason = result })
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
	price := newRuntime[priceReply]()
	for name, test := range map[string]struct {
		source, target        *execution.Runtime
		reply, expectedReason string
	}{
		"omitzero":              {newRuntime[nestedPrice](), newRuntime[omittedCents](), nested, `"Fuel.Price": it was read`},
		"added time":            {newRuntime[nestedPrice](), newRuntime[withTime](), nested, ""},
		"added time, no price":  {newRuntime[nestedPrice](), newRuntime[withTime](), `{"fuel":{"unit":"l"}}`, ""},
		"invalid UTF-8":         {price, newRuntime[centsReply](), latin1, `"Price": it was read`},
		"invalid UTF-8, equal":  {price, price, latin1, ""},
		"duplicate key":         {price, newRuntime[centsReply](), `{"price":450,"a":1,"a":2}`, `"Price": it was read`},
		"MarshalJSON":           {price, newRuntime[aliasingReply](), flat, `"Price": it was read`},
		"discarding target":     {price, newRuntime[discardingReply](), flat, `"Price": it was read`},
		"discarding, equal":     {newRuntime[discardingReply](), newRuntime[discardingReply](), flat, ""},
		"source without errors": {newRuntime[lenientReply](), newRuntime[centsReply](), flat, `"reply": it was read`},
	} {
		t.Run(name, func(t *testing.T) {
			task := newReplayTask(t, test.source, test.reply)
			checkReason(t, task, adaptRuntime(test.source), test.target, Status{}, test.expectedReason)
		})
	}
}

func TestSourceMayCrashOnUnconsumedChoice(t *testing.T) {
	price := newRuntime[priceReply]()
	task := newReplayTask(t, price, `{"price":1}`, `{"price":2}`, `{"price":3}`)
	newCrashingSource := func(reply string) Deployment {
		return func(task *programpb.Task, done func(*programpb.TaskResult)) {
			if strings.Contains(string(task.Record), reply) {
				done(&programpb.TaskResult{FailureCode: abortcode.StackOverflow})
			} else {
				done(price.Execute(task))
			}
		}
	}
	runnable := Status{IsRunnable: true}
	checkReason(t, task, newCrashingSource(`{"price":3}`), price, runnable, "")
	checkReason(t, task, newCrashingSource(`{"price":3}`), newRuntime[centsReply](), runnable, `"Price": it was read`)
	checkReason(t, task, newCrashingSource(`{"price":3}`), price, Status{}, abortcode.StackOverflow)
	checkReason(t, task, newCrashingSource(`{"price":2}`), price, runnable, abortcode.StackOverflow)
}

func TestKeysOfAGoMapAreCompared(t *testing.T) {
	textKeys, integerKeys := newRuntime[map[string]int](), newRuntime[map[int]int]()
	for reply, expected := range map[string]string{`{"0042":500}`: `"0042": it was read`, `{"0042":0}`: `"0042": it was read`} {
		checkReason(t, newReplayTask(t, textKeys, reply), adaptRuntime(textKeys), integerKeys, Status{}, expected)
	}
}

func TestEqualValuesOfDifferentTypesAreRefused(t *testing.T) {
	type cents int
	type renamedPrice struct {
		Amount float64 `json:"price"`
	}
	type tree struct {
		Price    cents
		Children []tree
	}
	price := newRuntime[priceReply]()
	for name, test := range map[string]struct {
		source, target        *execution.Runtime
		reply, expectedReason string
	}{
		"float":     {price, newRuntime[struct{ Price float64 }](), `{"price":7}`, `"Price": its type was int, and would be float64`},
		"width":     {price, newRuntime[struct{ Price int16 }](), `{"price":7}`, "would be int16"},
		"zero":      {price, newRuntime[struct{ Price uint }](), `{"price":0}`, "would be uint"},
		"renamed":   {price, newRuntime[renamedPrice](), `{"price":7}`, "would be float64"},
		"root":      {newRuntime[int](), newRuntime[float64](), `7`, "would be float64"},
		"empty map": {newRuntime[map[string]int](), newRuntime[map[string]float64](), `{}`, "would be float64"},
		"map key":   {newRuntime[map[string]int](), newRuntime[map[int]int](), `{"42":500}`, "was string, and would be int"},
		"pointer":   {price, newRuntime[struct{ Price *int }](), `{"price":7}`, ""},
		"named":     {price, newRuntime[tree](), `{"price":7}`, ""},
		"recursive": {newRuntime[tree](), newRuntime[tree](), `{"children":[{"price":7}]}`, ""},
		"interface": {newRuntime[any](), newRuntime[any](), `{"a":[1,"b",{"c":null}],"d":true}`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			checkReason(t, newReplayTask(t, test.source, test.reply), adaptRuntime(test.source), test.target, Status{}, test.expectedReason)
		})
	}
}

// newSequenceRuntime returns a program that decodes three replies with one type each.
func newSequenceRuntime[First, Second, Third any]() *execution.Runtime {
	return execution.NewRuntime(reprise.NewProgram("fetch", func(tx *reprise.Tx, _ int) (any, error) {
		_, _ = reprise.NewEndpoint[int, First]("quotes").Fetch(tx, 0)
		_, _ = reprise.NewEndpoint[int, Second]("quotes").Fetch(tx, 1)
		_, _ = reprise.NewEndpoint[int, Third]("quotes").Fetch(tx, 2)
		tx.Sleep(time.Hour)
		return nil, nil
	}))
}

func TestEachDecodingOfEqualValuesIsCompared(t *testing.T) {
	const reply = `{"price":450,"cents":90}`
	source := newSequenceRuntime[priceReply, priceReply, centsReply]()
	task := newReplayTask(t, source, reply, reply, reply)
	checkReason(t, task, adaptRuntime(source), source, Status{}, "")
	checkReason(t, task, adaptRuntime(source), newSequenceRuntime[priceReply, centsReply, centsReply](), Status{}, `"Price": it was read`)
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
	price, aliasing := newRuntime[priceReply](), newRuntime[aliasingReply]()
	task := newReplayTask(t, price, string(reply)+"}")
	checkReason(t, task, adaptRuntime(price), aliasing, Status{}, `"Price": it was read`)
	checkReason(t, task, adaptRuntime(aliasing), aliasing, Status{}, "")
	checkReason(t, task, adaptRuntime(price), newRuntime[renamedPrice](), Status{}, "")
}
