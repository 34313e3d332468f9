package routing

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// failingReadNode fails the first read with answer, and the others with laterErr. If that is nil, they get no answer.
type failingReadNode struct {
	stalledNode
	answer, laterErr error
	readCount        int
}

func (n *failingReadNode) Read(ctx context.Context, _ *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	n.readCount++
	if n.readCount == 1 {
		return nil, n.answer
	}
	if n.laterErr != nil {
		return nil, n.laterErr
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestUnansweredRetryOfAReadKeepsTheNamedGroup(t *testing.T) {
	answer := reprisev1.NewError(rpc.Unavailable, "group 1 has no leader")
	for _, laterErr := range []error{nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}} {
		runWithNode(t, &failingReadNode{answer: answer, laterErr: laterErr}, func(t *testing.T, router *Router) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := router.Read(ctx, &reprisev1.ReadRequest{Keys: []*reprisev1.ReadKey{{Counter: "accounts", Key: "a"}}})
			expected := answer.Message
			if laterErr != nil {
				expected += "; a later attempt at group 0 failed: " + laterErr.Error()
			}
			if actual := rpc.DecodeError(err); actual.GetCode() != answer.Code || actual.GetMessage() != expected {
				t.Errorf("the error is %v, expected %s: %s", err, answer.Code, expected)
			}
		})
	}
}
