package simulator

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

// checkArchiveRestore rebuilds each group from the archive alone, and compares it with the source at the cut.
func (c *Cluster) checkArchiveRestore() {
	var cut *archive.Selection
	c.waitWhileBlocked(func() string {
		var err error
		cut, err = c.Archive.SelectCut()
		if err != nil {
			return "waiting until the archive has a cut: " + err.Error()
		}
		return ""
	}, supervisionInterval)
	for group, selection := range cut.Groups {
		if selection.Point == nil {
			continue
		}
		source := archive.Timeline{Store: &c.Archive.Store, ClusterID: clusterID}.GetGroup(group)
		if err := c.restoreGroup(source, selection, cut.InitialGroupCount); err != nil {
			checker.Fail(checker.CheckArchive, "group %d cannot be restored from %+v: %v", group, selection, err)
		}
	}
	c.coverage["restore from the archive"]++
}

func (c *Cluster) restoreGroup(source archive.Group, selection archive.GroupSelection, initialGroupCount int) (err error) {
	const snapshotDirectory = "/snapshot"
	fileSystem, self := simulation.NewDisk(0).Mount(), platform.NodeID{Group: source.Number}
	snapshot, err := source.ReadSnapshot(selection.SnapshotNumber)
	for _, file := range snapshot.GetFiles() {
		path := filepath.Join(snapshotDirectory, file.Path)
		err = errors.Join(err, disk.MakeDirectoriesDurably(fileSystem, filepath.Dir(path)),
			disk.StreamFileAtomically(fileSystem, path, func(output io.Writer) error { return source.CopyFile(file, output) }))
	}
	if err != nil {
		return err
	}
	var history bytes.Buffer
	historyEnd := backup.NewCut(&reprisev1.Checkpoint{HistorySequence: snapshot.Point.HistorySequence, HistoryHash: snapshot.Point.HistoryHash})
	if err := errors.Join(source.CopyHistory(historyEnd.HistorySequence, &history), historyEnd.ReadHistory(&history, func([]byte) error { return nil })); err != nil {
		return err
	}
	loaded, err := replica.LoadCheckpoint(replica.Config{
		Self: self, GroupCount: initialGroupCount, FileSystem: fileSystem, Engine: memorykv.NewEngine(fileSystem), Directory: dataDirectory,
		AddressHashBits: c.options.AddressHashBits,
	}, snapshotDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, loaded.Close()) }()
	replay, index := replica.NewLogReplay(loaded), snapshot.Point.Index
	c.setWorkBudget(replay.GetState())
	for sequence := selection.FirstSequence; err == nil && index < selection.Point.Index; sequence++ {
		var firstIndex uint64
		var entries [][]byte
		firstIndex, entries, err = source.ReadEntries(sequence)
		for ; err == nil && index < selection.Point.Index && index+1-firstIndex < uint64(len(entries)); index++ {
			_, _, err = replay.ApplyEntry(index+1, entries[index+1-firstIndex])
		}
	}
	if err != nil {
		return err
	}
	c.Checker.ObserveStateHash(self, index, replay.GetState().GetHash())
	for _, deployment := range replay.GetState().GetDeployments() {
		if deployment.Activation != 0 {
			err = errors.Join(err, source.CopyExecutable(executables.Digest(deployment.Digest), io.Discard))
		}
	}
	return err
}
