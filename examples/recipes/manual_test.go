package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestManualShowsTheTestedCode(t *testing.T) {
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	var sources strings.Builder
	paths, _ := filepath.Glob("*/*.go") // The pattern is valid.
	for _, path := range paths {
		sources.WriteString(readFile(path))
	}
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(readFile("../../docs/recipes.md"), -1)
	if len(blocks) != 5 {
		t.Errorf("the manual has %d blocks of Go code, expected 5", len(blocks))
	}
	for _, block := range blocks {
		for paragraph := range strings.SplitSeq(block[1], "\n\n") {
			if !strings.Contains(sources.String(), paragraph) {
				t.Errorf("no source file has this code of the manual:\n%s", paragraph)
			}
		}
	}
}
