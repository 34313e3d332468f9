package replica

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
)

// WriteService accepts writes. Unlike the other services, it is called on the scheduling stage.
type WriteService struct {
	stage      platform.Stage
	scheduling *leader.SchedulingStage
	shardMap   *shardMapGuard
	statistics *Statistics
	// leadership is confined to the state stage.
	leadership *leadership
}

func newWriteService(
	stages platform.Stages, scheduling *leader.SchedulingStage, leadership *leadership, shardMap *shardMapGuard,
	statistics *Statistics,
) *WriteService {
	return &WriteService{stages[platform.StageScheduling], scheduling, shardMap, statistics, leadership}
}

// SubmitWrites performs validated writes whose home or owner is this group. The results have the indexes of the writes.
// done runs on any stage.
func (s *WriteService) SubmitWrites(batch *admission.Request, done func([]request.WriteResult, *request.Error)) {
	answer := func(results []request.WriteResult, err *request.Error) {
		s.statistics.recordWriteErrors(results)
		done(results, err)
	}
	ownershipErr := s.shardMap.checkWrites(batch)
	if ownershipErr == nil && s.scheduling.TrySubmit(batch, answer) {
		return
	}
	// Only the state stage knows why the replica does not serve, or that it has just begun to.
	s.stage.PostTo(platform.StageState, func() {
		if err := cmp.Or(s.leadership.checkServing(), ownershipErr); err != nil {
			done(nil, err)
		} else {
			s.leadership.leader.Submit(batch, answer)
		}
	})
}

// GetRefusals returns the argument for admission.NewRequest. It may be called on any goroutine.
func (s *WriteService) GetRefusals() *admission.Refusals { return s.scheduling.GetRefusals() }
