package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDevRefusesTheDirectoryOfAnotherTopology(t *testing.T) {
	path := writeNodeFlags(t)[1]
	expected, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	commandErr := runCommand(t.Context(), "dev", "--port=0", "--data-dir", filepath.Dir(path))
	actual, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(actual, expected) || !strings.Contains(fmt.Sprint(commandErr), "no local cluster") {
		t.Errorf("the command failed with %v and left the topology %s (%v), expected a refusal without a change", commandErr, actual, err)
	}
}
