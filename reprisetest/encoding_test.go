package reprisetest_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

type largeQuote struct{ Amount big.Int }

var largeQuotes = reprise.NewEndpoint[int, largeQuote]("large-quotes")

func TestMockCallsMarshalJSONWithPointerReceiver(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		quote, err := largeQuotes.Fetch(tx, 1)
		return int(quote.Amount.Int64()), err
	})
	reprisetest.MockEndpoint(c, largeQuotes, func(int) (largeQuote, error) { return largeQuote{*big.NewInt(5)}, nil })
	c.Start("t", "p", nil).RequireCommit(5)
}

func TestLocalZoneIsUTC(t *testing.T) {
	if time.Local != time.UTC {
		t.Errorf("time.Local is %v, expected UTC as in a worker", time.Local)
	}
}
