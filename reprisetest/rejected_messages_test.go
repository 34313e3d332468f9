package reprisetest_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

// These stand for the declarations of one channel in two deployments.
var (
	textDocuments     = reprise.NewChannel[string]("documents")
	numberedDocuments = reprise.NewChannel[int]("documents")
)

func TestKnownIssueRejectedMessagesFillTheRecord(t *testing.T) {
	c := reprisetest.New(t, reprise.NewProgram("send", func(tx *reprise.Tx, _ struct{}) (int, error) {
		textDocuments.Key("a").Send(tx, strings.Repeat("x", 64000))
		return 0, nil
	}), reprise.NewProgram("receive", func(tx *reprise.Tx, _ struct{}) (int, error) {
		return tx.Select(numberedDocuments.Key("a"), reprise.After(time.Hour)), nil
	}))
	for index := range 17 {
		c.Start(strings.Repeat("s", 1+index), "send", nil).RequireCommit(0)
	}
	x := c.Start("receiver", "receive", nil)
	var violation error
	if !x.IsOpen() {
		violation = errors.New(x.RequireAbort("limit_exceeded").String())
	}
	testkit.ExpectFailure(t, violation)
}
