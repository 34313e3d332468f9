package server_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type applyFunc = func(*reprisev1.SubmitRequest) *reprisev1.SubmitResponse

// newGRPCClient returns a client that shares no code with the server and allows forwarding.
func newGRPCClient(t *testing.T, node *servertest.Node) reprisev1connect.RepriseServiceClient {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return reprisev1connect.NewRepriseServiceClient(&http.Client{Transport: transport}, "http://"+node.Address, connect.WithGRPC())
}

func newStart(id string) *reprisev1.StartRequest {
	return &reprisev1.StartRequest{Id: id, Program: servertest.Program}
}

func requireError(t *testing.T, actual *reprisev1.Error, code reprisev1.ErrorCode, message string) {
	t.Helper()
	if actual.GetCode() != code || !strings.Contains(actual.GetMessage(), message) {
		t.Errorf("got %s: %s; expected %s: %s", actual.GetCode(), actual.GetMessage(), code, message)
	}
}

func TestSubmitIsSplitByGroupAndFailsPerWrite(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 3, ForwardTimeout: 500 * time.Millisecond})
	cluster.Groups[1].SetLeader(3)
	cluster.Groups[2].SetLeader(platform.NoSlot)
	malformed := newStart("malformed")
	malformed.Input = &reprisev1.Payload{Cbor: []byte{0x82, 1}}
	ids := []string{cluster.NewID("c", 0), cluster.NewID("c", 1), cluster.NewID("c", 2)}
	response, err := newGRPCClient(t, cluster.Groups[0].Nodes[2]).Submit(t.Context(), &reprisev1.SubmitRequest{
		Starts:        []*reprisev1.StartRequest{newStart(ids[2]), newStart(ids[1]), malformed, newStart(ids[0]), newStart(ids[1])},
		Sends:         []*reprisev1.MessageRequest{{Id: "m", Name: "proofs", Key: []string{ids[1]}}},
		Publications:  []*reprisev1.MessageRequest{{Id: "p", Name: "arrivals", Key: []string{ids[0]}}},
		Cancellations: []*reprisev1.CancelRequest{{Id: cluster.NewID("unknown", 1)}},
	})
	if err != nil {
		t.Fatal(err)
	}
	requireError(t, response.Starts[0].Error, rpc.Unavailable, "group 2 is unavailable")
	requireError(t, response.Starts[2].Error, rpc.InvalidArgument, "input: malformed CBOR")
	requireError(t, response.Cancellations[0].Error, rpc.NotFound, "unknown")
	for index, result := range []*reprisev1.WriteResult{response.Starts[4], response.Starts[1], response.Starts[3], response.Sends[0], response.Publications[0]} {
		if result.Error != nil || result.Duplicate != (index == 0) {
			t.Errorf("result %d: %v", index, result)
		}
	}
	if cluster.Groups[0].GetStart(ids[0]) == nil || cluster.Groups[1].GetMessage("m") == nil || cluster.Groups[0].GetMessage("p") == nil {
		t.Error("an acknowledged write had no effect")
	}
}

func TestDisabledForwardingReturnsTheHint(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	cluster.Groups[0].SetLeader(4)
	node := rpc.NewTransport(rpc.Credentials{}).NewNode(cluster.Groups[0].Nodes[1].Address, cluster.Topology.ClusterID, 0)
	_, startErr := node.Start(t.Context(), newStart(cluster.NewID("c", 0)))
	_, lookupErr := node.Lookup(t.Context(), &reprisev1.LookupRequest{Ids: []string{cluster.NewID("c", 0)}})
	for _, err := range []error{startErr, lookupErr} {
		if decoded := rpc.DecodeError(err); decoded.GetCode() != rpc.NotLeader || decoded.GetLeaderSlot() != 4 || connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("got %v with hint %d", err, decoded.GetLeaderSlot())
		}
	}
	_, err := node.Start(t.Context(), newStart(cluster.NewID("c", 1)))
	requireError(t, rpc.DecodeError(err), rpc.NotLeader, "node 0/1 is not in group 1")
	_, err = node.Start(t.Context(), newStart("\xff"))
	requireError(t, rpc.DecodeError(err), rpc.InvalidArgument, `id: "\xff" is not valid UTF-8`)
}

func TestForwardingOutlastsAPausedLeader(t *testing.T) {
	group := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0]
	group.Nodes[0].IsPaused.Store(true)
	client, result := newGRPCClient(t, group.Nodes[1]), make(chan error)
	go func() {
		_, err := client.Start(t.Context(), newStart("c"))
		result <- err
	}()
	testkit.WaitUntil(t, "the paused leader has the request", func() bool { return group.Nodes[0].ActiveCallCount.Load() > 0 })
	group.SetLeader(1)
	if err := <-result; err != nil || group.GetStart("c") == nil {
		t.Fatalf("got %v", err)
	}
}

func TestPossiblyAppliedWriteIsNeverReportedAsRefused(t *testing.T) {
	for _, laterCode := range []reprisev1.ErrorCode{rpc.NotLeader, rpc.Unavailable, rpc.Overloaded, rpc.InvalidArgument} {
		for _, firstErr := range []error{context.Canceled, reprisev1.NewError(rpc.OutcomeUnknown, "deposed"), reprisev1.NewError(rpc.Internal, "defect")} {
			t.Run(fmt.Sprint(firstErr, " then ", laterCode), func(t *testing.T) {
				t.Parallel()
				group := servertest.NewCluster(t, servertest.Config{GroupCount: 1, ForwardTimeout: 200 * time.Millisecond}).Groups[0]
				var attemptCount atomic.Int64
				group.SetSubmitHook(func(_ context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
					if attemptCount.Add(1) == 1 {
						apply(request)
						return nil, firstErr
					}
					return &reprisev1.SubmitResponse{Starts: []*reprisev1.WriteResult{{Error: reprisev1.NewError(laterCode, "refused")}}}, nil
				})
				_, body := postJSON(t, group.Nodes[0], "Start", `{"id":"c","program":"settle"}`)
				requireJSONError(t, body, "unknown", "the write may have taken effect in group 0")
			})
		}
	}
}

func TestOverloadIsReportedWithoutRetries(t *testing.T) {
	group := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0]
	var attemptCount atomic.Int64
	group.SetSubmitHook(func(context.Context, *reprisev1.SubmitRequest, applyFunc) (*reprisev1.SubmitResponse, error) {
		attemptCount.Add(1)
		return nil, reprisev1.NewError(rpc.Overloaded, "queue full")
	})
	_, err := newGRPCClient(t, group.Nodes[2]).Start(t.Context(), newStart("c"))
	requireError(t, rpc.DecodeError(err), rpc.Overloaded, "queue full")
	if connect.CodeOf(err) != connect.CodeResourceExhausted || attemptCount.Load() != 1 {
		t.Errorf("got %v after %d attempts", err, attemptCount.Load())
	}
}

func TestForwardedStreamResumesAtTheNewLeader(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	group, client := cluster.Groups[1], newGRPCClient(t, cluster.Groups[0].Nodes[0])
	group.Commit("earlier")
	stream, err := client.StreamOutcomes(t.Context(), &reprisev1.StreamOutcomesRequest{Group: 1, FromLatest: true})
	if err != nil || !stream.Receive() || stream.Msg().Cursor != 1 {
		t.Fatal(err, stream.Err())
	}
	defer stream.Close()
	group.SetLeader(platform.NoSlot)
	group.Commit("later")
	group.SetLeader(2)
	for stream.Receive() && len(stream.Msg().Transactions) == 0 {
	}
	if transactions := stream.Msg().GetTransactions(); len(transactions) != 1 || transactions[0].Id != "later" {
		t.Errorf("got %v, %v", transactions, stream.Err())
	}
	invalid, _ := client.StreamOutcomes(t.Context(), &reprisev1.StreamOutcomesRequest{Group: 2})
	invalid.Receive()
	requireError(t, rpc.DecodeError(invalid.Err()), rpc.InvalidArgument, "group: 2 is outside the range 0 to 1")
}

func TestOversizedProtobufRequestsAreRefused(t *testing.T) {
	client := newGRPCClient(t, servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0].Nodes[0])
	_, err := client.Start(t.Context(), newStart(strings.Repeat("a", limits.MaxRequestBytes)))
	requireError(t, rpc.DecodeError(err), rpc.InvalidArgument, "bytes exceed the limit of 8388608")
	_, err = client.Submit(t.Context(), &reprisev1.SubmitRequest{Starts: make([]*reprisev1.StartRequest, 100_000)})
	requireError(t, rpc.DecodeError(err), rpc.InvalidArgument, "more than 20000 items")
}

func TestCallThatIsCancelledBeforeItsHandlerIsUnavailable(t *testing.T) {
	node := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0].Nodes[0]
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost,
		"http://localhost"+reprisev1connect.RepriseServiceWaitProcedure, strings.NewReader(`{"id":"c"}`))
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	node.ServeHTTP(response, request)
	if response.Code != http.StatusServiceUnavailable {
		t.Errorf("got %d %s; expected 503", response.Code, response.Body)
	}
}

func TestShutdownEndsLongPolls(t *testing.T) {
	result := make(chan error)
	t.Run("server", func(t *testing.T) {
		group := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0]
		client := reprisev1connect.NewRepriseServiceClient(http.DefaultClient, "http://"+group.Nodes[0].Address)
		_, err := client.Start(t.Context(), newStart("c"))
		if err != nil {
			t.Fatal(err)
		}
		testkit.WaitUntil(t, "the start has returned", func() bool { return group.Nodes[0].ActiveCallCount.Load() == 0 })
		go func() {
			_, err := client.Wait(context.Background(), &reprisev1.WaitRequest{Id: "c", TimeoutMs: 600_000})
			result <- err
		}()
		testkit.WaitUntil(t, "the wait has arrived", func() bool { return group.Nodes[0].ActiveCallCount.Load() == 1 })
	})
	if err, _ := errors.AsType[*connect.Error](<-result); err == nil || err.Code() != connect.CodeUnavailable {
		t.Errorf("got %v", err)
	}
}
