package snapshot

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzManifest opens and verifies a snapshot whose manifest is arbitrary but has a valid checksum.
func FuzzManifest(f *testing.F) {
	device := simulation.NewDisk(1)
	sample, err := writeSnapshot(newStore(device.Mount()), nil, map[string][]byte{"data/000001.sst": []byte("table")})
	testkit.RequireNoError(f, err)
	image := device.SaveImage()
	for _, filePath := range []string{"data/000001.sst", "../manifest", "missing", "data", "data/000001.sst/child"} {
		sample.Files[0].Path = filePath
		f.Add(wire.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		device.RestoreImage(image)
		store := newStore(device.Mount())
		testkit.RequireNoError(t, disk.WriteChecksummedFile(store.FileSystem, store.getPath(sample.Name, manifestFileName), manifestVersion, payload))
		manifest, _, err := store.Open()
		if err == nil {
			err = store.Verify(manifest)
		}
		if !errors.Is(err, platform.ErrCorrupt) {
			testkit.RequireNoError(t, err)
		}
	})
}
