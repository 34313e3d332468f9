package reprisetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestKnownIssueTestKitCancellationOvertakesFetch(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		orders.Key("port").Receive(tx)
		return doubler.Fetch(tx, 1)
	})
	reprisetest.MockEndpoint(c, doubler, func(value int) (int, error) { return 2 * value, nil }).Latency = 100 * time.Millisecond
	transaction := c.Start("t", "p", order{})
	reprisetest.Send(c, orders.Key("port"), order{})
	var violation error
	if transaction.TryCancel() == nil {
		violation = errors.New("the cancellation succeeded although the message was acknowledged first")
	}
	testkit.ExpectFailure(t, violation)
}
