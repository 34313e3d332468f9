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
	if len(findings) < 4 {
		violation = fmt.Errorf("got %d findings, expected one for each of the 4 loops", len(findings))
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueVetReportsGroupsThatAnotherFunctionSorts(t *testing.T) {
	findings, err := CheckPackages(packages.Config{}, "./testdata/misreported")
	testkit.RequireNoError(t, err)
	var violation error
	if len(findings) > 0 {
		violation = fmt.Errorf("got %d findings, expected none", len(findings))
	}
	testkit.ExpectFailure(t, violation)
}
