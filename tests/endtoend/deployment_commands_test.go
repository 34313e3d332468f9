package endtoend

import (
	"context"
	"crypto/sha256"
	"debug/elf"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var migrationCount = flag.Int("migrations", 3000, "number of suspended transactions in TestMigrationUnderLoad")

type versionedBuild struct{ path, id string }

func buildVersion(t *testing.T, version string) versionedBuild {
	t.Helper()
	return buildTestProgram(t, "versioned", version)
}

func buildTestProgram(t *testing.T, name, version string) versionedBuild {
	t.Helper()
	path := buildExecutable(t, "testdata/"+name, "-X main.version="+version)
	content, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	return versionedBuild{path, fmt.Sprintf("%x", sha256.Sum256(content))}
}

func startVersionedCluster(t *testing.T, first versionedBuild) (*harness, *programCluster) {
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 2})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.depositFunds("account", 1<<40)
	return h, c
}

func (h *harness) requireCommand(expectsSuccess bool, expectedText string, arguments ...string) {
	h.Helper()
	requireCommand(h.T, expectsSuccess, expectedText, append(arguments, "--address="+strings.Join(h.cluster.GetClientAddresses(), ","))...)
}

func (h *harness) sendApproval(id, note string) error {
	_, err := h.client.Send(h.ctx, client.Message{ID: "approval", Name: "approvals", Key: []string{id}, Payload: map[string]string{"Note": note}})
	return err
}

func (h *harness) requireVersion(id, expected string) {
	h.Helper()
	var version string
	h.requireNoError(h.requireOutcome(id, "").Result.Decode(&version))
	if version != expected {
		h.Fatalf("%s ended on version %q, expected %q", id, version, expected)
	}
}

func (h *harness) requireDeployment(build versionedBuild, expected string) {
	h.Helper()
	deployments, err := h.client.ListDeployments(h.ctx)
	h.requireNoError(err)
	actual := "absent"
	for _, status := range deployments {
		if status.Id == build.id {
			actual = fmt.Sprintf("%s, %d open, %d held", status.State, status.OpenTransactionCount, status.HeldTransactionCount)
		}
	}
	if actual != expected {
		h.Fatalf("deployment %.12s is %q, expected %q", build.id, actual, expected)
	}
}

func (h *harness) countExecutables(build versionedBuild) (fileCount int) {
	h.requireNoError(filepath.WalkDir(filepath.Dir(h.cluster.GetTopologyPath()), func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) == build.id {
			fileCount++
		}
		return nil
	}))
	return fileCount
}

func TestDeploymentCommands(t *testing.T) {
	t.Parallel()
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	h, _ := startVersionedCluster(t, first)
	h.requireCommand(false, "no stored deployment precedes", "deployment", "rollback")
	for _, kind := range []string{"plain", "changed", "faulty"} {
		h.startTransaction(kind, "order", kind)
	}
	h.startTransaction("cancelled", "order", "faulty")
	for _, id := range []string{"faulty", "cancelled"} {
		h.waitUntil("Wait reports the hold", func() bool {
			ctx, cancel := context.WithTimeout(h.ctx, 500*time.Millisecond)
			defer cancel()
			open, _ := h.client.Wait(ctx, id)
			return open.Held && strings.Contains(open.Diagnostic, "the bug of version 1") && open.Deployment == first.id
		})
	}
	h.requireDeployment(first, "active, 4 open, 2 held")
	_, err := h.client.Cancel(h.ctx, "cancelled")
	h.requireNoError(err)
	h.requireOutcome("cancelled", "cancelled")

	h.requireCommand(false, `"changed"    order    replay differs at choice 0`, "deploy", second.path, "--migrate", "--dry-run")
	h.requireDeployment(first, "active, 3 open, 1 held")
	h.requireDeployment(second, "staged, 0 open, 0 held")
	h.requireCommand(false, "was never activated", "deployment", "migrate", second.id[:6])

	// An interrupted deployment: only group 0 has activated it.
	h.activateInGroup(0, second.id)
	h.requireDeployment(second, "partial, 0 open, 0 held")
	h.requireCommand(true, "  group 1     staged", "deployment", "list")

	h.requireCommand(false, `"migrated_count": 2`, "deploy", second.path, "--migrate", "--json")
	h.requireDeployment(first, "draining, 1 open, 0 held")
	h.requireCommand(true, `"state": "draining"`, "deployment", "list", "--json")
	h.requireCommand(false, "has 1 open transactions", "deployment", "remove", first.id[:8])
	if err := h.sendApproval("changed", "note"); !errors.Is(err, client.ErrInvalidArgument) {
		t.Fatalf("a message that the waiting version rejects has the error %v", err)
	}
	h.requireNoError(errors.Join(h.sendApproval("changed", ""), h.sendApproval("faulty", "note")))
	h.requireVersion("changed", "1")
	h.requireVersion("faulty", "2")

	h.requireCommand(true, "Paused", "deployment", "pause", strings.ToUpper(second.id[:8]))
	if _, err := h.client.Start(h.ctx, client.StartRequest{ID: "refused", Program: "order"}); !errors.Is(err, client.ErrFailedPrecondition) {
		t.Fatalf("a start during the pause has the error %v", err)
	}
	h.requireNoError(h.sendApproval("plain", ""))
	h.requireCommand(true, "Activated deployment "+first.id, "deployment", "rollback")
	h.startTransaction("refused", "order", "immediate")
	h.requireVersion("refused", "1")
	h.requireDeployment(second, "paused, 1 open, 0 held")
	h.requireCommand(false, "has already replaced the later release "+second.id[:12]+"; 'reprise deployment rollback "+second.id[:12]+"'", "deployment", "rollback")
	h.startTransaction("after-repetition", "order", "immediate")
	h.requireVersion("after-repetition", "1")
	h.requireCommand(true, "reprise deployment resume "+second.id[:12]+"'", "deployment", "rollback", second.id)
	h.requireCommand(true, "is paused", "deploy", second.path)
	h.requireCommand(true, "Activated deployment "+first.id, "deployment", "rollback")
	h.requireCommand(true, "Resumed", "deployment", "resume", second.id)
	h.requireVersion("plain", "2")

	h.requireCommand(false, "gets the starts", "deployment", "remove", first.id)
	h.requireCommand(true, "Removed", "deployment", "remove", second.id[:8])
	h.requireDeployment(second, "absent")
	h.waitUntil("every node has deleted the executable", func() bool { return h.countExecutables(second) == 0 })
	h.requireCommand(true, second.id, "deploy", second.path)
	h.startTransaction("again", "order", "immediate")
	h.requireVersion("again", "2")

	// Changing the machine field of the ELF header is much quicker than compiling for another architecture.
	foreign, err := os.ReadFile(second.path)
	h.requireNoError(err)
	binary.LittleEndian.PutUint16(foreign[18:], uint16(elf.EM_S390))
	h.requireNoError(os.WriteFile(second.path, foreign, 0o700))
	h.requireCommand(false, runtime.GOARCH, "deploy", second.path)
	h.requireCommand(false, "protocol version 99", "deploy", buildVersion(t, "protocol").path)
	h.requireDeployment(second, "active, 0 open, 0 held")
}

func (h *harness) activateInGroup(group int, id string) {
	h.Helper()
	admin := reprisev1connect.NewAdminServiceClient(http.DefaultClient, "http://"+h.cluster.GetClientAddresses()[0])
	_, err := admin.ActivateDeployment(h.ctx, &reprisev1.ActivateDeploymentRequest{Group: uint32(group), Id: id})
	h.requireNoError(err)
}

func TestMigrationUnderLoad(t *testing.T) {
	t.Parallel()
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	h, c := startVersionedCluster(t, first)
	starts := make([]client.StartRequest, *migrationCount)
	for index := range starts {
		starts[index] = client.StartRequest{ID: fmt.Sprint("suspended-", index), Program: "order", Input: "plain"}
	}
	writeAll(c, h.client.StartAsync, starts...)

	loadContext, stopLoad := context.WithCancel(h.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	for worker := range 8 {
		load.Go(func() {
			for index := 0; loadContext.Err() == nil; index++ {
				id := fmt.Sprint("load-", worker, "-", index)
				_, startErr := h.client.Start(h.ctx, client.StartRequest{ID: id, Program: "order", Input: "plain"})
				sendErr := h.sendApproval(id, "")
				outcome, waitErr := h.client.Wait(h.ctx, id)
				if err := errors.Join(startErr, sendErr, waitErr); err != nil || outcome.Status != client.StatusCommitted {
					t.Errorf("%s: %v: %+v", id, err, outcome)
					return
				}
			}
		})
	}
	for _, arguments := range [][]string{{"--migrate", "--dry-run"}, {}, {"--migrate"}} {
		startTime := time.Now()
		h.requireCommand(true, second.id, append([]string{"deploy", second.path}, arguments...)...)
		t.Logf("deploy %v with %d suspended transactions: %v", arguments, len(starts), time.Since(startTime))
	}
	stopLoad()
	load.Wait()
	h.requireDeployment(first, "inactive, 0 open, 0 held")
	h.requireDeployment(second, fmt.Sprintf("active, %d open, 0 held", len(starts)))
	h.requireNoError(h.sendApproval(starts[0].ID, ""))
	h.requireVersion(starts[0].ID, "2")
}
