package reprisetest_test

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

var (
	bidsOfVersion1 = reprise.NewChannel[map[string]int]("retyped-bids")
	bidsOfVersion2 = reprise.NewChannel[[]int]("retyped-bids")
)

func TestKnownIssueTestKitValidatesMessagesWithOldTypes(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		return len(bidsOfVersion1.Key("port").Receive(tx).Value), nil
	})
	c.Deploy(reprise.NewProgram("p", func(tx *reprise.Tx, _ order) (int, error) {
		return len(bidsOfVersion2.Key("port").Receive(tx).Value), nil
	}))
	testkit.ExpectFailure(t, reprisetest.TrySend(c, bidsOfVersion2.Key("port"), []int{1}))
}
