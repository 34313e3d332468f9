package restore

import (
	"context"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
)

// findAborts adds the aborts that the source has reported after the cut to the plan. A log that does not replay must not
// prevent a restore, which may be the remedy, so it only makes the restore lossy.
func (s *ArchiveSource) findAborts(ctx context.Context, temporaryDirectory string) error {
	if s.plan.Cut.FormatVersion != formatversion.Latest {
		return nil // No bridge replays beyond a cut, and the restore is lossy already.
	}
	for _, group := range s.GetLayout().ListGroups() {
		err := s.addAborts(ctx, group, temporaryDirectory)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			cause := fmt.Sprintf("only the clients know the aborts of group %d after the cut (%v)", group, err)
			s.plan.Cut.LossCause = strings.TrimPrefix(s.plan.Cut.LossCause+"; "+cause, "; ")
		}
	}
	return nil
}

func (s *ArchiveSource) addAborts(ctx context.Context, group int, temporaryDirectory string) error {
	tail, _, err := s.getSourceGroup(group).ReadTail()
	if err != nil {
		return err
	}
	// After an ordinary disaster nothing is replayed: an abort that the latest cut lacks is reported only after MaxAbortDelay.
	point := s.plan.Cut.Groups[group].Point
	isRecent := tail.GetLastPoint().GetTime()-point.Time < proposals.MaxAbortDelay.Microseconds()
	if tail.GetLastIndex() <= point.Index || isRecent && s.plan.Target.Time == 0 {
		return nil
	}
	stageCounts := map[string]uint32{}
	return s.replayAfterCut(ctx, group, temporaryDirectory, func(*engine.State) error { return nil }, func(_ uint64, _ *enginepb.Entry, result *engine.Result) {
		for _, outcome := range result.Block.Outcomes {
			id, stageCount := keyspace.SplitStageID(outcome.Id)
			if stageCount > 0 {
				stageCounts[strings.Clone(id)] = stageCount
				continue
			}
			if outcome.ErrorCode != "" {
				s.plan.Aborts = append(s.plan.Aborts, engine.SourceAbort{ID: strings.Clone(id), StageCount: stageCounts[id]})
			}
			delete(stageCounts, id)
		}
	})
}
