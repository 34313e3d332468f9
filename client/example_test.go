package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/client"
)

// cluster stands for a Client that client.New returned.
var cluster *client.Client

func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cluster, err := client.New(ctx, []string{"127.0.0.1:7100"})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	input := map[string]any{"shipper": "shipper-1", "carrier": "carrier-7", "escrow": 160000}
	if _, err := cluster.Start(ctx, client.StartRequest{ID: "c-1", Program: "settle", Input: input}); err != nil {
		log.Fatal(err)
	}
	if _, err := cluster.Send(ctx, client.Message{ID: "p-1", Name: "proofs", Key: []string{"c-1"}, Sender: "carrier-7"}); err != nil {
		log.Fatal(err)
	}
	transaction, err := cluster.Wait(ctx, "c-1")
	if err != nil {
		log.Fatal(err)
	}
	var receipt struct {
		Payout int64 `json:"payout"`
	}
	if err := transaction.Result.Decode(&receipt); err != nil {
		log.Fatal(err)
	}
	fmt.Println(transaction.Status, receipt.Payout)
}

func ExampleError() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	switch _, err := cluster.Cancel(ctx, "c-1"); {
	case err == nil:
		fmt.Println("the transaction has ended")
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("the cancellation may take effect; repeat it to find out")
	default:
		fmt.Println("nothing has changed:", err)
	}
}

func ExampleClient_StartAsync() {
	var pending sync.WaitGroup
	callback := func(_ client.WriteResult, err error) {
		if err != nil {
			log.Print(err)
		}
		pending.Done()
	}
	for index := range 1_000_000 {
		pending.Add(1)
		request := client.StartRequest{ID: fmt.Sprint("c-", index), Program: "settle"}
		if err := cluster.StartAsync(context.Background(), request, callback); err != nil {
			callback(client.WriteResult{}, err)
		}
	}
	pending.Wait()
}

func ExampleClient_WatchOutcomes() {
	var cursors []uint64 // Store these to resume after a restart.
	var mutex sync.Mutex
	err := cluster.WatchOutcomes(context.Background(), client.WatchOptions{Cursors: cursors}, func(batch client.OutcomeBatch) error {
		mutex.Lock()
		defer mutex.Unlock()
		for len(cursors) < max(cluster.GetGroupCount(), batch.Group+1) { // A resize can add groups.
			cursors = append(cursors, 0)
		}
		for _, transaction := range batch.Transactions {
			fmt.Println(transaction.ID, transaction.Status)
		}
		cursors[batch.Group] = batch.Cursor
		return nil
	})
	log.Print(err)
}

func ExampleClient_Read() {
	snapshot, err := cluster.Read(context.Background(),
		client.ReadKey{Counter: "accounts", Key: "shipper-1"},
		client.ReadKey{Counter: "accounts", Key: "carrier-7"},
	)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(snapshot.Values[0].Amount + snapshot.Values[1].Amount)
}
