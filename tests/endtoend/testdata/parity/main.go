// Command parity serves the program of package programs.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/endtoend/testdata/parity/programs"
)

func main() { reprise.Serve(programs.Poll) }
