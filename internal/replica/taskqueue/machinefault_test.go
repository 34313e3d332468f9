package taskqueue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// manualPlatform is a loop and an executor whose events a test triggers.
type manualPlatform struct {
	platform.Loop
	platform.Executor
	time       time.Duration
	timers     []func()
	deliveries []func([]*programpb.TaskResult, error)
}

func (m *manualPlatform) Now() time.Duration { return m.time }

func (m *manualPlatform) After(_ time.Duration, callback func()) {
	m.timers = append(m.timers, callback)
}

func (m *manualPlatform) Execute(_ string, _ []byte, deliver func([]*programpb.TaskResult, error)) {
	m.deliveries = append(m.deliveries, deliver)
}

func TestMachineFaultIsReportedWhileOtherBatchesSucceed(t *testing.T) {
	for dropsTasks, expectedCodes := range map[bool][]string{false: {"", "retried"}, true: {CodeMachineFault, ""}} {
		m := &manualPlatform{}
		queue := New(Config{
			Loop: m, Executor: m, IsRemoved: func(uint32) bool { return false },
			FindExecutable: func(uint32) (string, bool) { return "program", true },
		})
		if dropsTasks {
			queue.EnableDropping()
		}
		var codes []string
		for index, err := range []error{platform.ErrMachineFault, nil} {
			m.time += overlapDelay
			queue.Add(1, &programpb.Task{}, func(result *programpb.TaskResult) {
				codes = append(codes, result.FailureCode)
			})
			queue.Flush()
			m.deliveries[index]([]*programpb.TaskResult{{}}, err)
		}
		for _, fireTimer := range m.timers {
			fireTimer()
		}
		for _, deliver := range m.deliveries[2:] {
			deliver([]*programpb.TaskResult{{FailureCode: "retried"}}, nil)
		}
		failure := queue.GetFailure(time.Second)
		if !errors.Is(failure, platform.ErrMachineFault) || !slices.Equal(codes, expectedCodes) {
			t.Errorf("dropsTasks is %t: failure %v and codes %q, expected %q", dropsTasks, failure, codes, expectedCodes)
		}
	}
}

func TestDroppedTasksAreNeitherStartedNorRetried(t *testing.T) {
	m := &manualPlatform{}
	queue := New(Config{
		Loop: m, Executor: m, IsRemoved: func(uint32) bool { return false },
		FindExecutable: func(uint32) (string, bool) { return "program", true },
	})
	var codes []string
	recordCode := func(result *programpb.TaskResult) { codes = append(codes, result.FailureCode) }
	queue.Add(1, &programpb.Task{}, recordCode)
	queue.Flush()
	m.deliveries[0](nil, errors.New("the worker was killed"))
	queue.Add(1, &programpb.Task{}, recordCode)
	queue.DropTasks()
	queue.Add(1, &programpb.Task{}, recordCode)
	queue.Flush()
	for i := 0; i < len(m.timers); i++ {
		m.timers[i]()
	}
	queue.Flush()
	for _, deliver := range m.deliveries[1:] {
		deliver([]*programpb.TaskResult{{}}, nil)
	}
	if expected := []string{CodeMachineFault, CodeMachineFault, ""}; !slices.Equal(codes, expected) {
		t.Errorf("the tasks end with the codes %q, expected %q", codes, expected)
	}
}
