// Program is the executable that the promise check deploys. Its programs disclose their choices in
// their requests and results, so that clients and the feed can observe them.
package main

import (
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

var (
	accounts  = reprise.NewCounter(schema.AccountsCounter)
	marks     = reprise.NewCounter(schema.MarksCounter)
	sequences = reprise.NewMap[string, schema.Sequence](schema.SequencesMap).WithLockTimeout(time.Second)
	proofs    = reprise.NewChannel[schema.Note](schema.ProofsChannel)
	queues    = reprise.NewChannel[schema.Note](schema.QueuesChannel)
	arrivals  = reprise.NewTopic[schema.Note](schema.ArrivalsTopic)
	endpoints = map[string]reprise.Endpoint[schema.QuoteRequest, schema.Quote]{
		schema.IdempotentFeed: reprise.NewEndpoint[schema.QuoteRequest, schema.Quote](schema.IdempotentFeed),
		schema.AtMostOnceFeed: reprise.NewEndpoint[schema.QuoteRequest, schema.Quote](schema.AtMostOnceFeed),
		schema.ConfirmFeed:    reprise.NewEndpoint[schema.QuoteRequest, schema.Quote](schema.ConfirmFeed),
	}
)

func main() {
	reprise.Serve(
		newMarkedProgram(schema.SettleProgram, settleContract),
		newMarkedProgram(schema.DepositProgram, depositFunds),
		newMarkedProgram(schema.ReserveProgram, reserveFunds),
		newMarkedProgram(schema.IncrementProgram, incrementEntries),
		newMarkedProgram(schema.ConsumeProgram, consumeMessage),
		newMarkedProgram(schema.RelayProgram, relayEffects),
		newMarkedProgram(schema.ExpireProgram, waitForDeadline),
		newMarkedProgram(schema.DivergeProgram, divergeBySlot),
		newMarkedProgram(schema.MisbehaveProgram, provokeAbort),
	)
}

// newMarkedProgram adds 1 to the transaction's mark before function runs, and sleeps for SleepMillis
// after it. A mark of 1 on a transaction that has not committed, or a mark of 2, is a violation.
func newMarkedProgram(name string, function func(*reprise.Tx, schema.Input) (schema.Result, error)) reprise.Program {
	return reprise.NewProgram(name, func(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
		if err := marks.Add(tx, tx.ID(), 1); err != nil {
			return schema.Result{}, err
		}
		result, err := function(tx, input)
		if err != nil {
			return schema.Result{}, err
		}
		if input.SleepMillis > 0 {
			tx.Sleep(time.Duration(input.SleepMillis) * time.Millisecond)
		}
		if input.ExpectedCode == schema.CodeRequested {
			return schema.Result{}, reprise.Errorf(schema.CodeRequested, "the input requests an abort")
		}
		return result, nil
	})
}

func settleContract(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	if !input.ForbidsAbort {
		tx.AllowAbort()
	}
	escrow, err := accounts.Reserve(tx, input.Payer, input.Amount)
	if err != nil {
		return schema.Result{}, err
	}

	message := reprise.Message[schema.Note]{ID: schema.TimeoutChoice}
	cases := []reprise.Case{proofs.Key(tx.ID()).From(input.Payee).Into(&message)}
	if input.Voyage != "" {
		cases = append(cases, arrivals.Key(input.Voyage).From(input.Payee).Into(&message))
	}
	if input.TimeoutMillis > 0 {
		cases = append(cases, reprise.After(time.Duration(input.TimeoutMillis)*time.Millisecond))
	}
	request := schema.QuoteRequest{Contract: tx.ID(), Nonce: tx.Random().Int64N(1 << 50), Behavior: input.Behavior}
	tx.Select(cases...)
	blockWorker(input.StepMillis)
	request.Choice = message.ID
	request.NowMicros = tx.Now().UnixMicro()

	if input.DisablesCancellation {
		tx.DisableCancellation()
	}
	endpoint := endpoints[input.Endpoint]
	if input.FetchTimeoutMillis > 0 {
		endpoint = endpoint.WithTimeout(time.Duration(input.FetchTimeoutMillis) * time.Millisecond)
	}
	quote, err := endpoint.Fetch(tx, request)
	if err != nil {
		return schema.Result{}, err
	}
	request.Serial, request.Behavior = quote.Serial, ""
	if _, err := endpoints[schema.ConfirmFeed].Fetch(tx, request); err != nil {
		return schema.Result{}, err
	}

	payout := input.Litres * quote.Price
	if payout > input.Amount {
		return schema.Result{}, reprise.Errorf(schema.CodeOverEscrow, "payout %d exceeds escrow %d", payout, input.Amount)
	}
	result := schema.Result{
		Choice: request.Choice, Nonce: request.Nonce, NowMicros: request.NowMicros, Serial: quote.Serial, Payout: payout,
	}
	return result, escrow.Transfer(input.Payee, payout)
}

func depositFunds(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	return schema.Result{}, accounts.Add(tx, input.Payee, input.Amount)
}

func reserveFunds(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	reservation, err := accounts.Reserve(tx, input.Payer, input.Amount)
	if err != nil {
		return schema.Result{}, err
	}
	if err := reservation.Withdraw(input.Amount); err != nil {
		return schema.Result{}, err
	}
	return schema.Result{}, reprise.Errorf(schema.CodeRequested, "reserved %d", input.Amount)
}

func incrementEntries(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	var result schema.Result
	for _, key := range input.Keys {
		value, _, err := sequences.GetForUpdate(tx, key)
		if err != nil {
			return schema.Result{}, err
		}
		nextValue := schema.Sequence{Count: value.Count + 1}
		if input.PadsValues {
			nextValue = schema.NewSequence(nextValue.Count)
		}
		if err := sequences.Set(tx, key, nextValue); err != nil {
			return schema.Result{}, err
		}
		result.Previous = append(result.Previous, value.Count)
	}
	return result, nil
}

func consumeMessage(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	return schema.Result{Choice: queues.Key(input.Keys[0]).Receive(tx).ID}, nil
}

func relayEffects(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	const lifetime = schema.LifetimeMillis * time.Millisecond
	queues.Key(input.Keys[0]).Send(tx, schema.Note{}, reprise.WithMessageID(schema.GetRelayedID(tx.ID())), reprise.WithTTL(lifetime))
	tx.Start(reprise.StartRequest{
		ID: input.Keys[1], Program: schema.DepositProgram, Input: schema.Input{Payee: input.Payee, Amount: input.Amount}, Timeout: lifetime,
	})
	return schema.Result{}, nil
}

func waitForDeadline(tx *reprise.Tx, _ schema.Input) (schema.Result, error) {
	proofs.Key(tx.ID()).Receive(tx)
	return schema.Result{}, nil
}
