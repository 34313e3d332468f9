// Recipes is the deployable executable of the programs in package contracts.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/recipes/contracts"
)

func main() { reprise.Serve(contracts.Programs...) }
