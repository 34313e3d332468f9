// Command orders is a deployment whose map values change their size.
package main

import (
	"strings"

	"github.com/gendry-freight/reprise"
)

var orders = reprise.NewMap[string, string]("orders")

// access writes a value of Length bytes unless that is zero. Padding only lengthens the log.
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
	}
	return len(value), err
}

func main() { reprise.Serve(reprise.NewProgram("access", accessOrder)) }
