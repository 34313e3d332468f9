// Freight is the deployable executable of the programs in package settlement.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

func main() { reprise.Serve(settlement.Programs...) }
