package reprisetest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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
	for _, messageCount := range []int{17, 50} {
		startRejectingReceiver(t, messageCount, 64000).RequireCommit(7)
	}
}

// A rejection still takes an operation and a marker. The receiver has used most of its operations, to keep the test short.
func TestKnownIssueRejectionsExhaustTheOperations(t *testing.T) {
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
	x := c.Start("receiver", "receive", nil)
	var violation error
	if !x.IsOpen() {
		violation = errors.New(x.RequireAbort("limit_exceeded").String())
	}
	testkit.ExpectFailure(t, violation)
}

// A payload enters the record before the program can reject it.
func TestKnownIssueInvalidMessageOverflowsNearlyFullRecord(t *testing.T) {
	const byteCount = 64000
	const validCount = limits.MaxRecordBytes / byteCount
	c := reprisetest.New(t, reprise.NewProgram("send", func(tx *reprise.Tx, _ struct{}) (int, error) {
		textDocuments.Key("a").Send(tx, strings.Repeat("x", byteCount))
		return 0, nil
	}), reprise.NewProgram("receive", func(tx *reprise.Tx, _ struct{}) (int, error) {
		for range validCount {
			textDocuments.Key("a").Receive(tx)
		}
		return tx.Select(numberedDocuments.Key("a"), reprise.After(time.Hour)), nil
	}))
	x := c.Start("receiver", "receive", nil)
	for index := range validCount + 1 {
		x.RequireOpen()
		c.Start(fmt.Sprint("sender-", index), "send", nil).RequireCommit(0)
	}
	var violation error
	if !x.IsOpen() {
		violation = errors.New("a message that the receiver would reject has aborted it")
	}
	testkit.ExpectFailure(t, violation)
}
