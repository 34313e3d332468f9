package main

import (
	"testing"

	"github.com/gendry-freight/reprise/client"
)

func TestFormatVersionIgnoresARemovedGroupButNoSilentOne(t *testing.T) {
	nodes := []client.NodeVersion{{Group: 0, ActiveFormatVersion: 6}, {Group: 2, ActiveFormatVersion: 6}}
	if actual := summarizeVersions(nodes).ActiveFormatVersion; actual != 6 {
		t.Errorf("the format version without group 1 is %d, expected 6", actual)
	}
	if actual := summarizeVersions(append(nodes, client.NodeVersion{Group: 3, Failure: "timeout"})).ActiveFormatVersion; actual != 0 {
		t.Errorf("the format version with a silent group is %d, expected 0", actual)
	}
}
