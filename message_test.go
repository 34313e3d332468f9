package reprise_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

func TestReceiveReturnsTypedMessage(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		base := orders.Key("a", "b").Where("size", "small").Where("color", "red")
		base.Where("size", "ignored") // A receiver is immutable.
		return base.From("alice").Where("color", "blue").Receive(tx), nil
	})
	pattern := x.Operations[0].Cases[0]
	requireEqual(t, formatAddress(pattern.Address)+pattern.Sender+" "+formatAttributes(pattern.Attributes), "orders[a b]alice color=blue;size=small;")
	x.Answer(0, &programpb.Choice{
		Value:     executiontest.Encode(t, map[string]int{"quantity": 3, "unknown": 1}),
		MessageId: "m-1", Sender: "alice", Attributes: []*programpb.Attribute{{Name: "color", Value: "blue"}},
	})
	x.RequireCommit(reprise.Message[order]{Value: order{3}, ID: "m-1", Sender: "alice", Attributes: map[string]string{"color": "blue"}})
}

func TestSelectReturnsChosenCase(t *testing.T) {
	program := func(tx *reprise.Tx) (any, error) {
		var received reprise.Message[order]
		var price reprise.Message[int]
		index := tx.Select(reprise.After(time.Hour), orders.Key("a").Into(&received), reprise.After(time.Minute), prices.Key("a").Into(&price))
		return []int{index, received.Value.Quantity, price.Value}, nil
	}
	x := startProgram(t, program)
	request := x.Operations[0]
	requireEqual(t, []int64{request.Timeout, int64(request.Cases[0].Index), int64(request.Cases[1].Index)}, []int64{60e6, 1, 3})
	x.Answer(0, newTimeout())
	x.RequireCommit([]int{2, 0, 0})

	x = startProgram(t, program)
	x.Answer(0, &programpb.Choice{CaseIndex: 3, Number: 1, Value: executiontest.Encode(t, 9)})
	x.RequireCommit([]int{3, 0, 9})
}

func TestNonPositiveTimeoutDoesNotWaitForever(t *testing.T) {
	for _, duration := range []time.Duration{-time.Second, 0, time.Nanosecond} {
		x := startProgram(t, func(tx *reprise.Tx) (any, error) { tx.Sleep(duration); return nil, nil })
		requireEqual(t, x.Operations[0].Timeout, 1)
	}
}

func TestInvalidMessageIsSkippedAndStaysConsumed(t *testing.T) {
	for _, receive := range []func(*reprise.Tx){
		func(tx *reprise.Tx) { tx.Select(orders.Key("a")) },
		func(tx *reprise.Tx) { orders.Key("a").Receive(tx) },
	} {
		x := startProgram(t, func(tx *reprise.Tx) (any, error) { receive(tx); return "received", nil })
		x.Answer(0, newValue(t, "not an order"))
		x.Answer(1, newValue(t, order{-1}))
		x.Answer(2, newValue(t, order{13}))
		x.Answer(3, &programpb.Choice{Value: []byte{0xff}})
		x.Answer(4, newSuccess())
		x.RequireCommit("received")
		requireEqual(t, x.CancelledIDs, nil)
	}
}

func TestTopicSequenceIsTrackedPerKey(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		for {
			tx.Select(prices.Key("a"), prices.Key("b"), orders.Key("a"))
		}
	})
	x.Answer(0, &programpb.Choice{CaseIndex: 0, Number: 4})
	x.Answer(1, &programpb.Choice{CaseIndex: 1, Number: 9, Value: executiontest.Encode(t, "skipped")})
	x.Answer(2, &programpb.Choice{CaseIndex: 2, Number: 20})
	var sequences []int64
	for _, pattern := range x.Operations[3].Cases {
		sequences = append(sequences, pattern.AfterSequence)
	}
	requireEqual(t, sequences, []int64{4, 9, 0})
}

func TestMessagesAndStartsAreEffects(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		tx.Start(reprise.StartRequest{ID: "second", Program: "p", Input: order{1}, Timeout: time.Second})
		tx.Start(reprise.StartRequest{ID: "first", Program: "p"})
		prices.Key("a").Publish(tx, 5, reprise.WithMessageID("own"))
		orders.Key("b").Send(tx, order{9}, reprise.WithTTL(time.Minute), reprise.WithConsumers(3),
			reprise.WithSender("alice"), reprise.WithAttribute("z", "1"), reprise.WithAttribute("a", "2"))
		orders.Key("b").Send(tx, order{1})
		orders.Key("a").Send(tx, order{2})
		return nil, nil
	})
	requireEqual(t, listEffects(x), []string{
		`orders[a]={"quantity":2}`, `orders[b]={"quantity":9}`, `orders[b]={"quantity":1}`, "prices[a]=5", "first=p()", `second=p({"quantity":1})`,
	})
	effects := x.Completion.Effects
	requireEqual(t, []string{effects[0].Id, effects[1].Id, effects[2].Id, effects[3].Id}, []string{"tx-1#0", "tx-1#1", "tx-1#2", "own"})
	requireEqual(t, fmt.Sprint(effects[1].Duration, effects[1].Consumers, effects[1].Sender, formatAttributes(effects[1].Attributes)), "60000000 3alicea=2;z=1;")
	requireEqual(t, []int64{effects[4].Duration, effects[5].Duration}, []int64{0, 1e6})
}

func TestDerivedMessageIDFitsLimit(t *testing.T) {
	runtime := newRuntime(func(tx *reprise.Tx) (any, error) { orders.Key("a").Send(tx, order{}); return nil, nil })
	getID := func(suffix string) string {
		return executiontest.Start(t, runtime, strings.Repeat("x", 255)+suffix, "test", nil).Completion.Effects[0].Id
	}
	if first, second := getID("a"), getID("b"); first == second || len(first) > 256 {
		t.Fatalf("message IDs are %q and %q", first, second)
	}
}

func TestFetchDistinguishesFailures(t *testing.T) {
	sentinels := []error{reprise.ErrOutcomeUnknown, reprise.ErrInvalidSignature, reprise.ErrFetchFailed, reprise.ErrUndecodableReply}
	program := func(tx *reprise.Tx) (any, error) {
		reply, err := supplier.Fetch(tx, map[string]int{"b": 2, "a": 1})
		description := fmt.Sprint(reply.Quantity)
		for _, sentinel := range sentinels {
			if errors.Is(err, sentinel) {
				description += " " + reprise.GetErrorCode(sentinel)
			}
		}
		if status, found := errors.AsType[*reprise.StatusError](err); found {
			description += fmt.Sprintf(" %d %s", status.StatusCode, status.Body)
		}
		return description, nil
	}
	for _, test := range []struct {
		choice   *programpb.Choice
		expected string
	}{
		{&programpb.Choice{Number: 200, Value: []byte(`{"quantity":4,"unknown":1}`)}, "4"},
		{&programpb.Choice{Number: 204}, "0"},
		{&programpb.Choice{Number: 200, Value: []byte(`{"quantity":-4}`)}, "0 undecodable_reply"},
		{&programpb.Choice{Number: 200, Value: []byte(`{`)}, "0 undecodable_reply"},
		{&programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN}, "0 outcome_unknown"},
		{&programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE, Number: 200}, "0 invalid_signature"},
		{&programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, Detail: "not configured"}, "0 fetch_failed"},
		{&programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, Number: 404, Value: []byte("gone")}, "0 fetch_failed 404 gone"},
	} {
		x := startProgram(t, program)
		requireEqual(t, x.Operations[0].Endpoint+string(x.Operations[0].Body), `supplier{"a":1,"b":2}`)
		x.Answer(0, test.choice)
		x.RequireCommit(test.expected)
	}
}
