package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestBoundOfAnExtensionIgnoresASlowClock(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader := s.waitForSettledLeader()
		s.commitTransactions(0, 1)
		now := leader.GetWallTime()
		leader.SetClockOffset(-2 * limits.MaxDuration)
		for _, lead := range []time.Duration{time.Hour, limits.MaxDuration + time.Hour} {
			isValid := lead < limits.MaxDuration
			isDone, changes := false, []*enginepb.DeadlineChange{{TransactionId: "unknown", Deadline: now.Add(lead).UnixMicro()}}
			var err *request.Error
			leader.GetReplica().Transactions.ExtendDeadlines(changes, func(_ []string, result *request.Error) { isDone, err = true, result })
			s.runUntil("the extension has ended", func() bool { return isDone })
			s.require(isValid && err == nil || !isValid && err.GetCode() == request.InvalidArgument, "a deadline %v ahead has the error %v", lead, err)
		}
		leader.SetClockOffset(0)
	})
}
