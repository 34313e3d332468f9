package restore

import (
	"context"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// abortSearch adds the aborts that the source has reported after the cut to the plan of source.
type abortSearch struct {
	source             *ArchiveSource
	temporaryDirectory string
	cutTime            int64
}

// findAborts fails for any error but damage to the archive after the cut. That must not prevent a restore, which may be its remedy.
func (s *ArchiveSource) findAborts(ctx context.Context, options SealOptions) error {
	if options.SkipsAborts {
		s.addUnknownAborts("the seal has not read them")
		return nil
	}
	search := &abortSearch{source: s, temporaryDirectory: options.TemporaryDirectory}
	search.cutTime, _ = s.plan.Cut.GetTimes()
	for _, group := range s.GetLayout().ListGroups() {
		if err := search.tolerateDamage(search.searchAfterCut(ctx, group)); err != nil {
			return err
		}
	}
	if s.plan.Target.Time == 0 {
		return nil
	}
	return search.searchLaterGroups(ctx)
}

func (s *ArchiveSource) addUnknownAborts(reason string) {
	cause := fmt.Sprintf("only the clients know all aborts after the cut (%s)", reason)
	s.plan.Cut.LossCause = strings.TrimPrefix(s.plan.Cut.LossCause+"; "+cause, "; ")
}

func (a *abortSearch) tolerateDamage(err error) error {
	if archive.IsDamage(err) {
		a.source.addUnknownAborts(err.Error())
	} else if err != nil {
		return fmt.Errorf("find the aborts after the cut: %w; repeat the command, or pass --skip-aborts for a lossy restore", err)
	}
	return nil
}

func (a *abortSearch) searchAfterCut(ctx context.Context, group int) error {
	plan := &a.source.plan
	if plan.Cut.FormatVersion != formatversion.Latest {
		return nil // No bridge replays beyond a cut, and the restore is lossy already.
	}
	tail, _, err := a.source.getSourceGroup(group).ReadTail()
	if err != nil {
		return err
	}
	// After an ordinary disaster nothing is replayed: an abort that the latest cut lacks is reported only after MaxAbortDelay.
	point := plan.Cut.Groups[group].Point
	isRecent := tail.GetLastPoint().GetTime()-point.Time < proposals.MaxAbortDelay.Microseconds()
	if tail.GetLastIndex() <= point.Index || isRecent && plan.Target.Time == 0 {
		return nil
	}
	return a.source.replayAfterCut(ctx, group, a.temporaryDirectory, replayVisitor{visitEntry: a.addEntry})
}

// searchLaterGroups reads the histories of the groups in the latest cut that do not continue a log of the selected one:
// added and converted groups, and those of a later restore.
func (a *abortSearch) searchLaterGroups(ctx context.Context) error {
	cut, latest := a.source.plan.Cut, &ArchiveSource{plan: a.source.plan, store: a.source.store}
	latest.plan.Target.Time = 0
	if err := latest.selectCut(); err != nil || latest.plan.Cut.FormatVersion != formatversion.Latest {
		return a.tolerateDamage(err)
	}
	for _, group := range latest.GetLayout().RemovedGroups {
		if int(group) >= len(cut.Groups) {
			a.source.addUnknownAborts(fmt.Sprintf("group %d was added and removed since", group))
		}
	}
	for _, group := range latest.GetLayout().ListGroups() {
		if latest.plan.Cut.SourceID == cut.SourceID && group < len(cut.Groups) && cut.FormatVersion == formatversion.Latest {
			continue
		}
		err := latest.replayAfterCut(ctx, group, a.temporaryDirectory, replayVisitor{visitEarlierBlock: a.addEncodedBlock, visitEntry: a.addEntry})
		if err := a.tolerateDamage(err); err != nil {
			return err
		}
	}
	return nil
}

func (a *abortSearch) addEntry(_ uint64, _ *enginepb.Entry, result *engine.Result) {
	a.addOutcomes(result.Block.Outcomes)
}

func (a *abortSearch) addEncodedBlock(encoded []byte) error {
	var block historypb.Block
	err := block.UnmarshalVTUnsafe(encoded)
	if err == nil && block.Time >= a.cutTime {
		a.addOutcomes(block.Outcomes)
	}
	return err
}

func (a *abortSearch) addOutcomes(outcomes []*historypb.Outcome) {
	for _, outcome := range outcomes {
		if outcome.ErrorCode != "" {
			abort := engine.SourceAbort{ID: strings.Clone(outcome.Id), StageCount: rpc.GetCommittedStageCount(outcome)}
			a.source.plan.Aborts = append(a.source.plan.Aborts, abort)
		}
	}
}
