package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// blockingNode holds each request until release is closed. It then fails each write with the write's ID as the message,
// or the request with err.
type blockingNode struct {
	Node
	requests chan blockedRequest
	release  chan struct{}
	err      error
}

type blockedRequest struct {
	ctx    context.Context
	writes rpc.WriteBatch
}

func (n *blockingNode) SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error) {
	n.requests <- blockedRequest{ctx, writes}
	select {
	case <-n.release:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var results []request.WriteResult
	for _, write := range writes {
		results = append(results, request.WriteResult{Error: &request.Error{Message: write.ID}})
	}
	return results, n.err
}

func (n *blockingNode) takeRequests() (requests []blockedRequest, sizes []int) {
	synctest.Wait()
	for len(n.requests) > 0 {
		next := <-n.requests
		requests, sizes = append(requests, next), append(sizes, len(next.writes))
	}
	return requests, sizes
}

func runWithMergingNode(t *testing.T, test func(t *testing.T, node *mergingNode, remote *blockingNode)) {
	synctest.Test(t, func(t *testing.T) {
		remote := &blockingNode{requests: make(chan blockedRequest, 1000), release: make(chan struct{})}
		test(t, &mergingNode{Node: remote}, remote)
	})
}

// submitSingleWrites submits count copies of write in order, with their indexes as IDs. Each call stores its error, or
// that of its result, at its index.
func submitSingleWrites(ctx context.Context, node Node, write request.Write, count int) []error {
	failures := make([]error, count)
	for index := range count {
		write.ID = fmt.Sprint(index)
		writes := []request.Write{write}
		go func() {
			results, err := node.SubmitWrites(ctx, writes)
			if err == nil {
				err = results[0].Error
			}
			failures[index] = err
		}()
		synctest.Wait()
	}
	return failures
}

func TestMergedWritesGetTheirOwnResults(t *testing.T) {
	runWithMergingNode(t, func(t *testing.T, node *mergingNode, remote *blockingNode) {
		startTime, failures := time.Now(), submitSingleWrites(t.Context(), node, request.Write{}, 14)
		close(remote.release)
		_, sizes := remote.takeRequests()
		if !slices.Equal(sizes, []int{1, 1, 1, 2, 3, 4, 2}) || time.Since(startTime) > 0 {
			t.Errorf("the requests have %v writes after %v", sizes, time.Since(startTime))
		}
		for index, err := range failures {
			if fmt.Sprint(err) != fmt.Sprint(index) {
				t.Errorf("write %d got the result of write %v", index, err)
			}
		}
	})
}

func TestUnansweredRequestsDelayAWriteByAtMostTheLimit(t *testing.T) {
	runWithMergingNode(t, func(t *testing.T, node *mergingNode, remote *blockingNode) {
		remote.err = errors.New("connection reset")
		failures := submitSingleWrites(t.Context(), node, request.Write{}, 7)
		time.Sleep(MaxBatchDelay)
		if _, sizes := remote.takeRequests(); !slices.Equal(sizes, []int{1, 1, 1, 2, 2}) {
			t.Errorf("the requests have %v writes", sizes)
		}
		close(remote.release)
		synctest.Wait()
		if !slices.Equal(failures, slices.Repeat([]error{remote.err}, 7)) {
			t.Errorf("the errors are %v; expected that of the request for each write", failures)
		}
	})
}

func TestMergedRequestEndsWithItsLastCaller(t *testing.T) {
	runWithMergingNode(t, func(t *testing.T, node *mergingNode, remote *blockingNode) {
		firstContext, cancelFirst := context.WithCancel(t.Context())
		secondContext, cancelSecond := context.WithCancel(t.Context())
		failures := submitSingleWrites(firstContext, node, request.Write{}, 4)
		submitSingleWrites(secondContext, node, request.Write{}, 1)
		cancelFirst()
		requests, _ := remote.takeRequests()
		if code := rpc.DecodeError(failures[3]).GetCode(); code != rpc.OutcomeUnknown || requests[3].ctx.Err() != nil {
			t.Errorf("one of two callers left with %v, and their request has %v", code, requests[3].ctx.Err())
		}
		cancelSecond()
		synctest.Wait()
		if requests[3].ctx.Err() == nil || node.inFlightCount != 0 {
			t.Errorf("%d writes are in flight without a caller", node.inFlightCount)
		}
	})
}

func TestCancellationsAreNotMerged(t *testing.T) {
	runWithMergingNode(t, func(t *testing.T, node *mergingNode, remote *blockingNode) {
		submitSingleWrites(t.Context(), node, request.Write{Kind: request.Cancellation}, 10)
		if _, sizes := remote.takeRequests(); len(sizes) != 10 {
			t.Errorf("the requests have %v writes", sizes)
		}
	})
}

func TestMergedRequestsStayWithinTheSizeLimit(t *testing.T) {
	runWithMergingNode(t, func(t *testing.T, node *mergingNode, remote *blockingNode) {
		var write request.Write
		write.Payload.CBOR = make([]byte, limits.MaxPayloadBytes)
		write.Payload.JSON = make([]byte, limits.MaxPayloadJSONBytes)
		submitSingleWrites(t.Context(), node, write, 300)
		requests, _ := remote.takeRequests()
		for _, merged := range requests {
			if size := merged.writes.SizeVT(); size > limits.MaxRequestBytes {
				t.Errorf("a request has %d bytes", size)
			}
		}
	})
}
