package engine

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
)

const largeRowCount, largeRowBytes = 200, 300_000

// startLargeRows suspends transactions of group 0, each on the address for its index. They take no further step.
func (c *cluster) startLargeRows(getAddress func(index int) []byte) {
	c.executeStep = func(*home.Transaction) []byte { return nil }
	c.drawAllowances = func() (control, backlog uint32) { return largeRowCount, largeRowCount }
	for index := range largeRowCount {
		c.next[0].Starts = append(c.next[0].Starts, newSuspendingStart(c.findKey(index, 0), getAddress(index), make([]byte, largeRowBytes)))
	}
	c.runUntilIdle()
}

func TestDecodedRowsAreBoundedInBytes(t *testing.T) {
	const maxDecodedBytes = 34 << 20
	c := newCluster(t, 1)
	getAddress := func(index int) []byte { return keyspace.NewAddress(keyspace.Channel, "name", fmt.Sprint(index)) }
	c.startLargeRows(getAddress)
	state := c.states[0]
	for name, useRow := range map[string]func(index int){
		"look-ups": func(index int) {
			number, _ := state.FindTransactionNumber(c.findKey(index, 0))
			state.FindTransaction(number)
		},
		"predictions": func(index int) {
			message := &enginepb.Message{Content: &enginepb.MessageContent{Address: getAddress(index)}}
			state.PredictReceivers(message, &Prediction{Visit: func(*home.Transaction, []byte) {}})
		},
		"entries": func(index int) {
			c.next[0].Cancellations = []string{c.findKey(index, 0)}
			c.runRound()
		},
	} {
		for index := range largeRowCount {
			useRow(index)
			if byteCount := getTransactions(state).Cached.GetCount() * largeRowBytes; byteCount > maxDecodedBytes {
				t.Fatalf("%s have left %d bytes of rows decoded, expected at most %d", name, byteCount, maxDecodedBytes)
			}
		}
	}
}
