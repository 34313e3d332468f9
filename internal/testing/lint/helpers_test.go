package lint

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	modulePath     = "github.com/gendry-freight/reprise"
	internalPrefix = modulePath + "/internal/"
)

func loadPackages(t *testing.T, config *packages.Config, patterns ...string) []*packages.Package {
	t.Helper()
	config.BuildFlags = []string{"-tags=release"}
	loaded, err := packages.Load(config, patterns...)
	testkit.RequireNoError(t, err)
	if len(loaded) == 0 || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("the packages %q are missing or do not compile", patterns)
	}
	return loaded
}

// requireViolations fails unless each violation contains the expected text with the same index.
func requireViolations(t *testing.T, violations []string, expected ...string) {
	t.Helper()
	if !slices.EqualFunc(violations, expected, strings.Contains) {
		t.Errorf("expected the violations %q, found:\n%s", expected, strings.Join(violations, "\n"))
	}
}
