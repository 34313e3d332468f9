package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/topology"
)

func TestDeploymentIsRemovedOnlyAfterTheArchiveHasItsExecutable(t *testing.T) {
	t.Parallel()
	archiveDirectory, mountPoint := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	mountDirectory(t, mountPoint, archiveDirectory)
	d := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + mountPoint})
	d.payJob("first")

	mountDirectory(t, mountPoint, os.DevNull)
	complete := buildVersion(t, "1")
	removed, remaining := selectProgram(t, complete, "0invoice"), selectProgram(t, complete, "1invoice")
	d.requireCommand(true, removed.id, "deploy", removed.path)
	d.requireCommand(true, remaining.id, "deploy", remaining.path)
	d.requireCommand(false, "the archive of group 0 may lack the executable", "deployment", "remove", removed.id)

	mountDirectory(t, mountPoint, archiveDirectory)
	d.waitForArchive()
	d.requireCommand(true, "Removed", "deployment", "remove", removed.id)
	paths, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "executables", removed.id))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the archive has the files %q of the removed deployment, expected one: %v", paths, err)
	}
}
