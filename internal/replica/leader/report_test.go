package leader

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
)

func TestRefusedEntryIsReportedAsAStall(t *testing.T) {
	queue, refusal := proposals.NewQueue(&leadertest.ManualLoop{}, time.Millisecond), errors.New("the proposal is too large")
	monitor := &progressMonitor{getCause: func() error { return refusal }, getCounts: queue.GetProposalCounts}
	queue.ReserveEntry(0)
	for range stallTimeout / tickInterval {
		queue.FlushEntries(func(*enginepb.Entry, int, time.Duration) bool { return false })
		monitor.handleTick()
	}
	if err := monitor.checkProgress(); !errors.Is(err, refusal) {
		t.Errorf("the monitor reports %v, expected %v", err, refusal)
	}
	queue.FlushEntries(func(*enginepb.Entry, int, time.Duration) bool { return true })
	monitor.handleTick()
	if err := monitor.checkProgress(); err != nil {
		t.Errorf("the monitor reports %v after the proposal, expected nil", err)
	}
}
