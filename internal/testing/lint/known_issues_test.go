package lint

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestManualListsExactlyTheTestsOfKnownIssues(t *testing.T) {
	root := os.DirFS("../../..")
	addNames := func(names map[string]bool, path string, pattern *regexp.Regexp) {
		content, err := fs.ReadFile(root, path)
		testkit.RequireNoError(t, err)
		for _, match := range pattern.FindAllSubmatch(content, -1) {
			names[string(match[1])] = true
		}
	}
	listed, declared := map[string]bool{}, map[string]bool{}
	addNames(listed, "README.md", regexp.MustCompile(`(TestKnownIssue\w+)`))
	declarationPattern := regexp.MustCompile(`func (TestKnownIssue\w+)`)
	testkit.RequireNoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			addNames(declared, path, declarationPattern)
		} else if path == "node_modules" {
			return fs.SkipDir
		}
		return err
	}))
	for name := range declared {
		if !listed[name] {
			t.Errorf("README.md does not list %s", name)
		}
	}
	for name := range listed {
		if !declared[name] {
			t.Errorf("README.md lists %s, which does not exist", name)
		}
	}
}
