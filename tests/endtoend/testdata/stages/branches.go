package main

import (
	"fmt"

	"github.com/gendry-freight/reprise"
)

var branchPrograms = []reprise.Program{reprise.NewProgram("two-legs", awaitTwoLegs), reprise.NewProgram("fan-out", startOrders)}

// awaitTwoLegs waits for a proof in each of two branches. The second release reports IsPatched after each.
func awaitTwoLegs(tx *reprise.Tx, _ struct{}) (isPatched [2]bool, _ error) {
	for leg := range isPatched {
		tx.Go(func() error {
			proofs.Key(fmt.Sprint(tx.ID(), "/", leg)).Receive(tx)
			isPatched[leg] = isSecondRelease && tx.IsPatched(fmt.Sprint("leg-", leg))
			return nil
		})
	}
	err := tx.Wait()
	return isPatched, err
}

// startOrders starts children that stay open.
func startOrders(tx *reprise.Tx, count int) (int, error) {
	for index := range count {
		tx.Start(reprise.StartRequest{ID: fmt.Sprint(tx.ID(), "/", index), Program: "order"})
	}
	return count, nil
}
