package reprise_test

import (
	"fmt"

	"github.com/gendry-freight/reprise"
)

func ExampleSortByKey() {
	shares := map[string]int64{"port": 5, "broker": 10, "insurer": 3, "carrier": 80}
	for payee, amount := range reprise.SortByKey(shares) {
		fmt.Println(payee, amount)
		delete(shares, "insurer")
		shares["port"] = 8
	}
	// Output:
	// broker 10
	// carrier 80
	// port 8
}
