// Auction is the deployable executable of the programs in package capacity.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/auction/capacity"
)

func main() { reprise.Serve(capacity.Programs...) }
