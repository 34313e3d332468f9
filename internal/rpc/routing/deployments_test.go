package routing

import (
	"context"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// failingNode answers each ChangeDeployment with the next of codes.
type failingNode struct {
	Node
	codes []reprisev1.ErrorCode
}

func (n *failingNode) ListDeployments(context.Context, *reprisev1.ListDeploymentsRequest) (*reprisev1.ListDeploymentsResponse, error) {
	return &reprisev1.ListDeploymentsResponse{}, nil
}

func (n *failingNode) ChangeDeployment(context.Context, *reprisev1.ChangeDeploymentRequest) (*reprisev1.Deployment, error) {
	code := n.codes[0]
	n.codes = n.codes[1:]
	return nil, reprisev1.NewError(code, "scripted failure")
}

func TestPossiblyAppliedChangeIsNotReportedAsRefused(t *testing.T) {
	for _, test := range []struct{ first, second, expected reprisev1.ErrorCode }{
		{rpc.OutcomeUnknown, rpc.Unauthenticated, rpc.OutcomeUnknown},
		{rpc.OutcomeUnknown, rpc.FailedPrecondition, rpc.OutcomeUnknown},
		{rpc.OutcomeUnknown, rpc.NotFound, rpc.NotFound},
		{rpc.NotLeader, rpc.Unauthenticated, rpc.Unauthenticated},
	} {
		runWithNode(t, &failingNode{codes: []reprisev1.ErrorCode{test.first, test.second}}, func(t *testing.T, router *Router) {
			_, err := router.ChangeDeployment(t.Context(), &reprisev1.ChangeDeploymentRequest{Action: deploy.Pause, Group: new(uint32(0))})
			if actual := rpc.DecodeError(err).GetCode(); actual != test.expected {
				t.Errorf("after %s and %s: code = %s, expected %s", test.first, test.second, actual, test.expected)
			}
		})
	}
}
