package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

type stoppedLoop struct {
	platform.Loop
	random *rand.Rand
}

func (stoppedLoop) Now() time.Duration   { return 0 }
func (l stoppedLoop) Random() *rand.Rand { return l.random }

func TestBackupAvoidsFollowersThatApplyNothing(t *testing.T) {
	statuses := newPeerStatuses(environment{loop: stoppedLoop{random: rand.New(rand.NewPCG(1, 1))}})
	for slot, appliedIndex := range map[int]uint64{1: 99, 2: 99, 3: 100, 4: 110} {
		statuses.recordStatus(slot, &peerpb.Status{}, 100)
		statuses.recordStatus(slot, &peerpb.Status{Voter: true, HistoryComplete: true, AppliedIndex: &appliedIndex}, 110)
	}
	var selectedSlots [platform.GroupSize]bool
	for range 50 {
		selectedSlots[statuses.selectBackupSlot(nil)] = true
	}
	if selectedSlots != [...]bool{3: true, 4: true} {
		t.Errorf("the selected slots are %v, expected 3 and 4", selectedSlots)
	}
}
