package analyzer

import (
	"fmt"
	"testing"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueVetMissesIndirectOverwritesAndSends(t *testing.T) {
	findings, err := CheckPackages(packages.Config{}, "./testdata/undetected")
	testkit.RequireNoError(t, err)
	var violation error
	if len(findings) < 5 {
		violation = fmt.Errorf("got %d findings, expected one for each of the 5 loops", len(findings))
	}
	testkit.ExpectFailure(t, violation)
}
