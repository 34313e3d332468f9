package restore

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestOnlyAReplicaWithoutDataIsRemoved(t *testing.T) {
	for _, dataPath := range []string{"", "consensus/log/00000001.segment", "consensus/snapshots/1/state", "history/manifest", "data/1.sst"} {
		directory := t.TempDir()
		files := fstest.MapFS{"consensus/identity": {}, "consensus/used_slots": {}, "consensus/log/manifest": {}, "history/pages": {Mode: os.ModeDir}}
		if dataPath != "" {
			files[dataPath] = &fstest.MapFile{}
		}
		testkit.RequireNoError(t, os.CopyFS(directory, files))
		testkit.RequireNoError(t, removeEmptyReplica(directory))
		for path := range files {
			if _, err := os.Stat(filepath.Join(directory, path)); (err == nil) != (dataPath != "") {
				t.Errorf("with the data %q, the path %s gives the error %v", dataPath, path, err)
			}
		}
	}
}

// SIGKILL leaves the working copy of the data store.
func TestEmptyReplicaOfAKilledNodeIsRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		files     fstest.MapFS
		isRemoved bool
	}{
		"empty store":  {fstest.MapFS{"consensus/identity": {}}, true},
		"no identity":  {fstest.MapFS{}, false},
		"table":        {fstest.MapFS{"consensus/identity": {}, "data/1/000005.sst": {}}, false},
		"foreign file": {fstest.MapFS{"consensus/identity": {}, "data/reports/1": {}}, false},
		"log segment":  {fstest.MapFS{"consensus/identity": {}, "consensus/log/00000001.segment": {}}, false},
	} {
		directory := t.TempDir()
		storeDirectory := filepath.Join(directory, "data", "1")
		store, err := pebblekv.NewEngine(nil).Open(storeDirectory)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, store.Close())
		testkit.RequireNoError(t, os.CopyFS(directory, test.files))
		testkit.RequireNoError(t, removeEmptyReplica(directory))
		if _, err := os.Stat(storeDirectory); (err != nil) != test.isRemoved {
			t.Errorf("%s: the store's directory gives the error %v, expected its removal: %t", name, err, test.isRemoved)
		}
	}
}

func TestTemporaryFileOfAKilledEmptyNodeIsRemoved(t *testing.T) {
	directory := t.TempDir()
	files := fstest.MapFS{"consensus/identity": {}, "consensus/log/manifest": {}, "consensus/used_slots.tmp": {}}
	testkit.RequireNoError(t, os.CopyFS(directory, files))
	testkit.RequireNoError(t, removeEmptyReplica(directory))
	if _, err := os.Stat(filepath.Join(directory, "consensus")); err == nil {
		t.Error("consensus/used_slots.tmp prevents the removal of an empty replica")
	}
}
