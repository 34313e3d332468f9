// Shipment is the deployable executable of the programs in package multileg.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/shipment/multileg"
)

func main() { reprise.Serve(multileg.Programs...) }
