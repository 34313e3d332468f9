package leader

import (
	"errors"
	"hash/maphash"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// After the retention period, an outcome has neither the program and the input nor a digest of them.
func TestKnownIssueExpiredIDAcceptsOtherStart(t *testing.T) {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	f := submitWrites(state, overloadStatus{}, []request.Write{{Kind: request.Start, ID: "t", Name: "other program"}})
	w := f.admission.starts.Get(maphash.String(idHashSeed, "t"), "t")
	f.admission.compareWithOutcome(w, history.Entry{Outcome: &historypb.Outcome{Id: "t", Timestamp: 1}})
	var violation error
	if f.results[0].Error == nil {
		violation = errors.New("the start is acknowledged as a duplicate without a comparison")
	}
	testkit.ExpectFailure(t, violation)
}
