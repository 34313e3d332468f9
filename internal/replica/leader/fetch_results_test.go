package leader

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestRefusalHasAnUnknownOutcomeIfTheSourceClusterMayHaveSentTheRequest(t *testing.T) {
	for sourceSendTime, expected := range []programpb.ChoiceStatus{statusFetchFailed, statusOutcomeUnknown} {
		for _, status := range []int{http.StatusPaymentRequired, http.StatusConflict} {
			loop := &manualLoop{}
			f := &fetchScheduler{fetchConfig: fetchConfig{loop: loop, proposals: newProposalQueue(loop, time.Millisecond)}}
			job := &fetchJob{ownsClaim: true} // The endpoint is not idempotent.
			job.SourceSendTime = int64(sourceSendTime)
			f.handleResult(&fetchAttempt{job: job}, platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: status})
			entries := takeEntries(f.proposals)
			if len(entries) != 1 || len(entries[0].FetchReplies) != 1 || entries[0].FetchReplies[0].Choice.Status != expected {
				t.Errorf("SourceSendTime %d, status %d: the entries are %v, expected %v", sourceSendTime, status, entries, expected)
			}
		}
	}
}

func TestUnconfirmedRefusalKeepsTheClaim(t *testing.T) {
	for status, expected := range map[int]bool{0: true, http.StatusNotFound: false} {
		job := &fetchJob{ownsClaim: true, unconfirmedStatus: status}
		if actual := new(fetchScheduler).shouldReleaseClaim(job, 0); actual != expected {
			t.Errorf("unconfirmedStatus %d: shouldReleaseClaim returns %v, expected %v", status, actual, expected)
		}
	}
}
