package admission

import (
	"cmp"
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
	ceilingPercent     = 75
)

// The limits for rows on disk.
const (
	// These are the indexes that a row on disk keeps in memory. At their limits, the transactions thus take 40% of the memory,
	// and the messages 20%.
	transactionIndexBytes, messageIndexBytes = 128, 200
	memoryBytesPerTransaction                = 320
	memoryBytesPerMessage                    = 1 << 10
	// defaultTransactionCount applies if the size of the memory is unknown.
	defaultTransactionCount = 10_000_000
	// The files have up to twice the size of their live rows. The remainder of the disk is for the log and the history.
	stateDiskDivisor   = 6
	messageDiskDivisor = 32
	// maxStateDiskBytes is far below the capacity of a memory.CellTable.
	maxStateDiskBytes = 64 << 30
)

// MemoryLimits holds the sizes at which a group refuses starts, and messages without a waiter.
type MemoryLimits struct {
	// stateBytes and messageBytes limit the rows in memory.
	stateBytes, messageBytes         int
	transactionCount, messageCount   int
	stateDiskBytes, messageDiskBytes int
	// ceilingBytes bounds the rows and indexes in memory for a step that passes the other limits because it follows a payment.
	ceilingBytes int
}

// NewMemoryLimits returns the limits for a node with memoryBytes of memory. Zero means that the size is unknown.
func NewMemoryLimits(memoryBytes int) MemoryLimits {
	if memoryBytes == 0 {
		return MemoryLimits{stateBytes: maxStateBytes, messageBytes: maxBufferedMessageBytes, transactionCount: defaultTransactionCount, ceilingBytes: maxStateBytes}
	}
	return MemoryLimits{
		stateBytes: min(maxStateBytes, memoryBytes/stateDivisor), messageBytes: min(maxBufferedMessageBytes, memoryBytes/messageDivisor),
		transactionCount: memoryBytes / memoryBytesPerTransaction, messageCount: memoryBytes / memoryBytesPerMessage,
		ceilingBytes: memoryBytes / 100 * ceilingPercent,
	}
}

// AddDisk returns the limits for a node whose file system has diskBytes. Zero means that the size is unknown. Rows on disk then
// have the limits of those in memory.
func (l MemoryLimits) AddDisk(diskBytes int) MemoryLimits {
	diskBytes = min(diskBytes, maxStateDiskBytes*stateDiskDivisor)
	l.stateDiskBytes, l.messageDiskBytes = diskBytes/stateDiskDivisor, diskBytes/messageDiskDivisor
	if diskBytes > 0 {
		// As in memory, a full buffer leaves room for starts.
		l.messageBytes = min(l.messageBytes, l.stateDiskBytes*stateDivisor/messageDivisor)
	}
	return l
}

// SetTransactionCount returns the limits with the setting max_open_transactions, unless that is zero.
func (l MemoryLimits) SetTransactionCount(count int) MemoryLimits {
	l.transactionCount = cmp.Or(count, l.transactionCount)
	return l
}

// getMessageLimit returns the value of usage.MessageBytes at which the messages reach the limit of their size in memory, of
// their size on disk, or of their number.
func (l MemoryLimits) getMessageLimit(usage engine.Usage) int {
	meanBytes := usage.MessageBytes / max(1, usage.MessageCount)
	memoryShare := float64(1+usage.MessageBytes-usage.MessageDiskBytes) / float64(1+usage.MessageBytes)
	return max(l.messageBytes, int(min(float64(l.messageBytes)/memoryShare, float64(min(l.messageDiskBytes, l.messageCount*meanBytes)))))
}

// listStartGauges returns the sizes of the state at whose limits starts are refused.
func (l MemoryLimits) listStartGauges(usage engine.Usage, startCount, fetchCount int) [3]gauge {
	return [...]gauge{
		{"open transactions", usage.OpenTransactionCount + startCount, l.transactionCount},
		{"bytes of state in memory", usage.RecordBytes - usage.DiskBytes + fetchCount*fetchJobBytes, l.stateBytes},
		{"bytes of state on disk", usage.DiskBytes, cmp.Or(l.stateDiskBytes, l.stateBytes)},
	}
}

// getMinPriority returns the priority that a large message needs, which rises from twice to three times the limit of the state in memory.
func (l MemoryLimits) getMinPriority(usage engine.Usage, fetchCount int) int {
	memory := l.listStartGauges(usage, 0, fetchCount)[1]
	return 1 + max(0, memory.value-resumptionFactor*memory.limit)*engine.MaxPriority/memory.limit
}

// isBelowCeiling requires less than twice the limit of the state in memory, at which each requested start counts as a fetch, and
// compares that with its indexes to ceilingBytes.
func (l MemoryLimits) isBelowCeiling(usage engine.Usage, fetchCount int) bool {
	memory := l.listStartGauges(usage, 0, fetchCount+usage.ChildStartCount)[1]
	indexBytes := (usage.OpenTransactionCount+usage.ChildStartCount)*transactionIndexBytes + usage.MessageCount*messageIndexBytes
	return memory.value < resumptionFactor*memory.limit && memory.value+indexBytes < l.ceilingBytes
}

// CheckUsage returns the cause of an alarm if usage has reached memoryAlarmPercent of a limit.
func (l MemoryLimits) CheckUsage(usage engine.Usage, largestShare engine.BufferShare) error {
	if limit := l.getMessageLimit(usage); usage.MessageBytes >= limit*memoryAlarmPercent/100 {
		return fmt.Errorf("buffered messages have %d bytes; from %d bytes, those without a waiter can be refused; "+
			"%d bytes of %s are retained by %s; see `reprise message list`",
			usage.MessageBytes, limit, largestShare.ByteCount, largestShare.Source, largestShare.Retention)
	}
	for _, g := range l.listStartGauges(usage, 0, usage.LeaderWorkCount) {
		if g.value*100/memoryAlarmPercent >= g.limit {
			return fmt.Errorf("the group has %d %s; from %d, starts are refused", g.value, g.name, g.limit)
		}
	}
	return nil
}
