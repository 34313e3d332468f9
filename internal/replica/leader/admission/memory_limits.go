package admission

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	maxStateBytes           = 8 << 30
	maxBufferedMessageBytes = 1 << 30
	// stateDivisor is the ratio of a node's memory to the state at which starts are refused. The remainder is for
	// indexes, caches, snapshots, workers and the growth of open transactions.
	stateDivisor = 4
	// messageDivisor is the same ratio for buffered messages.
	messageDivisor = 16
	// senderDivisor is the ratio of the message limit to what one sender may buffer once that limit is reached.
	senderDivisor = 16
	// fetchJobBytes estimates the leader's memory for one pending fetch, without its body.
	fetchJobBytes      = 1 << 10
	memoryAlarmPercent = 80
)

// MemoryLimits holds the sizes at which a group refuses starts, and messages without a waiter.
type MemoryLimits struct{ stateBytes, messageBytes int }

// NewMemoryLimits returns the limits for a node with memoryBytes of memory. Zero means that the size is unknown.
func NewMemoryLimits(memoryBytes int) MemoryLimits {
	if memoryBytes == 0 {
		return MemoryLimits{maxStateBytes, maxBufferedMessageBytes}
	}
	return MemoryLimits{
		min(maxStateBytes, memoryBytes/stateDivisor), min(maxBufferedMessageBytes, memoryBytes/messageDivisor),
	}
}

// CheckUsage returns the cause of an alarm if usage has reached memoryAlarmPercent of a limit.
func (l MemoryLimits) CheckUsage(usage engine.Usage, largestShare engine.BufferShare) error {
	stateBytes := estimateStateBytes(usage)
	switch {
	case usage.MessageBytes >= l.messageBytes*memoryAlarmPercent/100:
		return fmt.Errorf("buffered messages have %d bytes; from %d bytes, those without a waiter can be refused; "+
			"%d bytes of %s are retained by %s; see `reprise message list`",
			usage.MessageBytes, l.messageBytes, largestShare.ByteCount, largestShare.Source, largestShare.Retention)
	case stateBytes >= l.stateBytes*memoryAlarmPercent/100:
		return fmt.Errorf("the state and its pending work have %d bytes; from %d bytes, starts are refused",
			stateBytes, l.stateBytes)
	}
	return nil
}

func estimateStateBytes(usage engine.Usage) int {
	return usage.RecordBytes + usage.LeaderWorkCount*fetchJobBytes
}
