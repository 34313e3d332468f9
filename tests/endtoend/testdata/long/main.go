// Command long serves programs that suspend often, contend for one key, or exceed a limit.
package main

import (
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise"
)

var (
	counts = reprise.NewCounter("counts")
	texts  = reprise.NewMap[int, string]("texts")
	totals = reprise.NewMap[string, int]("totals")
	items  = reprise.NewChannel[int]("items")
)

const largeTextBytes = 60_000

// newLoop returns a program that runs iterate as often as its input says.
func newLoop(name string, iterate func(tx *reprise.Tx, index int) error) reprise.Program {
	return reprise.NewProgram(name, func(tx *reprise.Tx, iterationCount int) (int, error) {
		for index := range iterationCount {
			if err := iterate(tx, index); err != nil {
				return 0, err
			}
		}
		return iterationCount, nil
	})
}

func main() {
	reprise.Serve(
		newLoop("read", func(tx *reprise.Tx, _ int) error { counts.Get(tx, tx.ID()); return nil }),
		newLoop("receive", func(tx *reprise.Tx, _ int) error { items.Key(tx.ID()).Receive(tx); return nil }),
		reprise.NewProgram("compete", func(tx *reprise.Tx, key string) (int, error) { return items.Key(key).Receive(tx).Value, nil }),
		newLoop("send", func(tx *reprise.Tx, index int) error {
			items.Key(strings.TrimPrefix(tx.ID(), "send-")).Send(tx, index)
			return nil
		}),
		newLoop("lock", func(tx *reprise.Tx, index int) error { return totals.Set(tx, tx.ID()+strconv.Itoa(index), index) }),
		newLoop("increment", func(tx *reprise.Tx, _ int) error {
			total, _, err := totals.GetForUpdate(tx, "shared")
			if err != nil {
				return err
			}
			return totals.Set(tx, "shared", total+1)
		}),
		newLoop("add", func(tx *reprise.Tx, index int) error { return counts.Add(tx, strconv.Itoa(index), 1) }),
		newLoop("write-large", func(tx *reprise.Tx, index int) error {
			return texts.Set(tx, index, strings.Repeat("x", largeTextBytes))
		}),
		newLoop("read-large", func(tx *reprise.Tx, _ int) error { _, _, err := texts.GetUnlocked(tx, 0); return err }),
		newLoop("branch", func(tx *reprise.Tx, _ int) error {
			for range 100 {
				tx.Go(func() error { tx.Now(); return nil })
			}
			return tx.Wait()
		}),
		reprise.NewProgram("return-text", func(_ *reprise.Tx, byteCount int) (string, error) { return strings.Repeat("x", byteCount), nil }),
	)
}
