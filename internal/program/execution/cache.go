package execution

import (
	"bytes"
	"container/list"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

const (
	// minCachedChoices is the record length from which a suspended execution stays alive.
	minCachedChoices = 16
	// maxCacheBytes bounds the estimated memory of all cached executions, except one that exceeds it alone.
	maxCacheBytes = 32 << 20
	// branchCostBytes and operationCostBytes are the estimates for a stack and an operation.
	branchCostBytes    = 16 << 10
	operationCostBytes = 32
)

// cacheEntry is a suspended execution with private copies of everything that it has consumed.
type cacheEntry struct {
	execution   *Execution
	programName string
	input       []byte
	record      []byte
	costBytes   int
}

// executionCache keeps long executions alive between their steps, so that n suspensions cost O(n)
// executed operations instead of O(n^2). It evicts the least recently used entry.
//
// Invariant: only suspensions are answered from an entry of an earlier task. Every completion comes
// from an execution that started within its own task, so the cache cannot hide nondeterminism.
type executionCache struct {
	elements map[string]*list.Element
	// entries holds *cacheEntry values, the least recently used first.
	entries   list.List
	costBytes int
	// oversized is nil, or the latest entry that exceeds maxCacheBytes. It has just fitted the worker's memory, and would
	// be the most expensive to repeat. The other fields omit it.
	oversized *cacheEntry
}

// UsesCache reports whether a Runtime keeps the execution of task alive if it suspends.
func UsesCache(task *programpb.Task) bool {
	return task.Kind == programpb.TaskKind_TASK_KIND_STEP && isLongRecord(task.Record)
}

// isLongRecord reports whether record has at least minCachedChoices choices.
func isLongRecord(record []byte) bool {
	for range minCachedChoices {
		var err error
		if len(record) == 0 {
			return false
		}
		_, record, err = protocol.CutElement(record)
		if err != nil {
			return false
		}
	}
	return true
}

// stepLongExecution returns the verified execution of task, and caches it if it is suspended.
func (w *workspace) stepLongExecution(program Program, task *programpb.Task) *Execution {
	if entry := w.cache.removeEntry(task.TransactionId); entry != nil {
		if !entry.canContinue(task) {
			entry.discardExecution()
		} else {
			entry.execution.state = stateRunning
			if w.advanceEntry(entry, task) {
				return entry.execution
			}
		}
	}
	// With its own arena, a cached execution does not keep the strings of other tasks alive.
	e := &Execution{strings: &payload.StringArena{}}
	e.initializeState(w, strings.Clone(task.TransactionId))
	entry := &cacheEntry{execution: e, programName: program.name, input: bytes.Clone(task.Input)}
	e.coroutine = w.coroutines.acquireCoroutine(func() { e.runProgram(program, entry.input) })
	w.advanceEntry(entry, task)
	return e
}

// canContinue reports whether task extends what the entry has consumed and reported.
func (entry *cacheEntry) canContinue(task *programpb.Task) bool {
	return entry.programName == task.Name &&
		len(entry.execution.operations) <= int(task.KnownOperationCount) &&
		bytes.Equal(entry.input, task.Input) &&
		bytes.HasPrefix(task.Record, entry.record) &&
		!entry.execution.hasAcceptedMarkedMessage(task.Record[len(entry.record):])
}

// advanceEntry delivers the new choices of task. It reports whether the execution is suspended again.
func (w *workspace) advanceEntry(entry *cacheEntry, task *programpb.Task) bool {
	e, consumedBytes := entry.execution, len(entry.record)
	entry.record = append(entry.record, task.Record[consumedBytes:]...)
	e.beginStep(task, entry.record[consumedBytes:])
	ended := w.coroutines.resumeCoroutine(e.coroutine)
	e.verifyStep(task)
	if e.state == stateSuspended {
		w.cache.insertEntry(entry)
		return true
	}
	if !ended {
		entry.discardExecution()
	}
	return false
}

// discardExecution unwinds the execution, which is not in stateRunning and therefore changes nothing.
func (entry *cacheEntry) discardExecution() {
	entry.execution.workspace.coroutines.resumeCoroutine(entry.execution.coroutine)
}

func (c *executionCache) insertEntry(entry *cacheEntry) {
	e := entry.execution
	entry.costBytes = len(entry.input) + cap(entry.record) + e.effects.bufferedBytes +
		(1+e.branchCount)*branchCostBytes + len(e.operations)*operationCostBytes
	if entry.costBytes > maxCacheBytes {
		c.replaceOversized(entry)
		return
	}
	c.evictEntries(maxCacheBytes - entry.costBytes)
	if c.elements == nil {
		c.elements = map[string]*list.Element{}
	}
	c.elements[e.transactionID] = c.entries.PushBack(entry)
	c.costBytes += entry.costBytes
}

// replaceOversized accepts nil.
func (c *executionCache) replaceOversized(entry *cacheEntry) {
	if c.oversized != nil {
		c.oversized.discardExecution()
	}
	c.oversized = entry
}

// evictEntries discards entries until the rest cost at most maxBytes.
func (c *executionCache) evictEntries(maxBytes int) {
	for c.costBytes > maxBytes {
		c.removeEntry(c.entries.Front().Value.(*cacheEntry).execution.transactionID).discardExecution()
	}
}

// removeEntry takes the entry of a transaction out of the cache. It returns nil if there is none.
func (c *executionCache) removeEntry(transactionID string) *cacheEntry {
	if entry := c.oversized; entry != nil && entry.execution.transactionID == transactionID {
		c.oversized = nil
		return entry
	}
	element := c.elements[transactionID]
	if element == nil {
		return nil
	}
	delete(c.elements, transactionID)
	entry := c.entries.Remove(element).(*cacheEntry)
	c.costBytes -= entry.costBytes
	return entry
}
