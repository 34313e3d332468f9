package consensus

import (
	"errors"
	"path"
	"reflect"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

func (c *testCluster) writeFile(slot int, relativePath string, content []byte) {
	fileSystem, filePath := c.getMachine(slot).GetFileSystem(), path.Join(testDirectory, relativePath)
	c.requireNoError(disk.MakeDirectoriesDurably(fileSystem, path.Dir(filePath)))
	c.requireNoError(disk.WriteFileAtomically(fileSystem, filePath, content))
}

func TestOpenRefusesADirectoryWithForeignFiles(t *testing.T) {
	for _, relativePath := range []string{"data/consensus/identity", "history/manifest", "executables/tool", "damaged/notes"} {
		c := newStoppedCluster(t, 1)
		c.wipeDisks(0)
		c.writeFile(0, relativePath, []byte("foreign"))
		files := c.getMachine(0).GetDisk().ListFiles()
		if err := c.tryStart(0); !errors.Is(err, platform.ErrUnsupportedFormat) {
			t.Errorf("Open with %s returned %v, expected ErrUnsupportedFormat", relativePath, err)
		}
		if actual := c.getMachine(0).GetDisk().ListFiles(); !reflect.DeepEqual(actual, files) {
			t.Errorf("Open changed the files from %v to %v", files, actual)
		}
	}
}

func TestReplicaThatHasLostItsLogDirectoryRejoins(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.wipeDisks(0)
	c.writeFile(0, historyManifestPath, disk.EncodeChecksummed(2, nil))
	c.startNodes(0)
	c.requireRecovery()
}
