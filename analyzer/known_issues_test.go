package analyzer

import (
	"fmt"
	"testing"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueVetMissesDuplicateMapValues(t *testing.T) {
	findings, err := CheckPackages(packages.Config{}, "./testdata/undetected")
	testkit.RequireNoError(t, err)
	var violation error
	if len(findings) < 2 {
		violation = fmt.Errorf("got %d findings, expected one each for invertMap and sendRoles", len(findings))
	}
	testkit.ExpectFailure(t, violation)
}
