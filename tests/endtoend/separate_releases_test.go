package endtoend

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// selectProgram returns a copy of build that serves only program.
func selectProgram(t *testing.T, build versionedBuild, program string) versionedBuild {
	content, err := os.ReadFile(build.path)
	testkit.RequireNoError(t, err)
	content, path := append(content, program...), filepath.Join(t.TempDir(), program)
	testkit.RequireNoError(t, os.WriteFile(path, content, 0o700))
	return versionedBuild{path, fmt.Sprintf("%x", sha256.Sum256(content))}
}

func TestRollbackToAnArchivedReleaseOfAChild(t *testing.T) {
	t.Parallel()
	complete := buildVersion(t, "1")
	first, second := selectProgram(t, complete, "invoice"), selectProgram(t, buildVersion(t, "2"), "invoice")
	c := startProgramCluster(t, selectProgram(t, complete, "parent").path, localcluster.Config{GroupCount: 2})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.requireCommand(true, first.id, "deploy", first.path)
	local, remote := findParentID("local", 0), findParentID("remote", 1)
	h.startTransaction(local, "parent", "")
	h.startTransaction(remote, "parent", "")
	h.startTransaction("invalid", "parent", "-invalid")
	h.requireCommand(true, second.id, "deploy", second.path)
	h.startTransaction("later", "parent", "")
	finishParent := func(id, expectedCode string) {
		h.requireNoError(h.sendApproval(id, ""))
		h.requireOutcome(id, expectedCode)
	}
	finishParent("invalid", abortcode.InvalidArgument)
	finishParent("later", abortcode.InvalidArgument)

	h.removeFromChildGroup(first.id)
	h.requireDeployment(first, "archived, 0 open, 0 held")
	h.requireCommand(false, "only 1 of 2 groups store", "deployment", "migrate", first.id)
	h.requireCommand(true, "Activated deployment "+first.id, "deployment", "rollback")
	h.requireDeployment(first, "active, 0 open, 0 held")
	h.requireCommand(false, "has already replaced the later release", "deployment", "rollback")
	for _, id := range []string{local, remote} {
		finishParent(id, "")
		h.requireVersion("invoice-"+id, "1")
	}
	h.requireCommand(true, second.id, "deploy", second.path)
	h.requireCommand(true, "Activated deployment "+first.id, "deployment", "rollback")
}
