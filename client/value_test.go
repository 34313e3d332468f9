package client_test

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestResultWithoutACommitDoesNotDecode(t *testing.T) {
	_, connection := startCluster(t, servertest.Config{GroupCount: 1})
	_, err := connection.Start(t.Context(), newStart("open"))
	testkit.RequireNoError(t, err)
	transactions, err := connection.Lookup(t.Context(), "open", "not_found")
	testkit.RequireNoError(t, err)
	for _, transaction := range transactions {
		payout := 7
		err := transaction.Result.Decode(&payout)
		if string(transaction.Status) != transaction.ID || !errors.Is(err, client.ErrNoValue) || payout != 7 {
			t.Errorf("%+v decodes as %d with error %v, expected ErrNoValue", transaction, payout, err)
		}
	}
}
