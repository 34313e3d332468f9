package replica

import (
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/internal/platform"
)

// maxVerifiedIndexRows is the number of rows on disk up to which a verification also builds the derived indexes.
const maxVerifiedIndexRows = 1 << 16

// verifySnapshot proves that the snapshot in directory loads and has its state hash, by loading it as a restart would. A
// peer's confirmation does not: the hashes are incremental, and do not see what was written. Of a segment, it reads the hashes
// of the rows. snapshot.ComputeChecksum verifies the rest.
//
// It must run on platform.QueueSnapshot, like every other load.
func (l *stateLoader) verifySnapshot(directory string) (err error) {
	verifier := &stateLoader{
		group: l.group, groupCount: l.groupCount, addressHashBits: l.addressHashBits, storeConfig: l.storeConfig,
		rows: l.rows, isVerifier: true,
	}
	// The verifier only hashes the data. Caching each counter with a reservation would nearly double its time.
	verifier.storeConfig.CacheBytes, verifier.storeConfig.IsResident = 1, nil
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%w: loading %s has failed: %v", platform.ErrCorrupt, directory, failure)
		}
	}()
	machine, err := verifier.loadState(directory)
	if err != nil {
		return err
	}
	return errors.Join(machine.data.Shutdown(), l.rows.closeStore(machine.cells))
}
