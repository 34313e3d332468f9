// Command manykeys is a deployment that updates several map entries in one transaction.
package main

import "github.com/gendry-freight/reprise"

var orders = reprise.NewMap[string, string]("orders")

// extendOrders returns the number of keys that have existed.
func extendOrders(tx *reprise.Tx, keys []string) (int, error) {
	values, err := orders.GetManyForUpdate(tx, keys...)
	for index := 0; index < len(keys) && err == nil; index++ {
		err = orders.Set(tx, keys[index], values[keys[index]]+"x")
	}
	return len(values), err
}

func main() { reprise.Serve(reprise.NewProgram("extend", extendOrders)) }
