package reprise_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func TestCounterChangesAreNettedPerKey(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		reservation, err := balances.Reserve(tx, "m", 100)
		if err != nil {
			return nil, err
		}
		err = errors.Join(
			reservation.Transfer("z", 30), reservation.Transfer("a", 20), reservation.Transfer("z", 5),
			reservation.Transfer("m", 10), reservation.Withdraw(7), balances.Add(tx, "a", 1), balances.Add(tx, "zero", 0))
		return reservation.GetRemaining(), err
	})
	requireEqual(t, x.Operations[0].Amount, 100)
	x.Answer(0, newSuccess())
	x.RequireCommit(28)
	requireEqual(t, listEffects(x), []string{"balances[a]+21", "balances[m]-62", "balances[z]+35"})
}

func TestCounterErrorsChangeNothing(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		_, negativeErr := balances.Reserve(tx, "a", -1)
		_, fundsErr := balances.Reserve(tx, "a", 1000)
		reservation, _ := balances.Reserve(tx, "a", 10)
		empty, emptyErr := balances.Reserve(tx, "a", 0)
		var codes []string
		for _, err := range []error{
			negativeErr, fundsErr, emptyErr, empty.Transfer("b", 1),
			reservation.Transfer("b", 11), reservation.Transfer("b", -1), reservation.Withdraw(11), reservation.Withdraw(-1),
			balances.Add(tx, "b", -1), balances.Add(tx, "b", math.MaxInt64), balances.Add(tx, "b", 1), reservation.Transfer("b", 1),
		} {
			codes = append(codes, reprise.GetErrorCode(err))
		}
		return []any{codes, errors.Is(fundsErr, reprise.ErrInsufficientFunds), reservation.GetRemaining()}, nil
	})
	x.Answer(0, &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS})
	x.Answer(1, newSuccess())
	x.RequireCommit([]any{[]string{
		"negative_amount", "insufficient_funds", "", "reservation_exceeded",
		"reservation_exceeded", "negative_amount", "reservation_exceeded", "negative_amount",
		"negative_amount", "", "overflow", "overflow",
	}, true, 10})
	requireEqual(t, listEffects(x), []string{fmt.Sprintf("balances[b]+%d", math.MaxInt64)})
}

func TestCounterGetReturnsRecordedValue(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) { return balances.Get(tx, "a"), nil })
	requireEqual(t, x.Operations[0].Kind, programpb.OperationKind_OPERATION_KIND_READ)
	x.Answer(0, &programpb.Choice{Number: 42})
	x.RequireCommit(42)
}

func TestMapLocksOnceAndReadsOwnWrites(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		var observed []string
		observe := func(value int, found bool, err error) { observed = append(observed, fmt.Sprint(value, found, err)) }
		observe(stock.Get(tx, "a"))
		observe(stock.Get(tx, "a"))
		err := errors.Join(stock.Set(tx, "a", 6), stock.Set(tx, "a", 7))
		observe(stock.GetForUpdate(tx, "a"))
		observe(stock.GetUnlocked(tx, "a"))
		observe(stock.GetForUpdate(tx, "b"))
		err = errors.Join(err, stock.Set(tx, "b", 0))
		observe(stock.Get(tx, "b"))
		err = errors.Join(err, stock.Delete(tx, "b"))
		observe(stock.Get(tx, "b"))
		return observed, err
	})
	x.Answer(0, newValue(t, 5))
	x.Answer(1, newValue(t, 5))
	x.Answer(2, newValue(t, 5))
	x.Answer(3, newSuccess())
	x.RequireCommit([]string{
		"5 true <nil>", "5 true <nil>", "7 true <nil>", "5 true <nil>", "0 false <nil>", "0 true <nil>", "0 false <nil>",
	})
	var requests []string
	for _, operation := range x.Operations {
		requests = append(requests, fmt.Sprint(operation.Kind, " ", formatAddress(operation.Address), operation.Exclusive))
	}
	requireEqual(t, requests, []string{
		"OPERATION_KIND_LOCK stock[a]false", "OPERATION_KIND_LOCK stock[a]true", "OPERATION_KIND_READ stock[a]false", "OPERATION_KIND_LOCK stock[b]true",
	})
	requireEqual(t, listEffects(x), []string{"stock[a]=7", "stock[b]="})
}

func TestMapReportsLockTimeoutAndUndecodableValue(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		setErr := stock.WithLockTimeout(time.Second).Set(tx, "a", 1)
		_, _, getErr := stock.Get(tx, "a")
		return []bool{errors.Is(setErr, reprise.ErrLockTimeout), errors.Is(getErr, reprise.ErrUndecodableValue)}, nil
	})
	x.Answer(0, newTimeout())
	x.Answer(1, newValue(t, "text"))
	x.RequireCommit([]bool{true, true})
	requireEqual(t, []int64{x.Operations[0].Timeout, x.Operations[1].Timeout}, []int64{1e6, 60e6})
	requireEqual(t, listEffects(x), nil)
}

func TestGetManyRequestsItsMissingLocksTogether(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		setErr := stock.Set(tx, "own", 1)
		values, err := stock.GetManyForUpdate(tx, "c", "own", "a", "b", "a")
		return values, errors.Join(setErr, err, stock.Set(tx, "b", 2))
	})
	x.Answer(0, newSuccess())
	requireEqual(t, len(x.Operations), 4)
	x.Answer(3, newValue(t, 30))
	x.Answer(1, newValue(t, 10))
	x.Answer(2, newSuccess())
	x.RequireCommit(map[string]int{"own": 1, "a": 10, "c": 30})
	requireEqual(t, len(x.Operations), 4)
	requireEqual(t, listEffects(x), []string{"stock[b]=2", "stock[own]=1"})
}

func TestGetManyEndsAtItsFirstRefusalOrWithItsBranch(t *testing.T) {
	for _, isRefused := range []bool{true, false} {
		x := startProgram(t, func(tx *reprise.Tx) (any, error) {
			tx.Go(func() error {
				_, err := stock.GetMany(tx, "a", "b", "c")
				return err
			})
			tx.Go(func() error {
				tx.Sleep(time.Second)
				return errors.New("sibling")
			})
			branchErr := tx.Wait()
			values, err := stock.GetMany(tx, "a", "c")
			return fmt.Sprint(branchErr, values), err
		})
		x.Answer(2, newValue(t, 30))
		expected := "sibling map[a:10 c:30]"
		if isRefused {
			expected = fmt.Sprintf(`stock: key "b": %v after 1m0s map[a:10 c:30]`, reprise.ErrLockTimeout)
			x.Answer(1, newTimeout())
		} else {
			x.Answer(3, newTimeout())
		}
		requireEqual(t, len(x.Operations), 5)
		requireEqual(t, x.CancelledIDs, map[bool][]uint32{true: {0, 3}, false: {0, 1}}[isRefused])
		x.Answer(4, newValue(t, 10))
		x.RequireCommit(expected)
	}
}

func TestMapKeepsWriteOfBranchThatLockedFirst(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		for range 2 {
			tx.Go(func() error {
				value, _, _ := stock.GetForUpdate(tx, "a")
				return stock.Set(tx, "a", value+1)
			})
		}
		return nil, tx.Wait()
	})
	x.Answer(1, newValue(t, 10))
	x.Answer(0, newValue(t, 10))
	requireEqual(t, listEffects(x), []string{"stock[a]=12"})
}

func TestMapFormatsIntegerKeysAsDecimal(t *testing.T) {
	byMonth, bySerial := reprise.NewMap[time.Month, int]("by-month"), reprise.NewMap[uint64, int]("by-serial")
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		return nil, errors.Join(byMonth.Set(tx, time.March, 1), bySerial.Set(tx, math.MaxUint64, 2))
	})
	x.Answer(0, newSuccess())
	x.Answer(1, newSuccess())
	requireEqual(t, listEffects(x), []string{"by-month[3]=1", "by-serial[18446744073709551615]=2"})
}
