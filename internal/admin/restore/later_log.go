package restore

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// replayVisitor has the callbacks of replayAfterCut, in their order. All but visitEntry may be nil.
type replayVisitor struct {
	// visitEarlierBlock gets the encoded history up to the cut.
	visitEarlierBlock func([]byte) error
	visitCut          func(*engine.State) error
	// visitEntry gets each later entry with commands, and its index.
	visitEntry func(uint64, *enginepb.Entry, *engine.Result)
	// visitEnd gets the state after the last archived entry.
	visitEnd func(*engine.State)
}

// replayAfterCut replays group to the end of its archived log, in a subdirectory of temporaryDirectory.
func (s *ArchiveSource) replayAfterCut(ctx context.Context, group int, temporaryDirectory string, visitor replayVisitor) error {
	source, selection := s.getSourceGroup(group), s.plan.Cut.Groups[group]
	snapshot, err := source.ReadSnapshot(selection.SnapshotNumber)
	if err == nil && visitor.visitEarlierBlock != nil {
		err = readArchivedHistory(source, snapshot.Point, visitor.visitEarlierBlock)
	}
	if err != nil {
		return err
	}
	tail, _, err := source.ReadTail()
	if err != nil {
		return err
	}
	workingDirectory, err := os.MkdirTemp(temporaryDirectory, "reprise-replay-")
	if err != nil {
		return fmt.Errorf("create a temporary directory: %v", err) // It must not match the error for a missing object.
	}
	var blockErr error
	addBlock := func(block []byte) {
		if visitor.visitEarlierBlock != nil && blockErr == nil {
			blockErr = visitor.visitEarlierBlock(block)
		}
	}
	err = s.replayToCut(ctx, source, snapshot, workingDirectory, addBlock, func(replay *replica.LogReplay) error {
		if visitor.visitCut != nil {
			if err := visitor.visitCut(replay.GetState()); err != nil {
				return err
			}
		}
		entries := entryRange{selection.LastSequence, tail.GetSequence(), selection.Point.Index + 1, tail.GetLastIndex()}
		err := entries.replayEntries(ctx, source, replay, visitor.visitEntry)
		if err == nil && visitor.visitEnd != nil {
			visitor.visitEnd(replay.GetState())
		}
		return err
	})
	return errors.Join(err, blockErr, os.RemoveAll(workingDirectory))
}
