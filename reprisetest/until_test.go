package reprisetest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

var cutoffBids = reprise.NewChannel[int]("cutoff-bids")

// The program begins to receive only after the cutoff.
func TestUntilAdmitsOnlyMessagesBeforeItsTime(t *testing.T) {
	cluster := reprisetest.New(t, reprise.NewProgram("collect", func(tx *reprise.Tx, _ int) (bids []int, err error) {
		cutoff := tx.Now().Add(90 * time.Minute)
		tx.Sleep(5 * time.Hour)
		var bid reprise.Message[int]
		for tx.Select(cutoffBids.Key("lot").Into(&bid), reprise.Until(cutoff)) == 0 {
			bids = append(bids, bid.Value)
		}
		return bids, nil
	}))
	auction := cluster.Start("auction", "collect", 0)
	for hour := range 5 {
		reprisetest.Send(cluster, cutoffBids.Key("lot"), hour, reprise.WithMessageID(fmt.Sprint(hour)))
		cluster.SkipTime(time.Hour)
	}
	auction.RequireCommit([]int{0, 1})
}
