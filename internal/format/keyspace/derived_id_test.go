package keyspace

import (
	"strings"
	"testing"
)

func TestFollowUpCanDeriveIDsFromItsOwn(t *testing.T) {
	for _, parentID := range []string{"order", strings.Repeat("x", 200)} {
		if err := CheckStartID(NewFollowUpID(parentID) + "/payout-1"); err != nil {
			t.Error(err)
		}
	}
}

// Earlier releases have accepted the first ID, and the truncation of a parent's can produce the second.
func TestStageIDSplitsAfterAnIDWithTheMarker(t *testing.T) {
	for _, id := range []string{"order.reprise-stage", NewFollowUpID(strings.Repeat("x", 178) + ".reprise-stage-of-the-order")} {
		if transactionID, stage := SplitStageID(NewStageID(id, 2)); transactionID != id || stage != 2 {
			t.Errorf("SplitStageID returns %q and %d, expected %q and 2", transactionID, stage, id)
		}
	}
}
