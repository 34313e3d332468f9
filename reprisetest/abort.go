package reprisetest

import (
	"fmt"
	"math"
	"strings"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Cancel calls [Transaction.TryCancel], and fails the test if that returns an error.
func (x *Transaction) Cancel() {
	x.cluster.t.Helper()
	x.cluster.requireNoError(x.TryCancel())
}

// TryCancel requests a cancellation, and skips time until that is decided as in a real cluster. It returns an error if
// the transaction commits, has disabled cancellation, or allows no abort after a request with effects.
// Within [Cluster.RunConcurrently] it only requests the cancellation, and returns nil.
func (x *Transaction) TryCancel() error {
	x.cluster.t.Helper()
	x.home.nextEntry.Cancellations = append(x.home.nextEntry.Cancellations, x.id)
	if x.cluster.isBatching {
		return nil
	}
	for x.IsOpen() {
		switch status, _ := x.home.state.GetCancelStatus(x.id); status {
		case engine.CancelDisabled:
			return fmt.Errorf("the program of transaction %q has disabled cancellation", x.id)
		case engine.CancelProtected:
			return fmt.Errorf("transaction %q has sent a request that may have been processed, and does not allow an abort", x.id)
		default:
			x.cluster.skipToNextEvent(math.MaxInt64)
		}
	}
	return x.checkAborted()
}

// Terminate aborts the transaction at once with the code terminated, unless it has already aborted. It fails the test if
// the transaction has committed.
func (x *Transaction) Terminate() {
	x.cluster.t.Helper()
	x.home.nextEntry.Terminations = append(x.home.nextEntry.Terminations, x.id)
	x.cluster.finishWrite()
	x.cluster.requireNoError(x.checkAborted())
}

func (x *Transaction) checkAborted() error {
	if x.outcome != nil && x.outcome.ErrorCode == "" {
		return fmt.Errorf("transaction %q has already committed", x.id)
	}
	return nil
}

// ensureTransaction returns the Transaction of t, and creates it if t is a new follow-up.
func (c *Cluster) ensureTransaction(t *engine.Transaction) *Transaction {
	if c.transactions[t.Id] == nil {
		x := c.newTransaction(&enginepb.Start{Id: strings.Clone(t.Id), Deployment: t.Deployment})
		c.transactions[x.id], c.startOrder = x, append(c.startOrder, x)
	}
	return c.transactions[t.Id]
}

// addSideEffects completes the outcome from an encoded programpb.Abort.
func (x *Transaction) addSideEffects(encoded []byte) {
	var details programpb.Abort
	x.cluster.requireNoError(details.UnmarshalVT(encoded))
	for _, sent := range details.SentRequests {
		x.outcome.SentRequests = append(x.outcome.SentRequests,
			reprise.SentRequest{Endpoint: sent.Endpoint, IdempotencyKey: sent.IdempotencyKey, HasReply: sent.HasReply})
	}
	if number, isOpen := x.home.state.FindTransactionNumber(details.FollowUpId); isOpen {
		x.cluster.ensureTransaction(x.home.state.FindTransaction(number))
	}
	x.outcome.FollowUp = x.cluster.transactions[details.FollowUpId]
}
