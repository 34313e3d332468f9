package endtoend

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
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

func TestChildStartsOnTheReleaseThatWasActiveAtItsParentsStart(t *testing.T) {
	t.Parallel()
	complete, later := buildVersion(t, "1"), buildVersion(t, "2")
	first, second := selectProgram(t, complete, "invoice"), selectProgram(t, later, "invoice")
	settings := topology.Settings{Retention: topology.Duration(time.Second)}
	c := startProgramCluster(t, selectProgram(t, complete, "parent").path, localcluster.Config{GroupCount: 2, Settings: settings})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	// A parent starts after each activation, so the third is neither the first nor the last of its release.
	var parents []string
	for index, build := range []versionedBuild{first, second, first, second, first, second} {
		h.requireCommand(true, build.id, "deploy", build.path)
		parents = append(parents, findParentID(fmt.Sprint("parent", index, "-"), 1))
		h.startTransaction(parents[index], "parent", "")
	}
	for index := range 4 {
		h.requireCommand(true, "invoice", "deploy", selectProgram(t, later, fmt.Sprint(index, "invoice")).path)
	}
	h.waitUntil("only the parents' group stores the release", func() bool { return h.countExecutables(first) == platform.GroupSize })
	for index, id := range parents {
		h.requireNoError(h.sendApproval(id, ""))
		if index%2 == 1 {
			h.requireOutcome(id, abortcode.InvalidArgument)
			continue
		}
		h.requireOutcome(id, "")
		h.requireVersion("invoice-"+id, "1")
	}
	h.waitUntil("the parents' group has removed the release", func() bool {
		deployments, err := h.client.ListDeployments(h.ctx)
		status, _ := deploy.FindByPrefix(deployments, first.id)
		return err == nil && (status == nil || status.Groups[0].Group != 0)
	})
}

func TestRollbackOfAChildAbortsNoMigratedParent(t *testing.T) {
	t.Parallel()
	complete, later := buildVersion(t, "1"), buildVersion(t, "2")
	accepting, rejecting := selectProgram(t, complete, "invoice"), selectProgram(t, later, "invoice")
	c := startProgramCluster(t, selectProgram(t, complete, "parent").path, localcluster.Config{GroupCount: 2})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	id := findParentID("parent", 1)
	h.requireCommand(true, rejecting.id, "deploy", rejecting.path)
	h.startTransaction(id, "parent", "")
	// Only the second of the three fallbacks accepts the input.
	for index, child := range []versionedBuild{accepting, selectProgram(t, later, "0invoice")} {
		h.requireCommand(true, child.id, "deploy", child.path)
		h.requireCommand(true, "Migrated: 1", "deploy", "--migrate", selectProgram(t, complete, fmt.Sprint(index, "parent")).path)
	}
	h.requireCommand(true, rejecting.id, "deployment", "rollback", rejecting.id)
	h.requireNoError(h.sendApproval(id, ""))
	h.requireOutcome(id, "")
	h.requireVersion("invoice-"+id, "1")
}

func TestChildWaitsOnAPausedFallbackThatItsGroupHadRemoved(t *testing.T) {
	t.Parallel()
	complete := buildVersion(t, "1")
	accepting, rejecting := selectProgram(t, complete, "invoice"), selectProgram(t, buildVersion(t, "2"), "invoice")
	c := startProgramCluster(t, selectProgram(t, complete, "parent").path, localcluster.Config{GroupCount: 2})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.requireCommand(true, accepting.id, "deploy", accepting.path)
	id := findParentID("parent", 1)
	h.startTransaction(id, "parent", "")
	h.requireCommand(true, rejecting.id, "deploy", rejecting.path)
	h.removeFromChildGroup(accepting.id)
	h.requireCommand(true, "Paused", "deployment", "pause", accepting.id)

	h.requireNoError(h.sendApproval(id, ""))
	h.requireOutcome(id, "")
	h.waitUntil("the child has started", func() bool {
		transactions, err := h.client.Lookup(h.ctx, "invoice-"+id)
		return err == nil && transactions[0].Status != client.StatusNotFound
	})
	// The reservation of the child's ID counts as a second open transaction until the parent's outcome releases it.
	h.waitUntil("no reservation is counted", func() bool {
		deployments, err := h.client.ListDeployments(h.ctx)
		status, _ := deploy.FindByPrefix(deployments, accepting.id)
		return err == nil && status.GetOpenTransactionCount() <= 1
	})
	h.requireDeployment(accepting, "paused, 1 open, 0 held")
	h.requireCommand(true, "Resumed", "deployment", "resume", accepting.id)
	h.requireVersion("invoice-"+id, "1")
}

func TestParentDoesNotWaitForARemovedFallback(t *testing.T) {
	t.Parallel()
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	h, _ := startVersionedCluster(t, first)
	id := findParentID("parent", 1)
	h.startTransaction(id, "parent", "-invalid")
	h.requireCommand(true, "Migrated: 1", "deploy", "--migrate", second.path)
	h.requireCommand(true, "Removed", "deployment", "remove", first.id)
	// Without the child's program in its own executable, the parent falls back on the release of its start again.
	h.requireCommand(true, "Migrated: 1", "deploy", "--migrate", selectProgram(t, second, "parent").path)
	h.requireNoError(h.sendApproval(id, ""))
	h.requireOutcome(id, abortcode.InvalidArgument)
}

func TestParentKeepsAFallbackThatItsNewGroupHadRemoved(t *testing.T) {
	t.Parallel()
	complete := buildVersion(t, "1")
	accepting, rejecting := selectProgram(t, complete, "invoice"), selectProgram(t, buildVersion(t, "2"), "invoice")
	c := startProgramCluster(t, selectProgram(t, complete, "parent").path, localcluster.Config{GroupCount: 2})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.requireCommand(true, accepting.id, "deploy", accepting.path)
	id := findParentID("parent", 1)
	h.startTransaction(id, "parent", "")
	h.requireCommand(true, rejecting.id, "deploy", rejecting.path)
	h.removeFromChildGroup(accepting.id)
	h.runClusterCommand(true, "", "move", fmt.Sprint(keyspace.GetTransactionShard(id)), "1")

	h.requireNoError(h.sendApproval(id, ""))
	if group := h.requireOutcome(id, "").Group; group != 1 {
		t.Errorf("the parent has ended in group %d, expected 1", group)
	}
	h.requireVersion("invoice-"+id, "1")
}
