// Package restore verifies a backup, and builds the data directory of a new cluster's node from one or from an archive.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/topology"
)

// stagingName is the subdirectory of a data directory in which the replica is built. While it exists, the
// restore is incomplete.
const stagingName = "restore.tmp"

// Source is a backup whose manifest is verified.
type Source struct {
	*backup.Manifest
	directory string
	// exportDirectory is set in a result of exportEarlierFormat.
	exportDirectory string
	// OnProgress, unless nil, gets the number of stored bytes that were just processed. It may be called concurrently.
	OnProgress func(byteCount int)
}

// Open reads the manifest of the backup in directory, and checks that this release supports its format.
func Open(directory string) (*Source, error) {
	manifest, err := backup.ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	for _, index := range manifest.GetLayout().ListGroups() {
		if err := formatversion.CheckRestorable(manifest.Groups[index].FormatVersion); err != nil {
			return nil, fmt.Errorf("group %d of the backup: %w", index, err)
		}
	}
	return &Source{Manifest: manifest, directory: directory}, nil
}

// GetRestoredClusterID returns the ID that a cluster restored from the backup has, apart from an optional label.
func (s *Source) GetRestoredClusterID() string { return clusterid.NewRestored(s.ClusterID, s.ID) }

// GetNodeBytes returns the stored bytes that FillDataDirectory processes for a node of group.
func (s *Source) GetNodeBytes(group int) int64 {
	return backup.SumStoredBytes(s.Groups[group].ListFiles()) + backup.SumStoredBytes(s.ListExecutables(group))
}

// GetRetention returns the longest retention of any group, including the default of one that had set none.
func (s *Source) GetRetention() (retention time.Duration) {
	for _, group := range s.GetLayout().ListGroups() {
		groupRetention := time.Duration(s.Groups[group].RetentionMicros) * time.Microsecond
		retention = max(retention, cmp.Or(groupRetention, topology.DefaultRetention))
	}
	return retention
}

// CheckTopology returns an error unless the backup can be restored to the cluster that target describes.
func (s *Source) CheckTopology(target *topology.Topology) error {
	if err := target.CheckLayout(s.GetLayout()); err != nil {
		return err
	}
	if !clusterid.IsRestored(target.ClusterID, s.ClusterID, s.ID) {
		return fmt.Errorf("the topology's cluster_id is %q, but a cluster that is restored from this backup needs the new ID %q, optionally followed by \"-LABEL\"",
			target.ClusterID, s.GetRestoredClusterID())
	}
	return checkRetention(target, s.GetRetention())
}

func checkRetention(target *topology.Topology, retention time.Duration) error {
	if target.Settings.Retention == 0 && retention > topology.DefaultRetention {
		return fmt.Errorf("the source cluster had the retention %v, and the default of %v would delete older results; set retention in the topology's [settings]",
			retention, topology.DefaultRetention)
	}
	return nil
}

func (s *Source) writeReplica(ctx context.Context, target *topology.Topology, self platform.NodeID, stagingDirectory string) (err error) {
	options, historyDone := s.newRestoreOptions(self.Group), make(chan struct{})
	s, err = s.exportEarlierFormat(ctx, stagingDirectory)
	if err != nil {
		return err
	}

	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return s.restoreExecutables(ctx, self.Group, stagingDirectory) })
	parts.Go(func() error {
		defer close(historyDone)
		return importHistory(target, stagingDirectory, options, func(add func([]byte) error) error { return s.readHistory(ctx, self.Group, add) })
	})
	parts.Go(func() error {
		return consensus.InitializeFromSnapshot(disk.OS{}, stagingDirectory, target.ClusterID, self, func(stateDirectory string) error {
			return s.loadState(ctx, self.Group, stateDirectory, stagingDirectory, func(loaded *replica.LoadedCheckpoint) error {
				<-historyDone
				return loaded.MarkRestored(*options)
			})
		})
	})
	return parts.Wait()
}

// NodeSource is a Source or an ArchiveSource.
type NodeSource interface {
	CheckTopology(target *topology.Topology) error
	GetLayout() topology.Layout
	GetRestoredClusterID() string
	GetRetention() time.Duration
	// writeReplica creates the directories of the replica self in stagingDirectory.
	writeReplica(ctx context.Context, target *topology.Topology, self platform.NodeID, stagingDirectory string) error
}

func importHistory(target *topology.Topology, stagingDirectory string, options *engine.RestoreOptions, read func(add func([]byte) error) error) error {
	config := history.Config{FileSystem: disk.OS{}, Directory: filepath.Join(stagingDirectory, history.Subdirectory)}
	config.Retention = time.Duration(target.Settings.ApplyDefaults().Retention)
	return history.Import(config, func(add func([]byte) error) error {
		return read(func(block []byte) error { return cmp.Or(addAnsweredKeys(options, block), add(block)) })
	})
}

// FillDataDirectory fills the empty dataDirectory of the node self, which the caller has locked. It reads only the
// files of that node's group. After a failure or a crash, the directory holds no replica and the call can be repeated.
// Files with keptNames may exist, and stay unchanged.
func FillDataDirectory(
	ctx context.Context, source NodeSource, target *topology.Topology, self platform.NodeID, dataDirectory string, keptNames ...string,
) (err error) {
	if err := source.CheckTopology(target); err != nil {
		return err
	}
	if target.Groups[self.Group].IsRetired {
		return fmt.Errorf("group %d is retired, so its nodes need no restore and must not run", self.Group)
	}
	stagingDirectory := filepath.Join(dataDirectory, stagingName)
	if err := removeIncompleteReplica(dataDirectory); err != nil {
		return err
	}
	if consensus.CheckOwner(disk.OS{}, dataDirectory, target.ClusterID, self) == nil {
		if err := removeEmptyReplica(dataDirectory); err != nil {
			return err
		}
		if hasReplica, _ := consensus.HasReplica(disk.OS{}, dataDirectory); hasReplica { // The next check reports an error.
			return fmt.Errorf("the directory %s is not empty: it has the replica of this node; after a finished restore, start the node", dataDirectory)
		}
	}
	if err := backup.CheckEmptyDirectory(dataDirectory, keptNames...); err != nil {
		return err
	}
	if err := disk.MakeDirectoriesDurably(disk.OS{}, stagingDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeIncompleteReplica(dataDirectory)) }()
	if err := source.writeReplica(ctx, target, self, stagingDirectory); err != nil {
		return err
	}
	for _, name := range consensus.ListReplicaDirectories() {
		if err := os.Rename(filepath.Join(stagingDirectory, name), filepath.Join(dataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := (disk.OS{}).SyncDirectory(dataDirectory); err != nil {
			return err
		}
	}
	return nil
}

// removeIncompleteReplica deletes the staging directory, if there is one, and what was moved out of it unless that
// is the whole replica.
func removeIncompleteReplica(dataDirectory string) error {
	stagingDirectory, names := filepath.Join(dataDirectory, stagingName), consensus.ListReplicaDirectories()
	if exists, err := disk.Exists(disk.OS{}, stagingDirectory); !exists {
		return err
	}
	isComplete, err := disk.Exists(disk.OS{}, filepath.Join(dataDirectory, names[len(names)-1]))
	for _, name := range names {
		if err == nil && !isComplete {
			err = os.RemoveAll(filepath.Join(dataDirectory, name))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(stagingDirectory)
}

// Verify reads every file, loads the state of one group at a time in a subdirectory of temporaryDirectory, and
// checks each state hash and each history's hash chain.
func (s *Source) Verify(ctx context.Context, temporaryDirectory string) (err error) {
	directory, err := os.MkdirTemp(temporaryDirectory, "reprise-verify-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	s, err = s.exportEarlierFormat(ctx, directory)
	if err != nil {
		return err
	}
	for _, file := range s.Executables {
		err := file.Read(s.directory, s.newProgressWriter(ctx), func(content io.Reader) error {
			_, err := io.Copy(io.Discard, content)
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, group := range s.GetLayout().ListGroups() {
		if err := s.verifyGroup(ctx, group, filepath.Join(directory, "group")); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) verifyGroup(ctx context.Context, group int, directory string) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return s.readHistory(ctx, group, func([]byte) error { return nil }) })
	parts.Go(func() error {
		return s.loadState(ctx, group, filepath.Join(directory, "state"), directory, func(*replica.LoadedCheckpoint) error { return nil })
	})
	return errors.Join(parts.Wait(), os.RemoveAll(directory))
}

func (s *Source) readHistory(ctx context.Context, group int, visit func([]byte) error) error {
	part := &s.Groups[group]
	return part.History.Read(backup.GetGroupDirectory(s.directory, group), s.newProgressWriter(ctx), func(content io.Reader) error {
		if err := part.ReadHistory(content, visit); err != nil || s.exportDirectory == "" {
			return err
		}
		return exportedRows(s.exportDirectory).readHistory(group, visit)
	})
}

func (s *Source) restoreExecutables(ctx context.Context, group int, dataDirectory string) error {
	// A node makes the files executable when it verifies them.
	return s.extractFiles(ctx, s.directory, s.ListExecutables(group), dataDirectory)
}

// loadState extracts a group's state files into stateDirectory, loads them and compares them with the manifest. The
// bridge has made that comparison for an exported state.
func (s *Source) loadState(ctx context.Context, group int, stateDirectory, workingDirectory string, use func(*replica.LoadedCheckpoint) error) error {
	part := &s.Groups[group]
	config := newReplicaConfig(group, s.GetLayout().InitialGroupCount, workingDirectory)
	var err error
	if s.exportDirectory == "" {
		err = s.extractFiles(ctx, backup.GetGroupDirectory(s.directory, group), part.StateFiles, stateDirectory)
	} else {
		err = exportedRows(s.exportDirectory).importState(config, s.ClusterID, stateDirectory)
	}
	if err != nil {
		return err
	}
	loaded, err := replica.LoadCheckpoint(config, stateDirectory)
	if err != nil {
		return fmt.Errorf("load the state of group %d: %w", group, err)
	}
	if cut := newCut(loaded.DescribeCheckpoint()); s.exportDirectory == "" && !reflect.DeepEqual(cut, part.Cut) {
		err = fmt.Errorf("the state of group %d is %+v, but the manifest has %+v", group, cut, part.Cut)
	} else {
		err = use(loaded)
	}
	return errors.Join(err, loaded.Close())
}

func newReplicaConfig(group, initialGroupCount int, workingDirectory string) replica.Config {
	return replica.Config{
		Self: platform.NodeID{Group: group}, GroupCount: initialGroupCount, FileSystem: disk.OS{}, Engine: pebblekv.NewEngine(nil), Directory: workingDirectory,
	}
}

func newCut(checkpoint *replica.Checkpoint) backup.Cut {
	cut := backup.NewCut(&reprisev1.Checkpoint{
		FormatVersion: checkpoint.FormatVersion, TimeMicros: checkpoint.Time, StateHash: checkpoint.StateHash,
		HistorySequence: checkpoint.HistorySequence, HistoryHash: checkpoint.HistoryHash,
		OpenTransactionCount: checkpoint.OpenTransactionCount,
	})
	for _, stream := range checkpoint.Streams {
		cut.SentChunks = append(cut.SentChunks, stream.LastSent)
		cut.AcknowledgedChunks = append(cut.AcknowledgedChunks, stream.LastAcknowledged)
		cut.ReceivedChunks = append(cut.ReceivedChunks, stream.LastReceived)
	}
	return cut
}

func (s *Source) extractFiles(ctx context.Context, sourceDirectory string, files []backup.File, targetDirectory string) error {
	for _, file := range files {
		err := writeFile(targetDirectory, file.Name, func(output io.Writer) error {
			return file.Read(sourceDirectory, s.newProgressWriter(ctx), func(content io.Reader) error {
				_, err := io.Copy(output, content)
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func writeFile(directory, name string, produce func(io.Writer) error) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("the file name %q leaves its directory", name)
	}
	path := filepath.Join(directory, name)
	if err := disk.MakeDirectoriesDurably(disk.OS{}, filepath.Dir(path)); err != nil {
		return err
	}
	return disk.StreamFileAtomically(disk.OS{}, path, produce)
}

// progressWriter reports the bytes that it gets, and fails once its context has ended.
type progressWriter struct {
	ctx        context.Context
	onProgress func(int)
}

func (s *Source) newProgressWriter(ctx context.Context) io.Writer {
	return progressWriter{ctx, s.OnProgress}
}

func (w progressWriter) Write(data []byte) (int, error) {
	if w.onProgress != nil {
		w.onProgress(len(data))
	}
	return len(data), w.ctx.Err()
}
