package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// abortSearch adds the aborts that any cluster in the archive has reported after the cut to the plan of source.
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
	ownAbortCount := len(s.plan.Aborts)
	others, err := s.plan.Cut.ListOtherLogs(s.store, s.plan.Target.ClusterID)
	if err := search.tolerateDamage(err); err != nil {
		return err
	}
	for _, group := range others {
		if err := search.tolerateDamage(search.searchHistory(ctx, group)); err != nil {
			return err
		}
	}
	// An earlier cut or another cluster's log may have been left out because of its aborts. A lossy restore must first book replies.
	if s.plan.Target.Time != 0 || s.plan.Cut.LossCause != "" {
		ownAbortCount = 0
	}
	for index := ownAbortCount; index < len(s.plan.Aborts); index++ {
		s.plan.Aborts[index].ErrorCode = ""
	}
	// The history of a restored cluster repeats that of its source.
	slices.SortFunc(s.plan.Aborts, func(a, b engine.SourceAbort) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.StageCount, b.StageCount), cmp.Compare(b.ErrorCode, a.ErrorCode))
	})
	s.plan.Aborts = slices.CompactFunc(s.plan.Aborts, func(a, b engine.SourceAbort) bool { return a.ID == b.ID })
	return nil
}

func (s *ArchiveSource) addUnknownAborts(reason string) {
	cause := fmt.Sprintf("only the clients know all aborts after the cut (%s)", reason)
	if !strings.Contains(s.plan.Cut.LossCause, cause) {
		s.plan.Cut.LossCause = strings.TrimPrefix(s.plan.Cut.LossCause+"; "+cause, "; ")
	}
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
		return nil // No bridge replays beyond a cut, so searchHistory covers this group.
	}
	tail, _, err := a.source.getSourceGroup(group).ReadTail()
	if err != nil {
		return err
	}
	// A client sees an abort only once a stored point counts it.
	point := plan.Cut.Groups[group].Point
	if tail.GetLastIndex() <= point.Index || tail.GetLastPoint().GetAbortCount() == point.AbortCount {
		return nil
	}
	return a.source.replayAfterCut(ctx, group, a.temporaryDirectory, replayVisitor{visitEntry: a.addEntry, visitEnd: a.addUnreportedAborts})
}

// searchHistory reads the whole history of a group whose log does not continue the cut.
func (a *abortSearch) searchHistory(ctx context.Context, group archive.Group) error {
	selection, err := group.SelectLastPoint()
	if err != nil {
		return err
	}
	if selection.FormatVersion != formatversion.Latest {
		a.source.addUnknownAborts(fmt.Sprintf("the log of cluster %q ends with format version %d", group.ClusterID, selection.FormatVersion))
		return nil
	}
	other := &ArchiveSource{plan: archivePlan{Cut: selection}, store: a.source.store}
	visitor := replayVisitor{visitEarlierBlock: a.addEncodedBlock, visitEntry: a.addEntry, visitEnd: a.addUnreportedAborts}
	return other.replayAfterCut(ctx, group.Number, a.temporaryDirectory, visitor)
}

// addUnreportedAborts covers the aborts whose outcomes follow the end of the archived log. Clients may have seen those.
func (a *abortSearch) addUnreportedAborts(state *engine.State) {
	a.source.plan.Aborts = append(a.source.plan.Aborts, state.ListUnreportedAborts()...)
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
	a.source.plan.Aborts = AppendAborts(a.source.plan.Aborts, outcomes)
}

// AppendAborts appends the aborts among outcomes.
func AppendAborts(aborts []engine.SourceAbort, outcomes []*historypb.Outcome) []engine.SourceAbort {
	for _, outcome := range outcomes {
		if outcome.ErrorCode != "" {
			aborts = append(aborts, engine.SourceAbort{
				ID: strings.Clone(outcome.Id), StageCount: rpc.GetCommittedStageCount(outcome), ErrorCode: strings.Clone(outcome.ErrorCode),
			})
		}
	}
	return aborts
}
