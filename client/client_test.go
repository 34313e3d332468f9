package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// refusalTimeout ends a call to a group without a leader. The error names the group only if a node has answered by then.
const refusalTimeout = 2 * time.Second

type terms struct {
	Escrow int64 `json:"escrow"`
}

func startCluster(t *testing.T, config servertest.Config, options ...client.Option) (*servertest.Cluster, *client.Client) {
	t.Parallel()
	return startSerialCluster(t, config, options...)
}

// startSerialCluster is startCluster for a test that does not run in parallel with others.
func startSerialCluster(t *testing.T, config servertest.Config, options ...client.Option) (*servertest.Cluster, *client.Client) {
	cluster := servertest.NewCluster(t, config)
	connection, err := client.New(t.Context(), []string{cluster.Groups[0].Nodes[4].Address}, options...)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return cluster, connection
}

func newStart(id string) client.StartRequest {
	return client.StartRequest{ID: id, Program: servertest.Program, Input: terms{Escrow: 1<<53 + 1}}
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func requireError(t *testing.T, err error, code client.Code, message string) {
	t.Helper()
	if actual, _ := errors.AsType[*client.Error](err); !errors.Is(err, code) || actual.Code != code || !strings.Contains(err.Error(), message) {
		t.Errorf("got %v; expected %s: %s", err, code, message)
	}
}

func TestCallsReachTheLeaderOfTheirGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, handlersByAddress := newInMemoryCluster(t, 3)
		for _, group := range cluster.Groups {
			delete(handlersByAddress, group.Nodes[0].Address)
			delete(handlersByAddress, group.Nodes[1].Address)
		}
		connection := connectInMemory(t, handlersByAddress, cluster.Groups[0].Nodes[4].Address)
		ctx := t.Context()
		for index, group := range cluster.Groups {
			group.SetLeader(2 + index)
		}
		for index, group := range cluster.Groups {
			id := cluster.NewID("c", index)
			request := newStart(id)
			request.Deadline = time.Microsecond
			for _, expectedDuplicate := range []bool{false, true} {
				if result, err := connection.Start(ctx, request); err != nil || result.Duplicate != expectedDuplicate {
					t.Fatalf("got %v, %v", result, err)
				}
			}
			if connection.GetHomeGroup(id) != index || group.GetStart(id).DeadlineMs != 1 {
				t.Errorf("got home group %d and start %v", connection.GetHomeGroup(id), group.GetStart(id))
			}
			_, err := connection.Send(ctx, client.Message{ID: "m", Name: "proofs", Key: []string{id}, Sender: "s", TTL: time.Second, Consumers: 2})
			testkit.RequireNoError(t, err)
			if message := group.GetMessage("m"); message.Sender != "s" || message.TtlMs != 1000 || message.Consumers != 2 {
				t.Errorf("got %v", message)
			}
			_, err = connection.Publish(ctx, client.Message{ID: "p", Name: "arrivals", Key: []string{id, "voyage"}, Payload: json.RawMessage(`{"a":1}`)})
			testkit.RequireNoError(t, err)

			snapshot, err := connection.Read(ctx, client.ReadKey{Counter: "accounts", Key: "abc"}, client.ReadKey{Map: "terms", Key: id})
			testkit.RequireNoError(t, err)
			if text, _ := json.Marshal(snapshot.Values[1].Value); snapshot.Values[0].Amount != 3 || snapshot.Values[1].Group != index || string(text) != `{"escrow":9007199254740993}` {
				t.Errorf("got %+v", snapshot)
			}

			_, err = connection.Cancel(ctx, id)
			testkit.RequireNoError(t, err)
			if transaction, err := connection.Wait(ctx, id); err != nil || transaction.Status != client.StatusAborted || transaction.ErrorCode != "cancelled" {
				t.Errorf("got %+v, %v", transaction, err)
			}
			if status, err := connection.GetNodeStatus(ctx, group.Nodes[2+index].Address); err != nil || !status.Serving {
				t.Errorf("got %v, %v", status, err)
			}
		}
		_, err := connection.Wait(ctx, "unknown")
		requireError(t, err, client.ErrNotFound, `"unknown"`)
		_, err = connection.Cancel(ctx, "unknown")
		requireError(t, err, client.ErrNotFound, `"unknown"`)
		_, err = connection.Start(ctx, client.StartRequest{ID: "c", Program: "other"})
		requireError(t, err, client.ErrInvalidArgument, `"other" is not deployed`)
		_, err = connection.GetNodeStatus(ctx, cluster.Groups[0].Nodes[0].Address)
		requireError(t, err, client.ErrUnavailable, "connection refused")
	})
}

func TestNewUsesAnyNodeThatAnswers(t *testing.T) {
	cluster, _ := startCluster(t, servertest.Config{GroupCount: 2, DownSlots: []int{0}})
	nodes := cluster.Groups[1].Nodes
	nodes[1].IsPaused.Store(true)
	connection, err := client.New(t.Context(), []string{nodes[0].Address, nodes[1].Address, " http://" + nodes[2].Address + "/"})
	testkit.RequireNoError(t, err)
	defer connection.Close()
	if connection.GetGroupCount() != 2 {
		t.Errorf("got %v", connection.GetTopology())
	}
	_, err = client.New(newTimeoutContext(t, 200*time.Millisecond), []string{nodes[0].Address})
	requireError(t, err, client.ErrUnavailable, nodes[0].Address)
	_, err = client.New(t.Context(), []string{"localhost"})
	requireError(t, err, client.ErrInvalidArgument, "host:port")
	_, err = client.New(t.Context(), nil)
	requireError(t, err, client.ErrInvalidArgument, "addresses")
}

func TestInvalidRequestsFailLocally(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	cluster.Groups[0].SetLeader(platform.NoSlot)
	for expected, request := range map[string]client.StartRequest{
		"id: 257 bytes exceed the limit of 256":        newStart(strings.Repeat("a", 257)),
		"input: unsupported type: func()":              {ID: "c", Program: "p", Input: func() {}},
		"input: 65541 bytes exceed the limit of 65536": {ID: "c", Program: "p", Input: make([]byte, limits.MaxPayloadBytes)},
		"deadline_ms: -1 is outside the range":         {ID: "c", Program: "p", Deadline: -1},
	} {
		_, err := connection.Start(t.Context(), request)
		requireError(t, err, client.ErrInvalidArgument, expected)
		err = connection.StartAsync(t.Context(), request, func(client.WriteResult, error) { t.Error("the callback ran") })
		requireError(t, err, client.ErrInvalidArgument, expected)
	}
	_, err := connection.Read(t.Context(), client.ReadKey{Key: "k"})
	requireError(t, err, client.ErrInvalidArgument, "keys[0]")
	_, err = connection.Lookup(t.Context(), "a", "")
	requireError(t, err, client.ErrInvalidArgument, "ids[1]")
}

func TestLookupAcceptsMoreIDsThanOneRequest(t *testing.T) {
	_, connection := startCluster(t, servertest.Config{GroupCount: 2})
	ids := make([]string, 3*limits.MaxBatchItems)
	for index := range ids {
		ids[index] = fmt.Sprint("c-", index)
	}
	const openIndex = 25_000
	_, err := connection.Start(t.Context(), newStart(ids[openIndex]))
	testkit.RequireNoError(t, err)
	transactions, err := connection.Lookup(t.Context(), ids...)
	testkit.RequireNoError(t, err)
	for index, id := range ids {
		if actual := transactions[index]; actual.ID != id || (actual.Status == client.StatusOpen) != (index == openIndex) {
			t.Fatalf("index %d: got %+v", index, actual)
		}
	}
	if audited, err := connection.LookupWithAudit(t.Context(), ids[openIndex]); err != nil || audited[0].Audit.GetProgram() != servertest.Program {
		t.Errorf("got %+v, %v", audited, err)
	}
}

func TestWaitAndReadOutlastAPausedLeader(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	group := cluster.Groups[0]
	_, err := connection.Start(t.Context(), newStart("c"))
	testkit.RequireNoError(t, err)
	group.Nodes[0].IsPaused.Store(true)
	_, err = connection.Read(t.Context(), client.ReadKey{Counter: "accounts", Key: "a"})
	testkit.RequireNoError(t, err)

	time.AfterFunc(50*time.Millisecond, func() {
		group.SetLeader(3)
		group.Commit("c")
	})
	// The attempt's own timeout is 40 s, so only a probe can end it in time.
	transaction, err := connection.Wait(newTimeoutContext(t, 20*time.Second), "c")
	testkit.RequireNoError(t, err)
	var result terms
	if err := transaction.Result.Decode(&result); err != nil || transaction.Status != client.StatusCommitted || result.Escrow != 1<<53+1 {
		t.Errorf("got %+v, %v", transaction, err)
	}
}

func TestQueryErrorsNameTheUnavailableGroup(t *testing.T) {
	runInVirtualTime(t, 2, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		cluster.Groups[1].SetLeader(platform.NoSlot)
		healthyID, failedID := cluster.NewID("c", 0), cluster.NewID("c", 1)
		_, err := connection.Lookup(newTimeoutContext(t, refusalTimeout), healthyID, failedID)
		requireError(t, err, client.ErrUnavailable, "group 1 is unavailable")
		_, err = connection.Read(newTimeoutContext(t, refusalTimeout), client.ReadKey{Counter: "a", Key: healthyID}, client.ReadKey{Counter: "a", Key: failedID})
		requireError(t, err, client.ErrUnavailable, "unavailable: group 1 did not answer")
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%v does not match the context's error", err)
		}
	})
}

func TestDeployActivatesOnlyAfterStagingEverywhere(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 5})
	last := cluster.Groups[4]
	last.SetLeader(platform.NoSlot)
	_, err := connection.Deploy(newTimeoutContext(t, refusalTimeout), []byte("version 1"))
	requireError(t, err, client.ErrUnavailable, "group 4")
	if id := cluster.Groups[0].GetActiveDeployment(); id != "" {
		t.Errorf("deployment %s is active", id)
	}

	last.SetLeader(2)
	last.SetActivationError(reprisev1.NewError(rpc.FailedPrecondition, "refused"))
	_, err = connection.Deploy(t.Context(), []byte("version 1"))
	requireError(t, err, client.ErrOutcomeUnknown, "may be active in only some groups; deploy it again: group 4")

	last.SetActivationError(nil)
	deployment, err := connection.Deploy(t.Context(), make([]byte, limits.MaxRequestBytes+1))
	testkit.RequireNoError(t, err)
	for index, group := range cluster.Groups {
		if id := group.GetActiveDeployment(); id != deployment.ID || len(deployment.Programs) != 1 {
			t.Errorf("group %d has %q; expected %+v", index, id, deployment)
		}
	}
}

func TestDeploySkipsAGroupThatIsRemovedDuringTheUpload(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 2})
	target := resize.NewBalancedTarget(cluster.Topology.GetShardMap(), []int{0}, make([]int, keyspace.ShardCount))
	target.Epoch = cluster.Topology.GetShardMap().GetEpoch() + 1
	drained, err := keyspace.DecodeShardMap(target)
	testkit.RequireNoError(t, err)
	cluster.Groups[1].SetLeader(platform.NoSlot)
	defer time.AfterFunc(refusalTimeout, func() { cluster.SetShardMap(drained) }).Stop()
	deployment, err := connection.Deploy(newTimeoutContext(t, time.Minute), []byte("version 1"))
	testkit.RequireNoError(t, err)
	if id := cluster.Groups[0].GetActiveDeployment(); id != deployment.ID {
		t.Errorf("group 0 has the deployment %q, expected %q", id, deployment.ID)
	}
}

func TestValuePrintsAsJSON(t *testing.T) {
	const expected = `{"a":1} null`
	if text := fmt.Sprintf("%v %v", client.Value{0xa1, 0x61, 'a', 1}, client.Value(nil)); text != expected {
		t.Fatalf("text = %s, expected %s", text, expected)
	}
}
