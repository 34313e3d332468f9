package workload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	// pendingTimerMillis exceeds the duration of a backup. A timer that may have fired before the backup's end is no evidence.
	pendingTimerMillis = 15_000
	// pendingTimerCount is the number of transactions with each kind of timer.
	pendingTimerCount = 8
)

// hasPendingTimer reports whether start has a timer of CreateBackupWithPendingTimers.
func hasPendingTimer(start record.Write) bool {
	return slices.Contains([]int64{start.DeadlineMillis, start.Input.TimeoutMillis, start.Input.SleepMillis}, pendingTimerMillis)
}

// CreateBackupWithPendingTimers creates a backup whose deadlines, timeouts and sleeps are overdue when it returns.
func (w *Workload) CreateBackupWithPendingTimers(parentDirectory string) (Backup, error) {
	var starts, proofs []record.Write
	for index := range pendingTimerCount {
		withDeadline, withTimeout := w.newStart(schema.SettleProgram, newContract()), w.newStart(schema.SettleProgram, newContract())
		withDeadline.DeadlineMillis, withTimeout.Input.TimeoutMillis = pendingTimerMillis, pendingTimerMillis
		withSleep := w.newStart(schema.DepositProgram, schema.Input{Payee: newContract().Payee, Amount: 1, SleepMillis: pendingTimerMillis})
		starts = append(starts, withDeadline, withTimeout, withSleep)
		if index%2 == 0 {
			for _, contract := range []record.Write{withDeadline, withTimeout} {
				proofs = append(proofs, w.newMessage(schema.ProofsChannel, contract.ID, contract.Input.Payee))
			}
		}
	}
	var submissions sync.WaitGroup
	for _, start := range starts {
		submissions.Go(func() { w.submitWrite(w.getClientRoute(), start) })
	}
	submissions.Wait()
	backup, err := w.CreateBackup(parentDirectory, record.Success)
	backup.overdueProofs = proofs
	for _, start := range starts {
		w.waitForOutcome(w.getClientRoute(), start.ID)
	}
	return backup, err
}

// recordHeldTimers calls restartNodes, sends proofs to overdue contracts, and records all transactions.
func (w *Workload) recordHeldTimers(ctx context.Context, proofs []record.Write, restartNodes func() error) error {
	if err := errors.Join(restartNodes(), w.WaitForRecovery(ctx)); err != nil {
		return err
	}
	w.waitUntilIdle(time.Second)
	for _, proof := range proofs {
		w.operations.Go(func() {
			w.submitWrite(w.getClientRoute(), proof)
			w.waitForOutcome(w.getClientRoute(), proof.Key)
		})
	}
	w.operations.Wait()
	_, err := w.lookUpAllTransactions(record.TimersHeld)
	return err
}
