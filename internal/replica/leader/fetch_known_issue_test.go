package leader

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueRejectionAfterASurplusRefusalCountsAsFailure(t *testing.T) {
	loop := &manualLoop{}
	f := &fetchScheduler{fetchConfig: fetchConfig{loop: loop, proposals: newProposalQueue(loop, time.Millisecond)}}
	attempt := &fetchAttempt{job: &fetchJob{}, sendTime: 1}
	attempt.job.trackSharedRefusal(attempt, platform.FetchResult{HTTPStatus: http.StatusTooManyRequests, IsConnectionShared: true})
	f.handleResult(attempt, platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusForbidden})
	var violation error
	if status := takeEntries(f.proposals)[0].FetchReplies[0].Choice.Status; status != statusOutcomeUnknown {
		violation = fmt.Errorf("the fetch ends with %v, although the 429 may have been another request's", status)
	}
	testkit.ExpectFailure(t, violation)
}
