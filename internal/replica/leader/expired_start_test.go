package leader

import (
	"hash/maphash"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
)

// repeatExpiredStart returns the result of a start of program whose ID has only a tombstone with startDigest.
func repeatExpiredStart(program string, startDigest uint64) request.WriteResult {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	f := submitWrites(state, overloadStatus{}, []request.Write{{Kind: request.Start, ID: "t", Name: program}})
	w := f.admission.starts.Get(maphash.String(idHashSeed, "t"), "t")
	f.admission.loop = inlineLoop{f.admission.loop}
	f.admission.compareWithOutcome(w, history.Entry{Outcome: &historypb.Outcome{Id: "t", Timestamp: 1, StartDigest: startDigest}})
	return f.results[0]
}

// inlineLoop runs each job and its completion within Submit.
type inlineLoop struct{ platform.Loop }

func (inlineLoop) Submit(_ platform.Queue, job func() func()) { job()() }

func TestExpiredIDRefusesOtherStart(t *testing.T) {
	digest := deduplication.HashStart("program", nil)
	if result := repeatExpiredStart("other program", digest); result.Error.GetCode() != request.Conflict {
		t.Errorf("another program has the result %+v, expected a conflict", result)
	}
	if result := repeatExpiredStart("program", digest); !result.Duplicate || !result.Expired {
		t.Errorf("a retry has the result %+v, expected an expired duplicate", result)
	}
}

func TestExpiredIDWithoutDigestIsRefused(t *testing.T) {
	if result := repeatExpiredStart("other program", 0); result.Error.GetCode() != request.AlreadyUsed {
		t.Errorf("the start has the result %+v, expected already_used", result)
	}
}
