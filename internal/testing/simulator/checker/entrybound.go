package checker

import (
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// outputBytesPerWork covers an entry's new and deferred answers, and the outcomes of its commands and its timers.
	outputBytesPerWork = 12 << 10
	// The last item of the commands and that of the timers may each exceed the budget by one transaction.
	outputAllowanceBytes = 2 * (limits.MaxRecordBytes + limits.MaxEffectBytes)
)

// checkEntryBound requires that an entry adds a bounded number of bytes to the records, the outbox and the history. It is
// called before the model's records are extended.
func (c *Checker) checkEntryBound(g *groupLog, entryBytes, previousOutboxBytes int, result *engine.Result) {
	outputBytes := len(result.EncodedBlock) + max(0, g.state.GetUsage().OutboxBytes-previousOutboxBytes)
	for _, stored := range result.Runnable {
		outputBytes += len(stored.Record) - len(c.getTransaction(stored.Id).record)
	}
	limit := c.config.GetWorkBudget(g.state)*outputBytesPerWork + outputAllowanceBytes + len(c.groups)*entryBytes
	if outputBytes > limit {
		Fail(CheckEntryBound, "index %d of group %d has %d bytes of output, expected at most %d",
			g.lastIndex, g.group, outputBytes, limit)
	}
}
