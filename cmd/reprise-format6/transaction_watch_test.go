package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// outcomeService stands for all nodes of two groups. Group 0 has one batch of five outcomes, and group 1 answers late.
type outcomeService struct {
	reprisev1connect.UnimplementedRepriseServiceHandler
	reprisev1connect.UnimplementedAdminServiceHandler
	address string
	// waitAnswers has the status for each call of Wait. Zero and the end of the list give UNAUTHENTICATED.
	waitAnswers []reprisev1.TransactionStatus
	waitCount   atomic.Int64
	// batchDuration is the time that the transfer of the batch takes.
	batchDuration time.Duration
	// hasUnavailableGroup makes group 1 send no batch, and interrupts the command at its first output.
	hasUnavailableGroup bool
}

func (s *outcomeService) GetTopology(context.Context, *reprisev1.GetTopologyRequest) (*reprisev1.Topology, error) {
	group := &reprisev1.GroupAddresses{Addresses: slices.Repeat([]string{s.address}, platform.GroupSize)}
	return &reprisev1.Topology{ClusterId: "test", Groups: []*reprisev1.GroupAddresses{group, group}}, nil
}

func (*outcomeService) GetNodeStatus(context.Context, *reprisev1.GetNodeStatusRequest) (*reprisev1.NodeStatus, error) {
	return &reprisev1.NodeStatus{Serving: true}, nil
}

func (s *outcomeService) Wait(context.Context, *reprisev1.WaitRequest) (*reprisev1.Transaction, error) {
	if index := int(s.waitCount.Add(1)) - 1; index < len(s.waitAnswers) && s.waitAnswers[index] != 0 {
		return &reprisev1.Transaction{Id: "c", Status: s.waitAnswers[index]}, nil
	}
	return nil, rpc.EncodeError(reprisev1.NewError(rpc.Unauthenticated, "the token is no longer valid"))
}

func (s *outcomeService) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, stream *connect.ServerStream[reprisev1.OutcomeBatch]) error {
	if request.Group == 1 && s.hasUnavailableGroup {
		<-ctx.Done()
		return nil
	}
	time.Sleep(time.Duration(request.Group) * 100 * time.Millisecond)
	_ = stream.Send(&reprisev1.OutcomeBatch{Cursor: request.Cursor})
	if request.Group == 0 && request.Cursor == 0 {
		batch := &reprisev1.OutcomeBatch{Cursor: 1}
		for index := range 5 {
			batch.Transactions = append(batch.Transactions,
				&reprisev1.Transaction{Id: fmt.Sprint("c-", index), Status: reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED})
		}
		_ = stream.Send(batch)
	}
	<-ctx.Done()
	return nil
}

// slowWriter spreads each write that can be a batch with outcomes over duration.
type slowWriter struct {
	http.ResponseWriter
	http.Flusher
	duration time.Duration
}

func (w slowWriter) Write(data []byte) (int, error) {
	if !strings.Contains(string(data), "c-0") {
		return w.ResponseWriter.Write(data)
	}
	for index := range data {
		time.Sleep(w.duration / time.Duration(len(data)))
		_, _ = w.ResponseWriter.Write(data[index : index+1])
		w.Flush()
	}
	return len(data), nil
}

// cancellingWriter cancels a context at each write.
type cancellingWriter context.CancelFunc

func (cancel cancellingWriter) Write(data []byte) (int, error) {
	cancel()
	return len(data), nil
}

// runCommand returns the standard output and error of `reprise tx`.
func (s *outcomeService) runCommand(t *testing.T, arguments ...string) (output, diagnostics string, err error) {
	mux := http.NewServeMux()
	mux.Handle(reprisev1connect.NewRepriseServiceHandler(s))
	mux.Handle(reprisev1connect.NewAdminServiceHandler(s))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mux.ServeHTTP(slowWriter{response, response.(http.Flusher), s.batchDuration}, request)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	s.address = server.Listener.Addr().String()
	server.Start()
	defer server.Close()
	var outputBuffer, diagnosticBuffer strings.Builder
	root := newRootCommand()
	root.SetArgs(slices.Concat([]string{"tx"}, arguments, []string{"--address", s.address}))
	root.SetOut(&outputBuffer)
	root.SetErr(&diagnosticBuffer)
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Timeout)
	defer cancel()
	if s.hasUnavailableGroup {
		root.SetOut(io.MultiWriter(&outputBuffer, cancellingWriter(cancel)))
	}
	err = root.ExecuteContext(ctx)
	return outputBuffer.String(), diagnosticBuffer.String(), err
}

func TestLimitedWatchesPrintEachOutcomeOnce(t *testing.T) {
	for _, position := range []string{"--from-start", "--from-start=false"} {
		var ids []string
		for _, limit := range []string{"2", "2", "1"} {
			output, diagnostics, err := new(outcomeService).runCommand(t, "watch", "--limit", limit, position)
			testkit.RequireNoError(t, err)
			_, cursor, hasCursor := strings.Cut(diagnostics, "--cursor ")
			if !hasCursor {
				t.Fatalf("the watch with %s printed no cursor: %q", position, diagnostics)
			}
			ids, position = append(ids, regexp.MustCompile(`c-\d`).FindAllString(output, -1)...), "--cursor="+strings.TrimSpace(cursor)
		}
		if actual := strings.Join(ids, " "); actual != "c-0 c-1 c-2 c-3 c-4" || position != "--cursor=1,0" {
			t.Errorf("the watches printed %s and %s, expected each ID once and --cursor=1,0", actual, position)
		}
	}
}

func TestInterruptedWatchPrintsACursorWhileAGroupIsUnavailable(t *testing.T) {
	_, diagnostics, err := (&outcomeService{hasUnavailableGroup: true}).runCommand(t, "watch")
	testkit.RequireNoError(t, err)
	if !strings.Contains(diagnostics, "group 1 has not answered") || !strings.HasSuffix(diagnostics, "--cursor 1,0\n") {
		t.Errorf("the watch printed %q, expected a warning about group 1 and --cursor 1,0", diagnostics)
	}
}

func TestWatchReceivesABatchThatTakesLongerThanTheHeartbeatTimeout(t *testing.T) {
	t.Parallel()
	service := &outcomeService{batchDuration: 4 * time.Second}
	if output, _, err := service.runCommand(t, "watch", "--limit=5"); err != nil || !strings.Contains(output, "c-4") {
		t.Errorf("the watch printed %q with the error %v, expected five outcomes", output, err)
	}
}

func TestWaitReportsARevocationAfterAnOpenStatus(t *testing.T) {
	service := &outcomeService{waitAnswers: []reprisev1.TransactionStatus{reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN}}
	if _, _, err := service.runCommand(t, "wait", "c"); err == nil || !strings.Contains(err.Error(), "no longer valid") {
		t.Errorf("the error is %v, expected that of the token", err)
	}
}

// The repeated call asks the token source again.
func TestWaitIsRepeatedWhenItsTokenEnds(t *testing.T) {
	service := &outcomeService{waitAnswers: []reprisev1.TransactionStatus{0, reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED}}
	_, _, err := service.runCommand(t, "wait", "c")
	testkit.RequireNoError(t, err)
}
