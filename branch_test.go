package reprise_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

var errRefused = reprise.Errorf("refused", "the branch failed")

func TestBranchesOverlapAndResumeInRecordOrder(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		var finished []int
		for index := range 3 {
			tx.Go(func() error {
				_, err := supplier.Fetch(tx, map[string]int{"index": index})
				finished = append(finished, index)
				return err
			})
		}
		err := tx.Wait()
		return finished, err
	})
	requireEqual(t, len(x.Operations), 3)
	x.Answer(2, newSuccess())
	x.RecordAnswer(0, newSuccess())
	x.Answer(1, newSuccess())
	x.RequireCommit([]int{2, 0, 1})
}

func TestFirstErrorCancelsSiblingsAndTheirDescendants(t *testing.T) {
	program := func(tx *reprise.Tx) (any, error) {
		var events []string
		tx.Go(func() error {
			defer func() { events = append(events, "deferred") }()
			tx.Go(func() error { orders.Key("nested").Receive(tx); return nil })
			orders.Key("a").Receive(tx)
			events = append(events, "received")
			return nil
		})
		tx.Go(func() error { tx.Sleep(time.Second); return errRefused })
		events = append(events, reprise.GetErrorCode(tx.Wait()))
		tx.Go(func() error { tx.Sleep(time.Hour); return nil })
		err := tx.Wait()
		return events, err
	}
	x := startProgram(t, program)
	x.Answer(1, newTimeout())
	requireEqual(t, x.CancelledIDs, []uint32{2, 0})
	x.Answer(0, newValue(t, order{1})) // The grant overtook the cancellation.
	requireEqual(t, x.LastStep.CancelledOperations, nil)
	x.Answer(3, newTimeout())
	x.RequireCommit([]string{"deferred", "refused"})
}

func TestBranchStartedAfterErrorDoesNotRun(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error { return errRefused })
		tx.Go(func() error { panic("the queued sibling ran") })
		tx.Sleep(time.Second)
		tx.Go(func() error { panic("the later sibling ran") })
		return nil, tx.Wait()
	})
	x.Answer(0, newTimeout())
	x.RequireAbort("refused")
}

func TestUncollectedErrorFailsParent(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error {
			tx.Go(func() error { return errRefused })
			tx.Sleep(time.Second)
			return nil
		})
		tx.Sleep(time.Hour)
		return nil, nil
	})
	x.Answer(1, newTimeout())
	x.Answer(0, newTimeout())
	x.RequireAbort("refused")
}

func TestReturnCancelsOutstandingOperations(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		done := reprise.NewPrivateChannel[string](tx)
		tx.Go(func() error { orders.Key("a").Receive(tx); return nil })
		tx.Go(func() error { tx.Sleep(time.Second); done.Send("done"); tx.Sleep(time.Hour); return nil })
		return done.Receive(), nil
	})
	x.RecordAnswer(1, newTimeout())
	x.Answer(0, newSuccess())
	x.RequireCommit("done")
	requireEqual(t, x.CancelledIDs, []uint32{0}) // The engine never learns of the second sleep.
}

func TestCancelledBranchCannotEmit(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error {
			defer balances.Add(tx, "deferred", 1)
			_ = balances.Add(tx, "earlier", 1)
			func() {
				defer func() { _ = recover() }()
				tx.Sleep(time.Hour)
			}()
			return balances.Add(tx, "recovered", 1)
		})
		tx.Go(func() error { return errRefused })
		return errors.Is(tx.Wait(), errRefused), nil
	})
	x.RequireCommit(true)
	requireEqual(t, listEffects(x), []string{"balances[earlier]+1"})
}

func TestPrivateChannelServesWaitersInOrder(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		channel := reprise.NewPrivateChannel[any](tx)
		var events []string
		for index := range 2 {
			tx.Go(func() error { events = append(events, fmt.Sprint(index, ":", channel.Receive())); return nil })
		}
		tx.Go(func() error {
			for _, value := range []any{"a", nil, "c", "d"} {
				channel.Send(value)
			}
			return nil
		})
		err := tx.Wait()
		index := tx.Select(orders.Key("a"), channel)
		return append(events, fmt.Sprint(index, ":", channel.Receive())), err
	})
	x.RequireCommit([]string{"0:a", "1:<nil>", "1:d"})
}

func TestSelectOverPrivateAndPublicCasesReceivesOnlyOne(t *testing.T) {
	program := func(tx *reprise.Tx) (any, error) {
		channel := reprise.NewPrivateChannel[int](tx)
		tx.Go(func() error { tx.Sleep(time.Second); channel.Send(7); return nil })
		var value int
		index := tx.Select(channel.Into(&value), orders.Key("a"))
		err := tx.Wait()
		if index == 1 {
			value = -channel.Receive()
		}
		return value, err
	}
	x := startProgram(t, program)
	x.Answer(1, newTimeout())
	x.RequireCommit(7)
	requireEqual(t, x.CancelledIDs, []uint32{0})

	x = startProgram(t, program)
	x.Answer(0, &programpb.Choice{CaseIndex: 1})
	x.Answer(1, newTimeout())
	x.RequireCommit(-7)
	requireEqual(t, x.CancelledIDs, nil)
}

func TestDeadlockAborts(t *testing.T) {
	startProgram(t, func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error { return reprise.NewPrivateChannel[error](tx).Receive() })
		return nil, tx.Wait()
	}).RequireAbort("program_error", "deadlock")
}

func TestRandomIssuesOneOperationForAllBranches(t *testing.T) {
	drawValues := func(seed byte) []byte {
		x := startProgram(t, func(tx *reprise.Tx) (any, error) {
			tx.Go(func() error { tx.Random(); panic("the cancelled branch ran") })
			tx.Go(func() error { return errRefused })
			_ = tx.Wait()
			var values []uint64
			for range 2 {
				tx.Go(func() error { value := tx.Random().Uint64(); values = append(values, value); return nil })
			}
			err := tx.Wait()
			if values[0] == values[1] {
				return nil, errors.New("both branches drew the same value")
			}
			return append(values, tx.Random().Uint64()), err
		})
		x.Answer(0, &programpb.Choice{Value: bytes.Repeat([]byte{seed}, 32)})
		requireEqual(t, []any{len(x.Operations), len(x.CancelledIDs), x.Completion.ErrorCode}, []any{1, 0, ""})
		return x.Completion.Result
	}
	requireEqual(t, drawValues(1), drawValues(1))
	requireEqual(t, bytes.Equal(drawValues(1), drawValues(2)), false)
}
