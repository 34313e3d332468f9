package socketloop

import (
	"container/heap"
	"iter"
	"time"
)

// Task is a coroutine on a loop. Only the task itself may call its methods, except Resume.
type Task struct {
	loop *loop
	// continueTask switches from the loop to the task, and yield switches back.
	continueTask func()
	yield        func(struct{}) bool
	// deadline and heapIndex are valid while the task is in loop.deadlines.
	deadline  time.Duration
	heapIndex int
}

func newTask(loop *loop, body func(*Task)) *Task {
	task := &Task{loop: loop}
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		loop.taskCount++
		body(task)
		loop.taskCount--
	})
	task.continueTask = func() { next() }
	return task
}

// Suspend waits for one call of Resume. That call may come first, provided that the task waits for nothing in between.
func (t *Task) Suspend() { t.yield(struct{}{}) }

// Resume ends one Suspend. It may be called from any goroutine, and does not block.
func (t *Task) Resume() { t.loop.postCallback(t.continueTask) }

// RunBlocking runs function on a goroutine and waits for it, while the loop continues.
func (t *Task) RunBlocking(function func()) {
	go func() {
		function()
		t.Resume()
	}()
	t.Suspend()
}

// SleepUntil waits until endTime, or until the pool is closed.
func (t *Task) SleepUntil(endTime time.Time) {
	if deadline := endTime.Sub(clockOrigin); !t.loop.isStopped && deadline > readClock() {
		t.waitUntil(deadline)
	}
}

// waitUntil returns at deadline, or earlier if the loop stops or an awaited socket becomes ready.
func (t *Task) waitUntil(deadline time.Duration) {
	t.deadline = deadline
	heap.Push(&t.loop.deadlines, t)
	t.yield(struct{}{})
	heap.Remove(&t.loop.deadlines, t.heapIndex)
}
