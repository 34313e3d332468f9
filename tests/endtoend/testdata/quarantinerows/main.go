// Command quarantinerows copies an export from standard input to standard output, and quarantines the counter key that
// its two arguments name.
package main

import (
	"log"
	"os"

	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func main() {
	address := keyspace.NewAddress(keyspace.Counter, os.Args[1], os.Args[2])
	err := exportfile.WriteBatches(os.Stdout, func(add func(*exportpb.Batch) error) error {
		if err := exportfile.ReadBatches(os.Stdin, add); err != nil {
			return err
		}
		return add(&exportpb.Batch{QuarantinedKeys: []*exportpb.QuarantinedKey{{Address: address}}})
	})
	if err != nil {
		log.Fatal(err)
	}
}
