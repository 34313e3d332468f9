package server

import (
	"context"
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// The checks of this file depend on the request and the token alone, so a denial reveals no state.

func (c *caller) newDenial(format string, arguments ...any) *reprisev1.Error {
	return reprisev1.NewError(rpc.PermissionDenied, "the token of %q does not allow %s", c.subject, fmt.Sprintf(format, arguments...))
}

func (c *caller) checkWrite(write *request.Write) *reprisev1.Error {
	kind, isAllowed := "channel", token.Scopes.AllowsSend
	switch write.Kind {
	case request.Start:
		if c.scopes.AllowsStart(write.Name, write.ID) {
			return nil
		}
		return c.newDenial("a start of program %q with ID %q",
			payload.Abbreviate(write.Name), payload.Abbreviate(write.ID))
	case request.Cancellation:
		if c.scopes.AllowsCancellation(write.ID) {
			return nil
		}
		return c.newDenial("cancelling transaction %q", payload.Abbreviate(write.ID))
	case request.Termination:
		if c.scopes.AllowsTermination(write.ID) {
			return nil
		}
		return c.newDenial("terminating transaction %q", payload.Abbreviate(write.ID))
	case request.Publication:
		kind, isAllowed = "topic", token.Scopes.AllowsPublication
	}
	if isAllowed(c.scopes, write.Sender, write.Name, write.Key) {
		return nil
	}
	var key []string
	for _, part := range write.Key[:min(len(write.Key), limits.MaxKeyParts+1)] {
		key = append(key, payload.Abbreviate(part))
	}
	return c.newDenial("a message from sender %q to %s %q with key %s", payload.Abbreviate(write.Sender),
		kind, payload.Abbreviate(write.Name), payload.Abbreviate(fmt.Sprintf("%q", key)))
}

// CheckConfirmation returns a denial unless the caller of the handler with the context ctx may cancel each of the transactions, or start it
// with any program. Only an administrator may undo aborts.
func CheckConfirmation(ctx context.Context, request *reprisev1.ConfirmTransactionsRequest) *reprisev1.Error {
	c := getCaller(ctx)
	if request.UndoesAborts && !c.scopes.AllowsAll(token.Administer) {
		return c.newDenial("undoes_aborts, which requires the scope %s", token.Administer)
	}
	for _, id := range request.Ids {
		if !c.scopes.AllowsCancellation(id) && !c.scopes.AllowsStart("", id) {
			return c.newDenial("confirming transaction %q", payload.Abbreviate(id))
		}
	}
	return nil
}

// checkLookup reserves audits for unlimited readers, because a record holds other keys' values and other senders' messages.
func (c *caller) checkLookup(includesAudit bool, ids ...string) *reprisev1.Error {
	if c.scopes.AllowsAll(token.Read) {
		return nil
	}
	if includesAudit {
		return c.newDenial("include_audit, which requires the scope %s without limits", token.Read)
	}
	for _, id := range ids {
		if !c.scopes.AllowsLookup(id) {
			return c.newDenial("reading transaction %q", id)
		}
	}
	return nil
}

func (c *caller) checkStream() *reprisev1.Error {
	if c.scopes.AllowsAll(token.Read) {
		return nil
	}
	return c.newDenial("streaming outcomes, which requires the scope %s without limits", token.Read)
}

func (c *caller) checkRead(keys []*reprisev1.ReadKey) *reprisev1.Error {
	for _, key := range keys {
		if key.Counter != "" && !c.scopes.AllowsCounterRead(key.Counter, key.Key) {
			return c.newDenial("reading key %q of counter %q", key.Key, key.Counter)
		}
		if key.Counter == "" && !c.scopes.AllowsMapRead(key.Map, key.Key) {
			return c.newDenial("reading key %q of map %q", key.Key, key.Map)
		}
	}
	return nil
}

// filterStatus returns the fields that the caller may see. Alarms and reasons name transactions, and the
// counts show the volume of other users' business.
func (c *caller) filterStatus(status *reprisev1.NodeStatus) *reprisev1.NodeStatus {
	switch {
	case c.scopes.AllowsAll(token.Inspect):
		return status
	case c.scopes.AllowsAll(token.Metrics):
		status.Alarms, status.Reason = nil, ""
		return status
	}
	return &reprisev1.NodeStatus{Group: status.Group, Slot: status.Slot, Role: status.Role, Serving: status.Serving, LeaderSlot: status.LeaderSlot, Term: status.Term}
}
