package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// prefetchedSegmentCount hides the latency of the store.
	prefetchedSegmentCount = 16
	// maxQueuedBlockCount lets the replay run while the archived history is imported.
	maxQueuedBlockCount = 4096
)

func (s *ArchiveSource) getSourceGroup(group int) archive.Group {
	return archive.Timeline{Store: s.store, ClusterID: s.plan.Cut.SourceID}.GetGroup(group)
}

func (s *ArchiveSource) writeReplica(ctx context.Context, target *topology.Topology, self platform.NodeID, stagingDirectory string) error {
	if s.plan.Cut.Groups[self.Group].Point == nil {
		return fmt.Errorf("group %d was removed before the cut, and has no nodes", self.Group)
	}
	if err := s.getNewTimeline().GetGroup(self.Group).CheckUnused(); errors.Is(err, archive.ErrUsed) {
		return fmt.Errorf("group %d of this plan has already run, or another plan has replaced it; "+
			"start a node whose disk was lost with an empty directory, or run 'reprise restore plan' again", self.Group)
	} else if err != nil {
		return err
	}
	source, selection := s.getSourceGroup(self.Group), s.plan.Cut.Groups[self.Group]
	snapshot, err := source.ReadSnapshot(selection.SnapshotNumber)
	if err != nil {
		return err
	}
	options := &engine.RestoreOptions{
		BackupID: s.plan.ID, OriginClusterID: clusterid.GetOrigin(target.ClusterID),
		HistorySequence: selection.Point.HistorySequence, IsExact: s.plan.Cut.LossCause == "" && !s.plan.IsRehearsal,
		SourceAborts: s.plan.Aborts,
	}
	options.EarliestTime, options.BackupTime = s.plan.Cut.GetTimes()
	options.WasRestored = s.plan.Cut.SourceID != options.OriginClusterID

	blocks, historyDone := make(chan []byte, maxQueuedBlockCount), make(chan struct{})
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error {
		defer close(historyDone)
		return importHistory(target, stagingDirectory, options, func(add func([]byte) error) error {
			err := readArchivedHistory(source, snapshot.Point, func(block []byte) error { return cmp.Or(ctx.Err(), add(block)) })
			for err == nil {
				block, isOpen := <-blocks
				if !isOpen {
					break
				}
				err = add(block)
			}
			return err
		})
	})
	parts.Go(func() error {
		closeBlocks := sync.OnceFunc(func() { close(blocks) })
		defer closeBlocks()
		return s.replayToCut(ctx, source, snapshot, stagingDirectory, func(block []byte) {
			select {
			case blocks <- block:
			case <-ctx.Done():
			}
		}, func(replay *replica.LogReplay) error {
			closeBlocks()
			if err := copyExecutables(source.Timeline, replay.GetState(), stagingDirectory); err != nil {
				return err
			}
			<-historyDone
			return consensus.InitializeFromSnapshot(disk.OS{}, stagingDirectory, target.ClusterID, self,
				func(stateDirectory string) error { return replay.WriteRestored(stateDirectory, *options) })
		})
	})
	if err := parts.Wait(); err != nil || s.plan.IsRehearsal {
		return err
	}
	return replica.RecordRestoredArchive(disk.OS{}, stagingDirectory, s.plan.URL)
}

// readArchivedHistory verifies the hash chain of the blocks up to point.
func readArchivedHistory(source archive.Group, point *archive.Point, visit func([]byte) error) error {
	reader, writer := io.Pipe()
	var download sync.WaitGroup
	defer download.Wait()
	defer reader.Close()
	download.Go(func() { writer.CloseWithError(source.CopyHistory(point.HistorySequence, writer)) })
	return newCut(&replica.Checkpoint{HistorySequence: point.HistorySequence, HistoryHash: point.HistoryHash}).ReadHistory(reader, visit)
}

func copyExecutables(source archive.Timeline, state *engine.State, directory string) error {
	for _, deployment := range state.GetDeployments() {
		digest := executables.Digest(deployment.Digest)
		err := writeFile(directory, executables.GetRelativePath(digest), func(output io.Writer) error { return source.CopyExecutable(digest, output) })
		// The archive has a staged deployment only if another group has activated it, as before a move.
		if isStaged := deployment.Activation == 0 && deployment.OpenTransactionCount == 0; err != nil && !(isStaged && errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return nil
}

// replayToCut passes the state of a group at the cut to use, and the history's blocks since snapshot to addBlock.
func (s *ArchiveSource) replayToCut(
	ctx context.Context, source archive.Group, snapshot *archive.Snapshot, workingDirectory string,
	addBlock func([]byte), use func(*replica.LogReplay) error,
) (err error) {
	if snapshot.FormatVersion != formatversion.Latest {
		return s.importCut(ctx, source.Number, workingDirectory, addBlock, use)
	}
	snapshotDirectory, selection := filepath.Join(workingDirectory, "snapshot"), s.plan.Cut.Groups[source.Number]
	if err := s.downloadSnapshot(source, snapshot, snapshotDirectory); err != nil {
		return err
	}
	loaded, err := replica.LoadCheckpoint(newReplicaConfig(source.Number, s.plan.Cut.InitialGroupCount, workingDirectory), snapshotDirectory)
	if err != nil {
		return fmt.Errorf("load snapshot %d of group %d, from release %s: %w", snapshot.Number, source.Number, snapshot.Release, err)
	}
	defer func() { err = errors.Join(err, loaded.Close()) }()
	replay := replica.NewLogReplay(loaded)
	entries := entryRange{selection.FirstSequence, selection.LastSequence, snapshot.Point.Index + 1, selection.Point.Index}
	err = entries.replayEntries(ctx, source, replay, func(_ uint64, _ *enginepb.Entry, result *engine.Result) {
		if result.EncodedBlock != nil {
			addBlock(result.EncodedBlock)
		}
	})
	if err != nil {
		return err
	}
	actual := replay.GetState().NewArchivePoint(selection.Point.Index, nil)
	actual.Epoch, actual.LastClaimIndex = selection.Point.Epoch, selection.Point.LastClaimIndex
	if !proto.Equal(actual, selection.Point) {
		return fmt.Errorf("the replay of group %d ends at {%v}, but the archive has {%v}", source.Number, actual, selection.Point)
	}
	return use(replay)
}

func (s *ArchiveSource) downloadSnapshot(source archive.Group, snapshot *archive.Snapshot, directory string) error {
	var doneBytes, totalBytes int64
	for _, file := range snapshot.Files {
		totalBytes += file.Size
	}
	for _, file := range snapshot.Files {
		if err := writeFile(directory, file.Path, func(output io.Writer) error { return source.CopyFile(file, output) }); err != nil {
			return err
		}
		doneBytes += file.Size
		if s.OnProgress != nil {
			s.OnProgress(doneBytes, totalBytes)
		}
	}
	return nil
}

// entryRange names consecutive entries, and segments that contain them.
type entryRange struct{ firstSequence, lastSequence, firstIndex, lastIndex uint64 }

type segmentContent struct {
	firstIndex uint64
	entries    [][]byte
	err        error
}

// replayEntries calls visit after each entry with commands.
func (r entryRange) replayEntries(
	ctx context.Context, source archive.Group, replay *replica.LogReplay, visit func(uint64, *enginepb.Entry, *engine.Result),
) error {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	var queue []chan segmentContent
	for index, sequence := r.firstIndex, r.firstSequence; index <= r.lastIndex; queue = queue[1:] {
		for ; len(queue) < prefetchedSegmentCount && sequence <= r.lastSequence; sequence++ {
			result, requested := make(chan segmentContent, 1), sequence
			queue = append(queue, result)
			downloads.Go(func() {
				firstIndex, entries, err := source.ReadEntries(requested)
				result <- segmentContent{firstIndex, entries, err}
			})
		}
		segment := segmentContent{firstIndex: index + 1}
		if len(queue) > 0 {
			segment = <-queue[0]
		}
		if err := cmp.Or(segment.err, ctx.Err()); err != nil {
			return err
		} else if segment.firstIndex > index {
			return fmt.Errorf("the archived log of group %d lacks entry %d", source.Number, index)
		}
		for ; index <= r.lastIndex && index-segment.firstIndex < uint64(len(segment.entries)); index++ {
			entry, result, err := replay.ApplyEntry(index, segment.entries[index-segment.firstIndex])
			if err != nil {
				return fmt.Errorf("replay the log of group %d: %w", source.Number, err)
			} else if result != nil {
				visit(index, entry, result)
			}
		}
	}
	return nil
}
