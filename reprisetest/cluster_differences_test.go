package reprisetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

var (
	bidsOfVersion1 = reprise.NewChannel[map[string]int]("retyped-bids")
	bidsOfVersion2 = reprise.NewChannel[[]int]("retyped-bids")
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

func TestKnownIssueTestKitValidatesMessagesWithOldTypes(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		return len(bidsOfVersion1.Key("port").Receive(tx).Value), nil
	})
	c.Deploy(reprise.NewProgram("p", func(tx *reprise.Tx, _ order) (int, error) {
		return len(bidsOfVersion2.Key("port").Receive(tx).Value), nil
	}))
	testkit.ExpectFailure(t, reprisetest.TrySend(c, bidsOfVersion2.Key("port"), []int{1}))
}
