package replica

import (
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
)

// WriteService accepts writes. Unlike the other services, it is called on the scheduling stage.
type WriteService struct {
	stage      platform.Stage
	scheduling *leader.SchedulingStage
	statistics *Statistics
	// leadership is confined to the state stage.
	leadership *leadership
}

func newWriteService(
	stages platform.Stages, scheduling *leader.SchedulingStage, leadership *leadership, statistics *Statistics,
) *WriteService {
	return &WriteService{stages[platform.StageScheduling], scheduling, statistics, leadership}
}

// SubmitWrites performs validated writes, and redirects those of other groups. The results have the indexes of the writes.
// done runs on any stage.
func (s *WriteService) SubmitWrites(batch *admission.Request, done func([]request.WriteResult, *request.Error)) {
	answer := func(results []request.WriteResult, err *request.Error) {
		s.statistics.recordWriteErrors(results)
		done(results, err)
	}
	if s.scheduling.TrySubmit(batch, answer) {
		return
	}
	// Only the state stage knows why the replica does not serve, or that it has just begun to.
	s.stage.PostTo(platform.StageState, func() {
		if err := s.leadership.checkServing(); err != nil {
			done(nil, err)
		} else {
			s.leadership.leader.Submit(batch, answer)
		}
	})
}

// GetRefusals returns the argument for admission.NewRequest. It may be called on any goroutine.
func (s *WriteService) GetRefusals() *admission.Refusals { return s.scheduling.GetRefusals() }
