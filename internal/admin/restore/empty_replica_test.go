package restore

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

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
