// Command relay serves the programs of package relay.
package main

import (
	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/payload/payloadtest/relay"
)

func main() { reprise.Serve(relay.Programs...) }
