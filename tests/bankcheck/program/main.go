// Command program serves the programs of the bank check.
package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

var (
	ledger        = reprise.NewCounter("ledger")
	commitCounts  = reprise.NewMap[string, int64]("commit-counts")
	approvals     = reprise.NewChannel[struct{}]("approvals")
	quotes        = reprise.NewEndpoint[string, int64](schema.Quotes)
	idempotent    = reprise.NewEndpoint[schema.Transfer, schema.Receipt](schema.Idempotent)
	nonIdempotent = reprise.NewEndpoint[schema.Transfer, schema.Receipt](schema.NonIdempotent)
)

func depositAmounts(tx *reprise.Tx, amounts map[string]int64) (struct{}, error) {
	for _, account := range slices.Sorted(maps.Keys(amounts)) {
		if err := ledger.Add(tx, account, amounts[account]); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

func runPayment(tx *reprise.Tx, payment schema.Payment) ([]schema.Receipt, error) {
	switch payment.Policy {
	case schema.AllowAbort:
		tx.AllowAbort()
	case schema.StartOnAbort:
		tx.StartOnAbort(reprise.FollowUp{Program: "compensate", Input: tx.ID()})
	}
	escrow, err := preparePayment(tx, payment)
	if err != nil {
		return nil, err
	}
	receipts, err := runTransfers(tx, payment, escrow)
	if err != nil && !payment.IgnoresFailure || errors.Is(err, reprise.ErrUndecodableReply) {
		return nil, err
	}
	return endPayment(tx, payment, receipts)
}

func endPayment(tx *reprise.Tx, payment schema.Payment, receipts []schema.Receipt) (_ []schema.Receipt, err error) {
	switch payment.Ending {
	case schema.ReadAndCommit:
		ledger.Get(tx, payment.Payer)
		_, err = preparePayment(tx, schema.Payment{Payer: payment.Payer, FetchesQuote: true, LockKey: "end of " + tx.ID()})
	case schema.Sleep:
		tx.Sleep(payment.Timeout)
	case schema.OwnError:
		err = reprise.Errorf(string(schema.OwnError), "the payment fails after its transfers")
	case schema.Panic:
		panic("the payment panics after its transfers")
	case schema.LimitExceeded:
		receipts = append(receipts, schema.Receipt{Issuer: strings.Repeat("x", 1<<17)})
	case schema.Overflow:
		err = ledger.Add(tx, schema.FullAccount, 1)
	}
	return receipts, err
}

func preparePayment(tx *reprise.Tx, payment schema.Payment) (*reprise.Reservation, error) {
	if payment.AwaitsApproval {
		approvals.Key("approval of " + tx.ID()).Receive(tx)
	}
	if payment.FetchesQuote {
		if _, err := quotes.Fetch(tx, tx.ID()); err != nil {
			return nil, reprise.Errorf("quote_failed", "%v", err)
		}
	}
	if payment.LockKey != "" {
		count, _, err := commitCounts.GetForUpdate(tx, payment.LockKey)
		if err == nil {
			err = commitCounts.Set(tx, payment.LockKey, count+1)
		}
		if err != nil {
			return nil, err
		}
	}
	return ledger.Reserve(tx, payment.Payer, int64(len(payment.Transfers))+1)
}

func runTransfers(tx *reprise.Tx, payment schema.Payment, escrow *reprise.Reservation) ([]schema.Receipt, error) {
	receipts := make([]schema.Receipt, len(payment.Transfers))
	sendTransfers := func(transfers ...schema.Transfer) (err error) {
		for _, transfer := range transfers {
			endpoint := nonIdempotent
			if transfer.Endpoint == schema.Idempotent {
				endpoint = idempotent
			}
			if payment.Policy == schema.WithTimeout {
				endpoint = endpoint.WithTimeout(payment.Timeout)
			}
			if payment.SetsIssueTime {
				transfer.IssueTime = tx.Now()
			}
			receipts[transfer.Index], err = endpoint.Fetch(tx, transfer)
			if err != nil {
				return fmt.Errorf("%s: %w", transfer.GetAccount(), err)
			}
			if err := escrow.Transfer(transfer.GetAccount(), 1); err != nil {
				return err
			}
		}
		return nil
	}
	switch payment.Schedule {
	case schema.Concurrent:
		for _, transfer := range payment.Transfers {
			tx.Go(func() error { return sendTransfers(transfer) })
		}
		return receipts, tx.Wait()
	case schema.Abandoning:
		tx.Go(func() error { // Its return cancels the inner branch.
			results := reprise.NewPrivateChannel[error](tx)
			tx.Go(func() error {
				results.Send(sendTransfers(payment.Transfers...))
				return nil
			})
			err := reprise.Errorf(schema.AbandonedCode, "the transfers take longer than %v", payment.Timeout)
			tx.Select(results.Into(&err), reprise.After(payment.Timeout))
			return err
		})
		return receipts, tx.Wait()
	default:
		return receipts, sendTransfers(payment.Transfers...)
	}
}

func compensatePayment(tx *reprise.Tx, paymentID string) (schema.Abort, error) {
	abort, _ := tx.GetParentAbort()
	result := schema.Abort{TransactionID: abort.TransactionID, ErrorCode: abort.ErrorCode}
	for _, request := range abort.SentRequests {
		result.IdempotencyKeys = append(result.IdempotencyKeys, request.IdempotencyKey)
	}
	return result, ledger.Add(tx, schema.FollowUpAccount+paymentID, 1)
}

func main() {
	reprise.Serve(
		reprise.NewProgram("ship", runLeg), reprise.NewProgram("charge-fee", chargeFee), reprise.NewProgram("take-balance", takeBalance),
		reprise.NewProgram("deposit", depositAmounts), reprise.NewProgram("pay", runPayment), reprise.NewProgram("compensate", compensatePayment))
}
