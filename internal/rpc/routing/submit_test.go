package routing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
)

// scriptedNode answers each call of SubmitWrites with the next element of results, and records its writes.
type scriptedNode struct {
	Node
	results [][]request.WriteResult
	batches [][]request.Write
}

func (n *scriptedNode) SubmitWrites(_ context.Context, writes []request.Write) ([]request.WriteResult, error) {
	n.batches = append(n.batches, writes)
	return n.results[len(n.batches)-1], nil
}

func TestSubmitPassesItsSliceToTheNodeAndRetriesOnlyFailedWrites(t *testing.T) {
	conflict := request.WriteResult{Error: request.NewError(request.Conflict, "differs")}
	notLeader := request.WriteResult{Error: request.NewError(request.NotLeader, "deposed")}
	node := &scriptedNode{results: [][]request.WriteResult{{conflict, notLeader, {}}, {{Duplicate: true}}}}
	writes, results := []request.Write{{ID: "a"}, {ID: "b"}, {ID: "c"}}, make([]request.WriteResult, 3)
	runWithNode(t, node, func(t *testing.T, router *Router) { router.Submit(t.Context(), writes, results) })
	if &node.batches[0][0] != &writes[0] {
		t.Error("the first attempt got a copy of the writes")
	}
	if retried := node.batches[1]; len(retried) != 1 || retried[0].ID != "b" {
		t.Errorf("the second attempt got %+v, expected write b", retried)
	}
	if expected := []request.WriteResult{conflict, {Duplicate: true}, {}}; !slices.Equal(results, expected) {
		t.Errorf("got %+v, expected %+v", results, expected)
	}
}

func TestSubmitSkipsWritesThatHaveAnError(t *testing.T) {
	denied := request.WriteResult{Error: request.NewError(request.PermissionDenied, "denied")}
	node := &scriptedNode{results: [][]request.WriteResult{{{Duplicate: true}}}}
	writes, results := []request.Write{{ID: "a"}, {ID: "b"}}, []request.WriteResult{denied, {}}
	runWithNode(t, node, func(t *testing.T, router *Router) { router.Submit(t.Context(), writes, results) })
	if sent := node.batches[0]; len(sent) != 1 || sent[0].ID != "b" || results[0] != denied || !results[1].Duplicate {
		t.Errorf("the node got %+v, and the results are %+v", sent, results)
	}
}

func TestForwardingRouterRetriesOnlyASingleCancellation(t *testing.T) {
	refused := request.WriteResult{Error: request.NewError(request.Overloaded, "unfinished work")}
	node := &scriptedNode{results: [][]request.WriteResult{{refused}, {refused}, {{}}, {refused, {}}}}
	writes := []request.Write{{Kind: request.Cancellation, ID: "a"}, {Kind: request.Start, ID: "b"}}
	single, batch := make([]request.WriteResult, 1), make([]request.WriteResult, 2)
	runWithNode(t, node, func(t *testing.T, router *Router) {
		router.config.RetryTimeout = time.Minute
		router.Submit(t.Context(), writes[:1], single)
		router.Submit(t.Context(), writes, batch)
	})
	if single[0].Error != nil || batch[0].Error.GetCode() != request.Overloaded || len(node.batches) != 4 {
		t.Errorf("%d attempts give %+v for the single cancellation and %+v for the batch", len(node.batches), single, batch)
	}
}

func TestWaitingCancellationDoesNotDelayItsBatchAndStaysUnknown(t *testing.T) {
	waiting := request.WriteResult{Error: &request.Error{Code: request.OutcomeUnknown, LeaderSlot: new(uint32(0))}}
	node := &scriptedNode{results: [][]request.WriteResult{{waiting}, {{}}, {waiting, {}}}}
	writes := []request.Write{{Kind: request.Cancellation, ID: "a"}, {Kind: request.Start, ID: "b"}}
	single, batch := make([]request.WriteResult, 1), make([]request.WriteResult, 2)
	runWithNode(t, node, func(t *testing.T, router *Router) {
		router.config.RetryTimeout = time.Minute
		router.Submit(t.Context(), writes[:1], single)
		router.Submit(t.Context(), writes, batch)
	})
	if single[0].Error != nil || batch[0].Error.GetCode() != request.OutcomeUnknown || len(node.batches) != 3 {
		t.Errorf("%d attempts give %+v for the single cancellation and %+v for the batch", len(node.batches), single, batch)
	}
}

func TestRetryOfCancellationThatCausedAbortIsNoDuplicate(t *testing.T) {
	for _, causedAbort := range []bool{false, true} {
		node := &scriptedNode{results: [][]request.WriteResult{
			{{Error: &request.Error{Code: request.OutcomeUnknown, CausedAbort: causedAbort}}},
			{{Error: request.NewError(request.Overloaded, "unfinished work")}}, {{Duplicate: true}},
		}}
		results := make([]request.WriteResult, 1)
		runWithNode(t, node, func(t *testing.T, router *Router) {
			router.config.RetryTimeout = time.Minute
			router.Submit(t.Context(), []request.Write{{Kind: request.Cancellation, ID: "a"}}, results)
		})
		if expected := (request.WriteResult{Duplicate: !causedAbort}); results[0] != expected {
			t.Errorf("with causedAbort %t the result is %+v, expected %+v", causedAbort, results[0], expected)
		}
	}
}

func TestForwardingRouterReturnsARefusalOfTheClassWithItsGroup(t *testing.T) {
	refusal := request.NewOverloadError(request.ScopeClass, time.Second, "too many cancellations")
	node, results := &scriptedNode{results: [][]request.WriteResult{{{Error: refusal}}}}, make([]request.WriteResult, 1)
	runWithNode(t, node, func(t *testing.T, router *Router) {
		router.config.RetryTimeout = time.Minute
		router.Submit(t.Context(), []request.Write{{Kind: request.Cancellation, ID: "a"}}, results)
	})
	if err := results[0].Error; len(node.batches) != 1 || err.RetryAfter != time.Second || err.RefusingGroup == nil || refusal.RefusingGroup != nil {
		t.Errorf("%d attempts give %+v, expected one attempt and a copy of the refusal with its group", len(node.batches), err)
	}
}
