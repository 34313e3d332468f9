package reprisetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

// All versions share the test's executable, so only its use attributes a declaration to a version.
func TestKnownIssueTestKitAcceptsOldTypeOnUnusedChannel(t *testing.T) {
	c := reprisetest.New(t, newReceivingProgram("p", bidsOfVersion1.Key("port").Receiver))
	c.Deploy(newReceivingProgram("p", bidsOfVersion2.Key("port").Receiver))
	var violation error
	if reprisetest.TrySend(c, bidsOfVersion1.Key("port"), map[string]int{"a": 1}) == nil {
		violation = errors.New("a map is accepted although the latest version declares a slice")
	}
	testkit.ExpectFailure(t, violation)
}

// A mock cannot be declared idempotent. A cluster sends the second request to such an endpoint, and commits.
func TestKnownIssueTestKitSuspendsIdempotentRequests(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		orders.Key("port").Receive(tx)
		tx.Go(func() error {
			_, err := fetchOnce(tx)
			return err
		})
		tx.Select(reprise.After(300 * time.Millisecond))
		_, _ = doubler.WithTimeout(200*time.Millisecond).Fetch(tx, 2)
		return 0, nil
	})
	mockDoubler(c, time.Second)
	x := c.Start("t", "p", order{})
	reprisetest.Send(c, orders.Key("port"), order{})
	var violation error
	if x.TryCancel() == nil {
		violation = errors.New("the cancellation succeeded, expected the refusal of a cluster with an idempotent endpoint")
	}
	testkit.ExpectFailure(t, violation)
}
