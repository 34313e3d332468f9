package reprisetest_test

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

// All versions share the test's executable, so only its use attributes a declaration to a version.
func TestKnownIssueTestKitAcceptsOldTypeOnUnusedChannel(t *testing.T) {
	c := reprisetest.New(t, newReceivingProgram("p", bidsOfVersion1.Key("port").Receiver))
	c.Deploy(newReceivingProgram("p", bidsOfVersion2.Key("port").Receiver))
	var violation error
	if reprisetest.TrySend(c, bidsOfVersion1.Key("port"), map[string]int{"a": 1}) == nil {
		violation = errors.New("a map is accepted although the latest version declares a slice")
	}
	testkit.ExpectFailure(t, violation)
}
