package history

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzManifest runs a store on an arbitrary manifest with a valid checksum.
func FuzzManifest(f *testing.F) {
	startSample := func(t testing.TB) *replica {
		g := newGroup(t, 1)
		g.addBlocks(4)
		return g.startSyncedReplica(0)
	}
	sample := startSample(f)
	manifestPath := sample.store.storage.manifestPath
	payload, _, err := disk.ReadChecksummedFile(sample.machine.GetFileSystem(), manifestPath, formatVersion)
	testkit.RequireNoError(f, err)
	f.Add(payload)
	f.Add([]byte(`{"runs":[{"number":1}]}`))
	f.Add([]byte(`{"ranges":[{"first":3,"last":2}],"retention_sequence":9,"scrub_sequence":9}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		r := startSample(t)
		r.machine.Crash()
		r.checkError(disk.WriteChecksummedFile(r.machine.GetFileSystem(), manifestPath, formatVersion, payload))
		err := r.machine.Restart()
		if errors.Is(err, platform.ErrCorrupt) {
			return
		}
		r.checkError(err)
		_, lookupError := r.findOutcomes([]string{"c-1-0", "c-4-0"}, true)
		_, readError := r.readBlocks(0, math.MaxInt, true)
		r.world.RunFor(3 * time.Second)
		for _, err := range []error{lookupError, readError, r.syncStore()} {
			if !errors.Is(err, platform.ErrCorrupt) && !errors.Is(err, ErrIncomplete) {
				r.checkError(err)
			}
		}
	})
}
