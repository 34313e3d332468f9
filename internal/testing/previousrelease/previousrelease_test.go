package previousrelease

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// This test also fills the build cache, so that the tests of upgrades compile nothing beside their clusters.
func TestPreviousReleaseAndItsBridgeRun(t *testing.T) {
	directory := t.TempDir()
	testkit.RequireNoError(t, Version6.Build(t.Context(), directory, "cmd/reprise"))
	testkit.RequireNoError(t, BuildBridge(t.Context(), buildinfo.Bridge6, directory))
	for _, name := range []string{"reprise", buildinfo.Bridge6.Name} {
		output, err := exec.Command(filepath.Join(directory, name), "--help").CombinedOutput()
		if err != nil || !strings.Contains(string(output), "Usage:") {
			t.Errorf("%s --help has the error %v and the output %q, expected its usage", name, err, output)
		}
	}
}
