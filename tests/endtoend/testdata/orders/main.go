// Command orders is a deployment whose map values change their size.
package main

import (
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
)

var orders = reprise.NewMap[string, string]("orders")

// access writes a value of Length bytes unless that is zero. A negative Length deletes. Padding only lengthens the log.
type access struct {
	Key     string
	Length  int
	Padding []byte
}

// accessOrder returns the length of the value that it has read.
func accessOrder(tx *reprise.Tx, input access) (int, error) {
	value, _, err := orders.GetForUpdate(tx, input.Key)
	if err == nil && input.Length > 0 {
		err = orders.Set(tx, input.Key, strings.Repeat("x", input.Length))
	} else if err == nil && input.Length < 0 {
		err = orders.Delete(tx, input.Key)
	}
	return len(value), err
}

// holdOrder reads an order, and waits for its cancellation. It takes the exclusive lock if input.Length is positive.
func holdOrder(tx *reprise.Tx, input access) (int, error) {
	getOrder := orders.Get
	if input.Length > 0 {
		getOrder = orders.GetForUpdate
	}
	if _, _, err := getOrder(tx, input.Key); err != nil {
		return 0, err
	}
	tx.Sleep(time.Hour)
	return 0, nil
}

func main() {
	reprise.Serve(reprise.NewProgram("access", accessOrder), reprise.NewProgram("hold", holdOrder))
}
