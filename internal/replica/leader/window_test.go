package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestEntryWithOneStepPerCommandIsNoBurst(t *testing.T) {
	const window, stepCount = 4096, 3000
	for messageCount, expected := range map[int]bool{64: true, stepCount: false} {
		entry := &enginepb.Entry{Messages: make([]*enginepb.Message, messageCount)}
		if actual := isBurst(stepCount, countEndedItems(entry, 0), window); actual != expected {
			t.Errorf("isBurst is %t for %d messages that enable %d steps, expected %t", actual, messageCount, stepCount, expected)
		}
	}
}
