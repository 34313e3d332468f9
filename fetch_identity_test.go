package reprise_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// listFetchIDs returns the ID of each fetch by its body, and requires that no other body has that ID.
func listFetchIDs(t *testing.T, x *executiontest.Transaction) map[string]uint64 {
	t.Helper()
	ids, bodies := map[string]uint64{}, map[uint64]string{0: "no fetch"}
	for _, operation := range x.Operations {
		if operation.Endpoint != notifications.GetName() {
			continue
		}
		body := string(operation.Body)
		if other, exists := bodies[operation.FetchId]; exists && other != body {
			t.Fatalf("the requests %s and %s share the fetch ID %x", other, body, operation.FetchId)
		}
		ids[body], bodies[operation.FetchId] = operation.FetchId, body
	}
	return ids
}

// runInOrder answers the first operations of function with choices.
func runInOrder(t *testing.T, function func(*reprise.Tx) (any, error), choices ...*programpb.Choice) *executiontest.Transaction {
	x := startProgram(t, function)
	for id, choice := range choices {
		x.Answer(id, choice)
	}
	return x
}

// runRandomBranch issues fetches with distinct bodies, sleeps and branches, in an order that depends only on seed.
func runRandomBranch(tx *reprise.Tx, seed uint64, remainingDepth int) error {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 6 {
		switch number := random.Uint64(); number % 5 {
		case 0, 1:
			_, _ = notifications.Fetch(tx, int(number>>1))
		case 2:
			tx.Sleep(time.Second)
		case 3:
			if remainingDepth > 0 {
				tx.Go(func() error { return runRandomBranch(tx, number, remainingDepth-1) })
			}
		case 4:
			_ = tx.Wait()
		}
	}
	return tx.Wait()
}

func TestFetchIDsDoNotDependOnTheOrderOfChoices(t *testing.T) {
	for seed := range uint64(200) {
		runProgram := func(orderSeed uint64) map[string]uint64 {
			x := startProgram(t, func(tx *reprise.Tx) (any, error) { return 0, runRandomBranch(tx, seed, 2) })
			random, issuedCount := rand.New(rand.NewPCG(seed, orderSeed)), 0
			var pendingIDs []int
			for x.Completion == nil {
				for ; issuedCount < len(x.Operations); issuedCount++ {
					pendingIDs = append(pendingIDs, issuedCount)
				}
				index := random.IntN(len(pendingIDs))
				x.Answer(pendingIDs[index], newTimeout())
				pendingIDs = slices.Delete(pendingIDs, index, index+1)
			}
			x.RequireCommit(0)
			return listFetchIDs(t, x)
		}
		requireEqual(t, runProgram(1), runProgram(2))
	}
}

func TestFetchIDDependsNeitherOnOtherOperationsNorOnTheBody(t *testing.T) {
	function := func(tx *reprise.Tx) (any, error) {
		if tx.Select(orders.Key("a"), reprise.After(time.Hour)) == 1 {
			tx.Go(func() error { _, err := supplier.Fetch(tx, nil); return err })
			_ = tx.Wait()
		}
		tx.Go(func() error { _, err := notifications.Fetch(tx, int(tx.Now().UnixMicro())); return err })
		return nil, tx.Wait()
	}
	early := runInOrder(t, function, newValue(t, order{}), &programpb.Choice{Number: 1})
	late := runInOrder(t, function, newTimeout(), newTimeout(), &programpb.Choice{Number: 2})
	// Records store this value, so it must never change.
	const expectedID = 7919699224765280375
	requireEqual(t, listFetchIDs(t, early), map[string]uint64{"1": expectedID})
	requireEqual(t, listFetchIDs(t, late), map[string]uint64{"2": expectedID})
}

func TestOnlyTheRepetitionOfAnUnprocessedFetchKeepsItsID(t *testing.T) {
	const failed = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	for name, test := range map[string]struct {
		choice         *programpb.Choice
		secondRequest  int
		expectedIsSame bool
	}{
		"unprocessed":     {&programpb.Choice{Status: failed}, 1, true},
		"another request": {&programpb.Choice{Status: failed}, 2, false},
		"refused":         {&programpb.Choice{Status: failed, Number: 402}, 1, false},
		"processed":       {&programpb.Choice{Number: 200}, 1, false},
	} {
		x := runInOrder(t, func(tx *reprise.Tx) (any, error) {
			_, _ = notifications.Fetch(tx, 1)
			return notifications.Fetch(tx, test.secondRequest)
		}, test.choice)
		if isSame := x.Operations[0].FetchId == x.Operations[1].FetchId; isSame != test.expectedIsSame {
			t.Errorf("%s: the fetch IDs are equal: %t, expected %t", name, isSame, test.expectedIsSame)
		}
	}
}

// compareMessageOrders runs a loop that makes one request per message, with two orders of the same messages.
func compareMessageOrders(t *testing.T, getRequestID func(order) string) error {
	function := func(tx *reprise.Tx) (_ any, err error) {
		for range 2 {
			received := orders.Key("a").Receive(tx).Value
			_, fetchErr := notifications.WithRequestID(getRequestID(received)).Fetch(tx, received.Quantity)
			err = errors.Join(err, fetchErr)
		}
		return nil, err
	}
	original := listFetchIDs(t, runInOrder(t, function, newValue(t, order{1}), newSuccess(), newValue(t, order{2})))
	reversed := listFetchIDs(t, runInOrder(t, function, newValue(t, order{2}), newSuccess(), newValue(t, order{1})))
	if !maps.Equal(original, reversed) {
		return fmt.Errorf("the fetch IDs are %v in the reversed order, expected %v", reversed, original)
	}
	return nil
}

func TestRequestIDMakesFetchIDsIndependentOfTheOrderOfMessages(t *testing.T) {
	testkit.RequireNoError(t, compareMessageOrders(t, func(received order) string { return fmt.Sprint(received) }))
}

func TestRecordedFetchIDMustEqualTheIssuedOne(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) { return notifications.Fetch(tx, 1) })
	x.SetRuntime(newRuntime(func(tx *reprise.Tx) (any, error) { return notifications.WithRequestID("a").Fetch(tx, 1) }))
	x.Answer(0, &programpb.Choice{Number: 200, FetchId: x.Operations[0].FetchId})
	x.RequireAbort("replay_mismatch", "another idempotency key")
}
