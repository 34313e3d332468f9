package reprise

import (
	"time"

	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Case is an alternative of [Tx.Select]: a [ChannelKey], a [TopicKey], a [Receiver], a
// [*PrivateChannel], or the result of [After] or of an Into method.
type Case interface {
	// buildCase returns the case for a Select of e.
	buildCase(e *execution.Execution) execution.Case
}

// Select waits until one of cases is ready and returns its index. Only that case receives anything;
// messages for the other cases stay available. A value buffered in a private channel has priority.
func (tx *Tx) Select(cases ...Case) int {
	var storage [2]execution.Case
	converted := storage[:0]
	for _, c := range cases {
		converted = append(converted, c.buildCase(tx.execution))
	}
	return tx.execution.Select(converted)
}

// untypedCase is a Case without further methods.
type untypedCase execution.Case

func (c untypedCase) buildCase(*execution.Execution) execution.Case { return execution.Case(c) }

// After returns a case that is ready once timeout has passed. For each key of the Select, timeout counts from the moment
// at which the wait reaches the group that owns the key, and a message wins if and only if that group has accepted it
// first. While such a group is unreachable, the case is delayed, at most until the transaction's deadline.
func After(timeout time.Duration) Case {
	microseconds, err := execution.ConvertDuration("timeout", timeout)
	return untypedCase{Timeout: microseconds, Err: err}
}

// Until returns a case that is ready from timeoutTime on. A message wins against it if and only if the group that owns
// its key has accepted it before timeoutTime by its own clock, however late the Select begins. Use it for a fixed cutoff.
func Until(timeoutTime time.Time) Case {
	return untypedCase{TimeoutTime: execution.ConvertTime(timeoutTime)}
}

// PrivateChannel is a buffered FIFO queue between the branches of one transaction. Its values are
// neither encoded nor recorded. As a [Case], it receives a value and discards it.
type PrivateChannel[T any] struct {
	tx      *Tx
	channel *execution.PrivateChannel
}

// NewPrivateChannel returns an empty channel for the branches of tx.
func NewPrivateChannel[T any](tx *Tx) *PrivateChannel[T] {
	return &PrivateChannel[T]{tx: tx, channel: tx.execution.NewPrivateChannel()}
}

// Send passes value to the branch that has waited longest, or buffers it. It never waits.
func (c *PrivateChannel[T]) Send(value T) { c.channel.Send(value) }

// Receive waits for the next value.
func (c *PrivateChannel[T]) Receive() T {
	var value T
	c.tx.Select(c.Into(&value))
	return value
}

// Into returns a case that stores the next value in target if it is chosen.
func (c *PrivateChannel[T]) Into(target *T) Case {
	return untypedCase{Private: c.channel, Store: func(value any) {
		*target, _ = value.(T) // The assertion fails only for a nil interface value.
	}}
}

func (c *PrivateChannel[T]) buildCase(*execution.Execution) execution.Case {
	return execution.Case{Private: c.channel}
}
