package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var (
	linkPattern        = regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	codePattern        = regexp.MustCompile("(?s)```.*?```|`[^`]*`")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func containsAnchor(page []byte, anchor string) bool {
	for _, heading := range headingPattern.FindAllSubmatch(page, -1) {
		title := punctuationPattern.ReplaceAllString(strings.ToLower(string(heading[1])), "")
		if strings.ReplaceAll(title, " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestManualHasNoBrokenLink(t *testing.T) {
	paths, err := filepath.Glob("../../../docs/*.md")
	testkit.RequireNoError(t, err)
	for _, path := range append(paths, "../../../README.md", "../../../CHANGELOG.md") {
		page, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(string(page), ""), -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to a missing file: %v", path, err)
			} else if anchor != "" {
				targetPage, err := os.ReadFile(target)
				testkit.RequireNoError(t, err)
				if !containsAnchor(targetPage, anchor) {
					t.Errorf("%s links to the anchor %q, which %s lacks", path, anchor, target)
				}
			}
		}
	}
}
