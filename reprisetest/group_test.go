package reprisetest

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
)

func TestDefaultClusterExchangesChunksBetweenAllGroups(t *testing.T) {
	accounts := reprise.NewCounter("accounts")
	c := New(t, reprise.NewProgram("pay", func(tx *reprise.Tx, payer string) (any, error) {
		reservation, err := accounts.Reserve(tx, payer, 3)
		if err != nil {
			return nil, err
		}
		return nil, reservation.Transfer("payee", 2)
	}))
	for index := range 30 {
		payer := fmt.Sprint("payer-", index)
		c.SetCounter(accounts, payer, 3)
		c.Start(fmt.Sprint(index), "pay", payer).RequireCommit(nil)
		c.RequireCounter(accounts, payer, 1)
	}
	c.RequireCounter(accounts, "payee", 60)
	for source := range 3 {
		state := c.groups[source].state
		for destination := range 3 {
			stream := state.GetStream(destination)
			if source != destination && (stream.LastSent == 0 || stream.LastAcknowledged != stream.LastSent) {
				t.Errorf("the stream from %d to %d is %v, expected acknowledged chunks", source, destination, stream)
			}
		}
	}
}
