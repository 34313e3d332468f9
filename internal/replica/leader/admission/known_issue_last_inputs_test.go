package admission

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Each of these messages has a waiter, whose end would lower the reserve.
func TestKnownIssueLastInputIsRefusedAtTheReserve(t *testing.T) {
	meter := newIdleMeter(NewMemoryLimits(0), engine.Usage{RecordBytes: 400 << 20}, 0)
	meter.SetDiskSpace(&peerpb.DiskSpace{SizeBytes: 1 << 30, AvailableBytes: 600 << 20})
	meter.HandleTick(0)
	status := meter.MeasureLoad(Backlog{})
	for name, refusal := range map[string]*request.Error{
		"publication":         status.checkMessage(messageUsage{hasMatchingWaiter: true, subscribedGroups: []int{0}}),
		"message above 1 KiB": status.largeMessage,
	} {
		t.Run(name, func(t *testing.T) {
			var err error
			if refusal != nil {
				err = refusal
			}
			testkit.ExpectFailure(t, err)
		})
	}
}
