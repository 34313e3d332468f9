package replica

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/version2"
)

// importVersion2 fills the new state destination, whose data store is that of source.
func importVersion2(destination *engine.State, source *version2.State) error {
	dump, _ := source.EncodeDump()
	if err := destination.Load(bytes.NewReader(dump)); err != nil {
		return err
	}
	destination.RaiseVersionForRestore()
	return nil
}
