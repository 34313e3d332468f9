package endtoend

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestReleasesLoseNoFieldOfAMap(t *testing.T) {
	t.Parallel()
	first := buildTestProgram(t, "customers", "")
	blocking, keeping := selectProgram(t, first, "blocking"), selectProgram(t, first, "keeping")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 2})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	requireCustomer := func(id, expected string) {
		t.Helper()
		h.requireNoError(h.sendApproval(id, ""))
		if actual := h.requireOutcome(id, "").Result.String(); actual != expected {
			t.Fatalf("%s has the result %s, expected %s", id, actual, expected)
		}
	}
	h.startTransaction("open", "visit", json.RawMessage(`{"update":{"count":2}}`))
	h.startTransaction("pinned", "visit", json.RawMessage(`{"update":{"count":1},"hours":1}`))

	const loss = `would drop the field "/isblocked" of the map "customers"`
	h.requireCommand(false, loss, "deploy", blocking.path)
	executable, err := os.ReadFile(blocking.path)
	h.requireNoError(err)
	if _, err := h.client.Deploy(h.ctx, executable); !errors.Is(err, client.ErrFailedPrecondition) {
		t.Fatalf("Deploy = %v, expected a refusal", err)
	}
	h.requireCommand(false, `1 open transactions do not replay ("pinned"`, "deploy", blocking.path, "--migrate")
	h.requireDeployment(first, "active, 2 open, 0 held")
	requireCustomer("pinned", `{"Count":1}`)
	h.requireCommand(true, "Migrated: 1", "deploy", blocking.path, "--migrate")
	h.requireDeployment(first, "inactive, 0 open, 0 held")
	h.startTransaction("block", "visit", json.RawMessage(`{"update":{"isBlocked":true}}`))
	requireCustomer("block", `{"Count":1,"IsBlocked":true}`)
	requireCustomer("open", `{"Count":2,"IsBlocked":true}`)

	// The cluster remembers the field without the deployment that has declared it.
	h.requireCommand(false, loss, "deployment", "rollback")
	h.requireCommand(true, keeping.id, "deploy", keeping.path)
	h.requireCommand(true, "Removed", "deployment", "remove", blocking.id)
	h.requireCommand(false, loss, "deployment", "rollback", first.id)
	h.requireCommand(true, "Activated", "deployment", "rollback", first.id, "--allow-field-loss")
	h.startTransaction("held", "visit", json.RawMessage(`{"update":{"count":3}}`))
	h.requireNoError(h.sendApproval("held", ""))
	h.waitUntil("the transaction is held", func() bool {
		transactions, err := h.client.Lookup(h.ctx, "held")
		return err == nil && transactions[0].Held
	})
	h.requireCommand(true, `would drop the stored field "IsBlocked"`, "tx", "describe", "held")
	h.requireCommand(true, "Migrated: 1", "deploy", keeping.path, "--migrate")
	h.requireOutcome("held", "")
	h.requireCommand(true, blocking.id, "deploy", blocking.path)
	h.startTransaction("read", "visit", json.RawMessage(`{"update":{}}`))
	requireCustomer("read", `{"Count":3,"IsBlocked":true}`)
}

func TestDeployWithMigrationLeavesNoTransactionThatDropsAField(t *testing.T) {
	t.Parallel()
	build := buildTestProgram(t, "customers", "")
	first, blocking, keeping := selectProgram(t, build, "call"), selectProgram(t, build, "blocking"), selectProgram(t, build, "keepingcall")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 1})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.startTransaction("open", "call", json.RawMessage(`{"update":{"count":2}}`))
	h.requireCommand(true, keeping.id, "deploy", keeping.path)
	h.requireCommand(false, "1 open transactions have programs that the new deployment lacks", "deploy", blocking.path, "--migrate")
	h.requireDeployment(first, "draining, 1 open, 0 held")

	// This is the state after a killed 'deploy --migrate'.
	h.requireCommand(true, "Paused", "deployment", "pause", first.id)
	h.requireCommand(true, "reprise deployment resume "+first.id[:12], "deploy", blocking.path, "--migrate")
}

func TestNullForANumberIsRefused(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, buildTestProgram(t, "customers", "").path, localcluster.Config{GroupCount: 1})
	_, startErr := c.client.Start(c.ctx, client.StartRequest{ID: "x", Program: "visit", Input: json.RawMessage(`{"hours":null}`)})
	_, sendErr := c.client.Send(c.ctx, client.Message{ID: "m", Name: "approvals", Key: []string{"x"}, Payload: json.RawMessage(`{"rank":null}`)})
	for field, err := range map[string]error{"hours": startErr, "rank": sendErr} {
		if !errors.Is(err, client.ErrInvalidArgument) || !strings.Contains(err.Error(), `"`+field+`": expected a number, got null`) {
			t.Errorf("the error for %s is %v, expected a refusal that names it", field, err)
		}
	}
}
