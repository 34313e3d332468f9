package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/client"
)

// runClient sends one fixed order. The action "settle" starts that program. "store" also waits for its program, and
// "deliver" sends the message for the transaction id and prints its receipt.
func runClient(addresses, action, id string) error {
	ctx := context.Background()
	c, err := client.New(ctx, strings.Split(addresses, ","))
	if err != nil {
		return err
	}
	defer c.Close()
	value := order{7, [2]byte{1, 2}, time.Date(2027, 1, 8, 9, 0, 0, 0, time.FixedZone("", 9*3600)), 2, 3}
	if action == "deliver" {
		_, err = c.Send(ctx, client.Message{ID: "delivery", Name: "deliveries", Key: []string{id}, Payload: value})
	} else {
		_, err = c.Start(ctx, client.StartRequest{ID: id, Program: action, Input: value})
	}
	if err != nil || action == "settle" {
		return err
	}
	finished, err := c.Wait(ctx, id)
	if err != nil {
		return err
	}
	if finished.ErrorCode != "" {
		return fmt.Errorf("%s aborts with %s: %s", id, finished.ErrorCode, finished.ErrorMessage)
	}
	var result receipt
	err = finished.Result.Decode(&result)
	fmt.Printf("%d; %s; %v", result.Payout, strings.Join(result.Read, "; "), result.Order)
	return err
}
