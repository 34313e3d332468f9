package read

import "sync/atomic"

// Event is something that a process counts to explain the latency of reads.
type Event int

// A read whose only events are ReadStarted and SessionOpened takes one pass.
const (
	// ReadStarted is a call of Coordinator.Read.
	ReadStarted Event = iota
	// ReadRepeated means that the owners have replied with different timestamps.
	ReadRepeated
	// ReadRestarted means that an attempt has failed.
	ReadRestarted
	// SessionOpened is the part of a read in one owner.
	SessionOpened
	// PassRepeated means that a session needs a higher timestamp. Each ReadRepeated causes at least one.
	PassRepeated
	// ViewReplaced means that the answers did not cover a view, so that the session has waited for its log.
	ViewReplaced
	// AnswerTruncated means that the chunks of a home have exceeded maxAnswerBytes.
	AnswerTruncated
	// EventCount is the number of events.
	EventCount
)

// String returns the label of e in the metrics.
func (e Event) String() string {
	return [EventCount]string{
		"read_started", "read_repeated", "read_restarted", "session_opened", "pass_repeated", "view_replaced", "answer_truncated",
	}[e]
}

// Counters counts events. It is safe for concurrent use, and a nil pointer counts nothing.
type Counters [EventCount]atomic.Uint64

func (c *Counters) countEvent(event Event) {
	if c != nil {
		c[event].Add(1)
	}
}

// GetCounts is indexed by Event.
func (c *Counters) GetCounts() (counts [EventCount]uint64) {
	for event := range c {
		counts[event] = c[event].Load()
	}
	return counts
}
