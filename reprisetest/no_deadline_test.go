package reprisetest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/reprisetest"
)

const oneDay = 24 * time.Hour

var (
	voyageSignals = reprise.NewChannel[string]("voyage-signals")

	// voyageProgram waits as its input says, and then reports whether the key "surplus" has a message.
	voyageProgram = reprise.NewProgram("voyage", func(tx *reprise.Tx, wait string) (bool, error) {
		switch {
		case wait == "message":
			voyageSignals.Key(tx.ID()).Receive(tx)
		case wait == "sleep":
			tx.Sleep(30 * oneDay)
		case wait == "stages" && tx.GetStage() <= 30:
			tx.Sleep(oneDay)
			return false, tx.Continue("voyage", wait)
		}
		return tx.Select(voyageSignals.Key("surplus"), reprise.After(0)) == 0, nil
	})
)

func TestOnlyAChosenDeadlineAborts(t *testing.T) {
	c := reprisetest.New(t, voyageProgram)
	unlimited := c.Start("unlimited", "voyage", "message")
	c.Deploy(voyageProgram.WithDeadline(10 * oneDay))
	startTime := c.Now()
	declared, named := c.Start("declared", "voyage", "message"), c.Start("named", "voyage", "message", reprisetest.WithDeadline(20*oneDay))
	for index, x := range []*reprisetest.Transaction{declared, named} {
		if actual, expected := x.RequireAbort(abortcode.Deadline).Time.Sub(startTime), time.Duration(index+1)*10*oneDay; actual != expected {
			t.Errorf("transaction %d aborts after %v, expected %v", index, actual, expected)
		}
	}
	c.SkipTime(1000 * oneDay)
	reprisetest.Send(c, voyageSignals.Key("unlimited"), "")
	unlimited.RequireCommit(false)
}

func TestTransactionWithoutDeadlineRetainsSurplusMessagesLikeADefaultDeadline(t *testing.T) {
	for _, test := range []struct {
		wait            string
		deadline, delay time.Duration
		isRetained      bool
	}{
		{"message", 0, 7*oneDay - time.Hour, true},
		{"message", 0, 8*oneDay + time.Hour, false},
		{"message", 40 * oneDay, 30 * oneDay, true},
		{"sleep", 0, 0, true},
		{"stages", 0, 0, true},
		{"stages", 40 * oneDay, 0, true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := reprisetest.New(t, voyageProgram)
			reprisetest.Send(c, voyageSignals.Key("surplus"), "")
			c.SkipTime(3 * oneDay)
			x := c.Start("x", "voyage", test.wait, reprisetest.WithDeadline(test.deadline))
			c.SkipTime(test.delay)
			reprisetest.Send(c, voyageSignals.Key("x"), "")
			x.RequireCommit(test.isRetained)
		})
	}
}
