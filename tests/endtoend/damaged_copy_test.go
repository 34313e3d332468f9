package endtoend

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// findFilesWithContent skips the files that a node deletes meanwhile.
func findFilesWithContent(directory string, part []byte) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, part) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// flipBit changes the file in place, and so all its hard links. It returns the new content.
func (h *harness) flipBit(path string, getOffset func(content []byte) int) []byte {
	h.Helper()
	content, err := os.ReadFile(path)
	h.requireNoError(err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	h.requireNoError(err)
	defer file.Close()
	offset := getOffset(content)
	content[offset] ^= 1
	_, err = file.WriteAt(content[offset:offset+1], int64(offset))
	h.requireNoError(err)
	return content
}

func TestDamagedFileReachesNoPeerNoArchiveAndNoBackup(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	h := startRowsCluster(t, localcluster.Config{
		Archive:  topology.Archive{URL: "file://" + archiveDirectory},
		Settings: topology.Settings{SnapshotLogBytes: 1 << 20, StateCacheBytes: documentBytes / 2},
	})
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	emptied := h.cluster.GetRunningFollowers(leader)[0]
	h.requireNoError(h.cluster.Erase(emptied))
	h.writeSnapshots(leader)

	// The damaged segment is younger than the leader's snapshot.
	contracts := h.startWithDocuments("await-proof", 4)
	document, paths := contracts[0].Input.([]byte), []string(nil)
	h.waitUntil("the document is in a segment", func() bool {
		paths = findFilesWithContent(filepath.Join(h.cluster.GetPaths(leader).DataDirectory, "data", "rows"), document)
		return len(paths) > 0 && strings.HasSuffix(paths[0], ".rows")
	})
	damagedSegment := h.flipBit(paths[0], func(content []byte) int { return bytes.Index(content, document) })
	h.writeSnapshots(leader)
	if paths := findFilesWithContent(filepath.Join(h.cluster.GetPaths(leader).DataDirectory, "consensus"), damagedSegment); len(paths) > 0 {
		t.Errorf("the leader has published the damaged segment as %q", paths)
	}
	h.writeSnapshots(leader)
	h.requireNoError(h.cluster.Restart(emptied))
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
	h.requireNoError(h.client.WaitForArchive(h.ctx))
	for _, directory := range []string{h.cluster.GetPaths(emptied).DataDirectory, archiveDirectory} {
		if paths := findFilesWithContent(directory, damagedSegment); len(paths) > 0 {
			t.Errorf("the damaged segment was copied to %q", paths)
		}
	}

	h.requireRefusalOfDamagedCheckpoint()
	h.requireCommits(contracts)
}

// requireRefusalOfDamagedCheckpoint damages a file between the verification of a backup's checkpoint and its download.
func (h *rowsHarness) requireRefusalOfDamagedCheckpoint() {
	const epoch, fileName = 1, "memory"
	newClient := func(node platform.NodeID) reprisev1connect.BackupServiceClient {
		return reprisev1connect.NewBackupServiceClient(h.cluster.GetHTTPClient(), h.cluster.GetBaseURL(node))
	}
	var cut *reprisev1.BackupCut
	h.waitUntil("a leader has begun the backup", func() bool {
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		h.requireNoError(err)
		cut, err = newClient(leader).BeginBackup(h.ctx, &reprisev1.BeginBackupRequest{Epoch: epoch})
		return err == nil
	})
	node := platform.NodeID{Slot: int(cut.Slot)}
	h.waitUntil("the checkpoint is ready", func() bool {
		response, err := newClient(node).GetCheckpoint(h.ctx, &reprisev1.GetCheckpointRequest{Epoch: epoch})
		h.requireNoError(err)
		return slices.ContainsFunc(response.Checkpoint.GetStateFiles(), func(file *reprisev1.CheckpointFile) bool { return file.Path == fileName })
	})
	h.flipBit(filepath.Join(h.cluster.GetPaths(node).DataDirectory, "checkpoint.tmp", "1", fileName), func(content []byte) int { return len(content) / 2 })
	stream, err := newClient(node).DownloadFile(h.ctx, &reprisev1.DownloadFileRequest{Epoch: epoch, Path: fileName})
	h.requireNoError(err)
	defer stream.Close()
	for stream.Receive() {
	}
	if err := stream.Err(); err == nil || !strings.Contains(err.Error(), "checksum") {
		h.Errorf("the download of a damaged file has ended with the error %v, expected a wrong checksum", err)
	}
}
