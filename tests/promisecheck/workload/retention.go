package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// startsPerExpiryBatch bounds the concurrent starts of expired IDs.
const startsPerExpiryBatch = 500

// recordExpiries lowers the retention to schema.ShortRetentionMillis, waits until all outcomes have expired, restarts the
// nodes, and then looks up and starts each ID again. No transaction may be open.
func (w *Workload) recordExpiries(nodes NodeControl, backupAge time.Duration) error {
	if err := nodes.ReloadSettings(fmt.Sprintf(`retention = "%dms"`, schema.ShortRetentionMillis)); err != nil {
		return err
	}
	expiryTimes, err := w.waitForExpiries(backupAge)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*clientCallTimeout)
	defer cancel()
	if err := errors.Join(nodes.RestartNodes(), w.WaitForRecovery(ctx)); err != nil {
		return err
	}
	transactions, err := w.client.LookupWithAudit(ctx, w.ids...)
	if err != nil {
		return fmt.Errorf("look up %d expired transactions: %w", len(w.ids), err)
	}
	for batch := range slices.Chunk(transactions, startsPerExpiryBatch) {
		for _, transaction := range batch {
			expiryTime, hasExpired := expiryTimes[transaction.ID]
			if start, found := w.starts[transaction.ID]; found && hasExpired {
				w.operations.Go(func() { w.recordExpiry(transaction, start, expiryTime) })
			}
		}
		w.operations.Wait()
	}
	if export := w.exportCounters(""); export.Error != "" {
		return fmt.Errorf("export all counters: %s", export.Error)
	}
	return nil
}

// waitForExpiries returns, by ID, when a lookup first reported each existing transaction as expired.
func (w *Workload) waitForExpiries(backupAge time.Duration) (map[string]record.Time, error) {
	// Retention follows the timer clock, which runs from the backup's time at double speed.
	ctx, cancel := context.WithTimeout(context.Background(), backupAge/2+2*clientCallTimeout)
	defer cancel()
	expiryTimes := map[string]record.Time{}
	for pendingIDs := w.ids; len(pendingIDs) > 0; time.Sleep(200 * time.Millisecond) {
		transactions, err := w.client.LookupWithAudit(ctx, pendingIDs...)
		if err != nil {
			return nil, fmt.Errorf("wait for the expiry of %d transactions, such as %s: %w", len(pendingIDs), pendingIDs[0], err)
		}
		pendingIDs = nil
		for _, transaction := range transactions {
			if transaction.Expired {
				expiryTimes[transaction.ID] = record.GetTime()
			} else if transaction.Status != client.StatusNotFound {
				pendingIDs = append(pendingIDs, transaction.ID)
			}
		}
	}
	return expiryTimes, nil
}

// recordExpiry repeats start, half of the time with another input, and records the answer together with transaction.
func (w *Workload) recordExpiry(transaction client.Transaction, start record.Write, expiryTime record.Time) {
	if isChosen(50) {
		start.Input.Attempt = w.sequence.Add(1)
	}
	var result schema.Result
	w.writer.Append(record.Event{Expiry: &record.Expiry{
		FirstReported: expiryTime, IsExpired: transaction.Expired, HasResult: transaction.Result.Decode(&result) == nil,
		Status: string(transaction.Status), Code: transaction.ErrorCode, Timestamp: transaction.Timestamp,
		RepeatedStart: sendWrite(w.getClientRoute(), start),
	}})
}
