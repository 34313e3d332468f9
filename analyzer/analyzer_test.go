package analyzer

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/tools/go/analysis"
	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestFindingsMatchTheExpectComments(t *testing.T) {
	findings, err := CheckPackages(packages.Config{}, "./testdata/faulty")
	testkit.RequireNoError(t, err)
	expected := map[string]string{}
	for _, name := range []string{"testdata/faulty/main.go", "testdata/library/library.go"} {
		source, err := os.ReadFile(name)
		testkit.RequireNoError(t, err)
		for index, line := range strings.Split(string(source), "\n") {
			if _, pattern, found := strings.Cut(line, "// expect: "); found {
				expected[fmt.Sprint(filepath.Base(name), ":", index+1)] = pattern
			}
		}
	}
	for _, finding := range findings {
		line := fmt.Sprint(filepath.Base(finding.Position.Filename), ":", finding.Position.Line)
		text := finding.Message + " " + finding.FormatPath()
		if pattern, exists := expected[line]; !exists || !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("%s: found %q, expected %q", line, text, pattern)
		}
		delete(expected, line)
	}
	for line, pattern := range expected {
		t.Errorf("%s: found nothing, expected %q", line, pattern)
	}
}

func TestDeterministicProgramsHaveNoFinding(t *testing.T) {
	findings, err := CheckPackages(packages.Config{}, "./testdata/clean", "../examples/...")
	testkit.RequireNoError(t, err)
	for _, finding := range findings {
		t.Errorf("%v: %s (%s)", finding.Position, finding.Message, finding.FormatPath())
	}
}

func TestAbsentPackageIsAnError(t *testing.T) {
	if _, err := CheckPackages(packages.Config{}, "./testdata/absent"); err == nil {
		t.Fatal("an absent package passed")
	}
}

func TestAnalyzerSuitsOtherDrivers(t *testing.T) {
	testkit.RequireNoError(t, analysis.Validate([]*analysis.Analyzer{Analyzer}))
	testkit.RequireNoError(t, gob.NewEncoder(&bytes.Buffer{}).Encode(&summary{Nodes: []*node{{Edges: []edge{{}}}}}))
}
