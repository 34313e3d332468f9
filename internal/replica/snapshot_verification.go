package replica

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/platform"
)

// verifySnapshot proves that the snapshot or checkpoint in directory loads and has its state hash, by loading it as a
// restart would. A peer's confirmation does not: the hashes are incremental, and do not see what was written.
//
// It must run on platform.QueueSnapshot, like every other load. It needs the memory of a second state, without the cache.
func (l *stateLoader) verifySnapshot(directory string) (err error) {
	verifier := &stateLoader{
		group: l.group, groupCount: l.groupCount, addressHashBits: l.addressHashBits, storeConfig: l.storeConfig,
	}
	verifier.storeConfig.CacheBytes = 1
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%w: loading %s has failed: %v", platform.ErrCorrupt, directory, failure)
		}
	}()
	if _, err := verifier.loadState(directory); err != nil {
		return err
	}
	return verifier.shutDownStores()
}
