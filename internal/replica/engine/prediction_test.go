package engine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestPredictionsEqualTheAppliedRecords(t *testing.T) {
	c := newCluster(t, 5)
	c.depositFunds("shipper", 100)
	home := keyspace.GetHome("c-1", 5)
	state := c.states[home]
	c.sendProof("c-1", "carrier")
	c.startContract("c-1", "shipper", "", 0)
	c.runRound()
	c.runRound()
	number, _ := state.home.FindTransactionNumber("c-1")

	var predicted []byte
	for _, chunk := range c.next[home].Chunks {
		state.PredictAnswers(chunk.Content,
			&Prediction{Visit: func(_ *Transaction, record []byte) { predicted = slices.Clone(record) }})
	}
	c.runRound()
	transaction := state.home.FindTransaction(number)
	if predicted == nil || !bytes.Equal(predicted, transaction.Record) {
		t.Fatalf("the record after the reservation is %x, but %x was predicted", transaction.Record, predicted)
	}

	state.channel.PredictSelects([][]byte{transaction.Record}, [][]byte{c.next[home].Steps[0].Progress},
		func(_ int, record []byte) { predicted = slices.Clone(record) })
	task := transaction.NewTask(predicted)
	task.KnownOperationCount++
	c.runRound()
	transaction = state.home.FindTransaction(number)
	if !transaction.IsRunnable() || HashTask(task) != transaction.HashRecord(transaction.Record) {
		t.Fatalf("the record after the select is %x, but %x was predicted", transaction.Record, task.Record)
	}
}
