package reprisetest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/reprisetest"
)

// Each leg has a stage that receives a proof, and then stages that do not wait.
func TestCancellationPermitsALimitedChainOfStagesPerEarlierMessage(t *testing.T) {
	for chainLength, expectedCount := range map[int]int{limits.MaxIdleStages: 3 * limits.MaxIdleStages, 1000: 1 + limits.MaxIdleStages} {
		c := reprisetest.New(t, reprise.NewProgram("chain", func(tx *reprise.Tx, _ struct{}) (int, error) {
			if (tx.GetStage()-1)%chainLength == 0 {
				stageProofs.Key(tx.ID()).Receive(tx)
			}
			return 0, tx.Continue("chain", nil)
		}))
		x := c.Start("x", "chain", nil)
		c.RunConcurrently(func() {
			for range 3 {
				reprisetest.Send(c, stageProofs.Key("x"), "")
			}
			x.Cancel()
		})
		x.RequireAbort(abortcode.Cancelled)
		if count := len(x.ListCommittedStages()); count != expectedCount {
			t.Errorf("with chains of %d stages, %d have committed, expected %d", chainLength, count, expectedCount)
		}
	}
}

// The last consumer holds the message while the first one commits further stages, and then returns it.
func TestReturnedMessageDoesNotReachALaterStageOfItsConsumer(t *testing.T) {
	for _, key := range []string{"consumer", "a", "b", "c"} {
		c := reprisetest.New(t, reprise.NewProgram("collect", func(tx *reprise.Tx, _ struct{}) (int, error) {
			tx.Select(stageProofs.Key(key), reprise.After(time.Minute))
			return 0, tx.Continue("collect", nil)
		}), reprise.NewProgram("hold", func(tx *reprise.Tx, duration time.Duration) (int, error) {
			stageProofs.Key(key).Receive(tx)
			tx.Sleep(duration)
			return 0, nil
		}))
		reprisetest.Send(c, stageProofs.Key(key), "", reprise.WithConsumers(2), reprise.WithTTL(time.Hour))
		c.Start("consumer", "collect", nil)
		holder := c.Start("holder", "hold", time.Hour)
		c.SkipTime(5 * time.Minute)
		holder.Terminate()
		c.Start("second-consumer", "hold", 0, reprisetest.WithDeadline(time.Minute)).RequireCommit(0)
	}
}

func TestOnlyPositionsWithRetainedPublicationsCountTowardsTheirLimit(t *testing.T) {
	const keyCount, stageCount = 100, 30
	padding := strings.Repeat("k", limits.MaxIDBytes)
	program := reprise.NewProgram("watch", func(tx *reprise.Tx, ttl time.Duration) (int, error) {
		for index := range keyCount {
			getKey := func(stage int) reprise.TopicKey[string] {
				return stageNews.Key(fmt.Sprint(stage, "/", index), padding, padding, padding, padding, padding, padding, padding)
			}
			if tx.GetStage() > 1 {
				tx.Go(func() error { getKey(tx.GetStage() - 1).Receive(tx); return nil })
			}
			getKey(tx.GetStage()).Publish(tx, "", reprise.WithTTL(ttl))
		}
		tx.Sleep(time.Minute)
		if err := tx.Wait(); err != nil || tx.GetStage() == stageCount {
			return 0, err
		}
		return 0, tx.Continue("watch", ttl)
	})
	for ttl, expectedCode := range map[time.Duration]string{time.Minute: "", time.Hour: abortcode.LimitExceeded} {
		c := reprisetest.New(t, program)
		c.SetReplayCount(1)
		if outcome := c.Start("x", "watch", ttl).Wait(); outcome.ErrorCode != expectedCode {
			t.Errorf("with a TTL of %v, the transaction %v, expected the code %q", ttl, outcome, expectedCode)
		}
	}
}
