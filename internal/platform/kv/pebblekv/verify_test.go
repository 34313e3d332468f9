package pebblekv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The step is below the size of any block, so the damage also hits the filter, which a scan does not read.
func TestRestoreRefusesDamageToAnyBlockOfATable(t *testing.T) {
	const offsetStep = 23
	e, directory := NewEngine(nil), t.TempDir()
	checkpointDirectory, source := filepath.Join(directory, "checkpoint"), openDatabase(t, e, filepath.Join(directory, "source"))
	for index := range 100 {
		testkit.RequireNoError(t, writeKey(source, fmt.Sprint("key", index)))
	}
	testkit.RequireNoError(t, errors.Join(source.Checkpoint(checkpointDirectory), source.Close()))
	paths, _ := filepath.Glob(filepath.Join(checkpointDirectory, "*"+tableSuffix))
	original, err := os.ReadFile(paths[0])
	testkit.RequireNoError(t, err)
	for offset := 0; offset < len(original); offset += offsetStep {
		damaged := slices.Clone(original)
		damaged[offset] ^= 1
		testkit.RequireNoError(t, os.WriteFile(paths[0], damaged, 0o600))
		if _, err := e.Restore(checkpointDirectory, filepath.Join(directory, "restored")); !errors.Is(err, platform.ErrCorrupt) {
			t.Fatalf("a flipped bit at offset %d of %d gives the error %v, expected corruption", offset, len(original), err)
		}
	}
}
