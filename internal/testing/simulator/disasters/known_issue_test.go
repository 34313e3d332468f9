package disasters

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueFollowUpGetsAHeldRequestThatNeverLeft(t *testing.T) {
	var violation error
	if sentRequests := terminateWithHeldRequest(t); len(sentRequests) > 0 {
		violation = fmt.Errorf("the follow-up gets the requests %+v, although no cluster has sent one", sentRequests)
	}
	testkit.ExpectFailure(t, violation)
}
