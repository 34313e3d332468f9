package endtoend

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// checkRestoreRefusals takes the backup of a cluster with one group.
func checkRestoreRefusals(t *testing.T, directory, sourceTopologyPath string) {
	source, err := restore.Open(directory)
	testkit.RequireNoError(t, err)
	target, err := topology.Load(sourceTopologyPath)
	testkit.RequireNoError(t, err)
	topologyPath, dataDirectory := filepath.Join(t.TempDir(), "topology.toml"), t.TempDir()
	requireRestore := func(expectsSuccess bool, expectedText, directory string) {
		t.Helper()
		testkit.RequireNoError(t, target.Save(topologyPath))
		requireCommand(t, expectsSuccess, expectedText, "restore", "node", directory, "--topology", topologyPath, "--group=0", "--slot=3", "--data-dir", dataDirectory)
	}

	requireRestore(false, fmt.Sprintf("needs the new ID %q", source.GetRestoredClusterID()), directory)
	target.ClusterID = source.ClusterID + ".restored-0123456789abcdef"
	requireRestore(false, "needs the new ID", directory)
	target.ClusterID, target.Groups = source.GetRestoredClusterID(), append(target.Groups, topology.Group{})
	for slot := range target.Groups[0].Nodes {
		target.Groups[1].Nodes = append(target.Groups[1].Nodes, topology.Node{Client: fmt.Sprint("127.0.0.1:", 1+slot), Peer: fmt.Sprint("127.0.0.1:", 11+slot)})
	}
	requireRestore(false, "the topology has 2 groups, but the restored data has 1", directory)
	target.Groups = target.Groups[:1]

	flipBit := func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	}
	truncate := func(content []byte) []byte { return content[:len(content)/2] }
	replace := func(old, new string) func([]byte) []byte {
		return func(content []byte) []byte { return bytes.Replace(content, []byte(old), []byte(new), 1) }
	}
	for _, damage := range []struct {
		path string
		// change is nil for a missing file.
		change       func([]byte) []byte
		expectedText string
	}{
		{backup.ManifestName, nil, "no backup or an incomplete one"},
		{backup.ManifestName, truncate, "the file is damaged"},
		{backup.ManifestName, replace(`"open_transaction_count": `, `"open_transaction_count": 1`), "damaged or was edited"},
		{backup.ManifestName, replace(`"version": 1`, `"version": 2`), "version 2, but this release reads"},
		{"group-0/memory.zst", flipBit, "memory.zst is damaged: its SHA-256"},
		{"group-0/history.zst", truncate, "history.zst is damaged: it has"},
		{"group-0/history.zst", nil, "cannot be read"},
		{source.Executables[0].Name + ".zst", flipBit, "is damaged: its SHA-256"},
	} {
		damagedDirectory := filepath.Join(t.TempDir(), "backup")
		testkit.RequireNoError(t, os.CopyFS(damagedDirectory, os.DirFS(directory)))
		path := filepath.Join(damagedDirectory, damage.path)
		content, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, os.Remove(path))
		if damage.change != nil {
			testkit.RequireNoError(t, os.WriteFile(path, damage.change(content), 0o600))
		}
		requireCommand(t, false, damage.expectedText, "backup", "verify", damagedDirectory)
		requireRestore(false, damage.expectedText, damagedDirectory)
		testkit.RequireNoError(t, backup.CheckEmptyDirectory(dataDirectory))
	}

	// A manifest that an editor has saved is still valid, and a restore that was killed can be repeated.
	manifestPath := filepath.Join(directory, backup.ManifestName)
	content, err := os.ReadFile(manifestPath)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(manifestPath, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	for _, leftover := range []string{"restore.tmp/consensus", "history/index"} {
		testkit.RequireNoError(t, os.MkdirAll(filepath.Join(dataDirectory, leftover), 0o700))
	}
	requireRestore(true, "for node 0/3", directory)
	requireRestore(false, "is not empty: it has the replica of this node", directory)
	requireCommand(t, false, "it belongs to node 0/3", "restore", "node", directory, "--topology", topologyPath, "--group=0", "--slot=2", "--data-dir", dataDirectory)
	_, err = os.Stat(filepath.Join(dataDirectory, "consensus", "identity"))
	testkit.RequireNoError(t, err)
}
