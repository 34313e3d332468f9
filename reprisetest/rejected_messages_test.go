package reprisetest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/reprisetest"
)

// These stand for the declarations of one channel in two deployments.
var (
	textDocuments     = reprise.NewChannel[string]("documents")
	numberedDocuments = reprise.NewChannel[int]("documents")
)

// startRejectingReceiver starts a receiver behind messageCount invalid messages of byteCount bytes and a valid one.
func startRejectingReceiver(t *testing.T, messageCount, byteCount int) *reprisetest.Transaction {
	c := reprisetest.New(t, reprise.NewProgram("send-text", func(tx *reprise.Tx, _ struct{}) (int, error) {
		textDocuments.Key("a").Send(tx, strings.Repeat("x", byteCount))
		return 0, nil
	}), reprise.NewProgram("send-number", func(tx *reprise.Tx, number int) (int, error) {
		numberedDocuments.Key("a").Send(tx, number)
		return 0, nil
	}), reprise.NewProgram("receive", func(tx *reprise.Tx, _ struct{}) (int, error) {
		return numberedDocuments.Key("a").Receive(tx).Value, nil
	}))
	for index := range messageCount {
		c.Start(fmt.Sprint("text-", index), "send-text", nil).RequireCommit(0)
	}
	c.Start("number", "send-number", 7).RequireCommit(0)
	return c.Start("receiver", "receive", nil)
}

func TestRejectedPayloadsDoNotFillTheRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("the test takes up to a minute with the race detector")
	}
	for _, messageCount := range []int{17, 50} {
		startRejectingReceiver(t, messageCount, 64000).RequireCommit(7)
	}
}

// The receiver has used most of its operations, to keep the test short.
func TestRejectionsDoNotCountAsOperations(t *testing.T) {
	const remainingCount = 10
	c := reprisetest.New(t, reprise.NewProgram("send", func(tx *reprise.Tx, _ struct{}) (int, error) {
		for range remainingCount {
			textDocuments.Key("a").Send(tx, "x")
		}
		return 0, nil
	}), reprise.NewProgram("receive", func(tx *reprise.Tx, _ struct{}) (int, error) {
		for range limits.MaxOperations - remainingCount {
			tx.Go(func() error {
				tx.Now()
				return nil
			})
		}
		return tx.Select(numberedDocuments.Key("a"), reprise.After(time.Hour)), nil
	}))
	c.SetReplayCount(1)
	c.Start("sender", "send", nil).RequireCommit(0)
	c.Start("receiver", "receive", nil).RequireOpen()
}

// startFullReceiver fills a record up to about 24,000 bytes below its limit, and then runs receive behind messageCount
// text messages of byteCount bytes.
func startFullReceiver(t *testing.T, messageCount, byteCount int, receive func(*reprise.Tx) (int, error)) (*reprisetest.Cluster, *reprisetest.Transaction) {
	const fillerBytes = 64000
	const fillerCount = limits.MaxRecordBytes / fillerBytes
	c := reprisetest.New(t, reprise.NewProgram("send-text", func(tx *reprise.Tx, byteCount int) (int, error) {
		textDocuments.Key("a").Send(tx, strings.Repeat("x", byteCount))
		return 0, nil
	}), reprise.NewProgram("send-number", func(tx *reprise.Tx, number int) (int, error) {
		numberedDocuments.Key("a").Send(tx, number)
		return 0, nil
	}), reprise.NewProgram("receive", func(tx *reprise.Tx, _ struct{}) (int, error) {
		for range fillerCount {
			textDocuments.Key("a").Receive(tx)
		}
		return receive(tx)
	}))
	c.SetReplayCount(1)
	for index := range fillerCount {
		c.Start(fmt.Sprint("filler-", index), "send-text", fillerBytes).RequireCommit(0)
	}
	for index := range messageCount {
		c.Start(fmt.Sprint("text-", index), "send-text", byteCount).RequireCommit(0)
	}
	return c, c.Start("receiver", "receive", nil)
}

func receiveNumber(tx *reprise.Tx) (int, error) {
	return numberedDocuments.Key("a").Receive(tx).Value, nil
}

func TestInvalidMessageDoesNotOverflowANearlyFullRecord(t *testing.T) {
	for _, receive := range []func(*reprise.Tx) (int, error){receiveNumber, func(tx *reprise.Tx) (int, error) {
		tx.Go(func() error { // Its choices are recorded next to the invalid messages.
			for range 5 {
				tx.Select(numberedDocuments.Key("a"), reprise.After(0))
			}
			return nil
		})
		return receiveNumber(tx)
	}} {
		c, x := startFullReceiver(t, 3, 64000, receive)
		c.SkipTime(time.Second)
		x.RequireOpen()
		c.Start("number", "send-number", 7).RequireCommit(0)
		x.RequireCommit(7)
	}
}

func TestValidMessageOverflowsANearlyFullRecord(t *testing.T) {
	_, x := startFullReceiver(t, 1, 64000, func(tx *reprise.Tx) (int, error) {
		return len(textDocuments.Key("a").Receive(tx).Value), nil
	})
	x.RequireAbort("limit_exceeded")
}

func TestRejectionsDoNotFillANearlyFullRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("the test takes up to a minute with the race detector")
	}
	c, x := startFullReceiver(t, 500, 1, receiveNumber)
	x.RequireOpen()
	c.Start("number", "send-number", 7).RequireCommit(0)
	x.RequireCommit(7)
}

// The keys have different owners, whose grants cross the rejections.
func TestRejectionsOnSeveralKeysKeepTheWait(t *testing.T) {
	keys := []string{"a", "b", "c", "d"}
	textNews, numberedNews := reprise.NewTopic[string]("retyped-news"), reprise.NewTopic[int]("retyped-news")
	send := reprise.NewProgram("send", func(tx *reprise.Tx, number int) (any, error) {
		for _, key := range keys {
			textDocuments.Key(key).Send(tx, "x")
			textNews.Key(key).Publish(tx, "x")
			if number != 0 {
				numberedDocuments.Key(key).Send(tx, number)
				numberedNews.Key(key).Publish(tx, 10*number)
			}
		}
		return nil, nil
	})
	c := reprisetest.New(t, send, reprise.NewProgram("sum", func(tx *reprise.Tx, _ any) (sum int, err error) {
		var message reprise.Message[int]
		cases := []reprise.Case{reprise.After(time.Hour)}
		for _, key := range keys {
			cases = append(cases, numberedDocuments.Key(key).Into(&message), numberedNews.Key(key).Into(&message))
		}
		for tx.Select(cases...) != 0 {
			sum += message.Value
		}
		// The cancellation of this branch must release its last attempt.
		tx.Go(func() error { return fmt.Errorf("case %d is ready", tx.Select(cases...)) })
		tx.Go(func() error {
			tx.Sleep(time.Minute)
			return errors.New("cancel the other branch")
		})
		_ = tx.Wait()
		tx.Sleep(time.Hour)
		return sum, nil
	}), reprise.NewProgram("receive", func(tx *reprise.Tx, _ any) (int, error) { return receiveNumber(tx) }))
	x, startTime := c.Start("x", "sum", nil), c.Now()
	for index, number := range []int{0, 1, 0, 2} {
		c.Start(fmt.Sprint("send-", index), "send", number).RequireCommit(nil)
	}
	for index := range 2 {
		c.SkipTime(30 * time.Minute)
		c.Start(fmt.Sprint("late-", index), "send", 0).RequireCommit(nil)
	}
	c.SkipTime(2 * time.Minute)
	c.Start("last", "send", 5).RequireCommit(nil)
	c.Start("other", "receive", nil).RequireCommit(5)
	if elapsed := x.RequireCommit(132).Time.Sub(startTime).Round(time.Minute); elapsed != 121*time.Minute {
		t.Errorf("the transaction ends after %v, expected 2h1m", elapsed)
	}
}

// Each of 80 branches finds a large invalid message, and a valid one behind it or, in the last branches, instead of it.
func TestInvalidMessagesOfManyBranchesDoNotOverflowTheRecord(t *testing.T) {
	const branchCount, invalidCount = 80, 70
	textNews, numberedNews := reprise.NewTopic[string]("retyped-news"), reprise.NewTopic[int]("retyped-news")
	for _, hasOtherAnswers := range []bool{false, true} {
		c := reprisetest.New(t, reprise.NewProgram("send", func(tx *reprise.Tx, index int) (any, error) {
			key, text := fmt.Sprint(index), strings.Repeat("x", 64000)
			if index < invalidCount && index%2 == 0 {
				textDocuments.Key(key).Send(tx, text)
			} else if index < invalidCount {
				textNews.Key(key).Publish(tx, text)
			}
			if index%2 == 0 {
				numberedDocuments.Key(key).Send(tx, index)
			} else {
				numberedNews.Key(key).Publish(tx, index)
			}
			return nil, nil
		}), reprise.NewProgram("sum", func(tx *reprise.Tx, _ any) (sum int, _ error) {
			for index := range branchCount {
				tx.Go(func() error {
					var message reprise.Message[int]
					key := fmt.Sprint(index)
					tx.Select(numberedDocuments.Key(key).Into(&message), numberedNews.Key(key).Into(&message), reprise.After(time.Hour))
					sum += message.Value
					return nil
				})
			}
			for count := 0; hasOtherAnswers && count < 10; count++ {
				tx.Go(func() error { tx.Now(); return nil })
				tx.Now()
			}
			err := tx.Wait()
			return sum, err
		}))
		c.SetReplayCount(1)
		for index := range branchCount {
			c.Start(fmt.Sprint("send-", index), "send", index).RequireCommit(nil)
		}
		c.Start("x", "sum", nil).RequireCommit(branchCount * (branchCount - 1) / 2)
	}
}
