package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

func TestChoiceTimesKeepTheLatestAnswers(t *testing.T) {
	const sleepCount, minTimeCount, maxByteCount = 1200, 200, 10 << 10
	c := newCluster(t, 1)
	c.runtime = newRuntime(func(tx *reprise.Tx) {
		for range sleepCount + 1 {
			tx.Now()
			tx.Sleep(time.Second)
		}
	})
	c.startTransaction("sleeper", "program", 0, 0)
	c.runUntilIdle()
	for sleepIndex := range sleepCount {
		c.advanceTime(time.Second)
		c.runUntilIdle()
		state := c.states[0]
		number, _ := state.FindTransactionNumber("sleeper")
		transaction := state.FindTransaction(number)
		var stored historypb.ChoiceTimes
		tables.DecodeMessage(transaction.ChoiceTimes, &stored)
		if len(stored.Times) < min(sleepIndex+1, minTimeCount) || len(transaction.ChoiceTimes) > maxByteCount {
			t.Fatalf("%d sleeps leave %d times in %d bytes, expected at least %d in at most %d", sleepIndex+1, len(stored.Times), len(transaction.ChoiceTimes), minTimeCount, maxByteCount)
		}
		for age := range len(stored.Times) {
			actual, index := stored.Times[len(stored.Times)-1-age], sleepIndex-age
			if int(actual.Operation) != 2*index+1 || actual.Offset/1e6 != int64(index+1) {
				t.Fatalf("the time of sleep %d is %v, expected operation %d after %d s", index, actual, 2*index+1, index+1)
			}
		}
	}
}
