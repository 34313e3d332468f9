package server

import (
	"context"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// The checks of this file depend on the request and the token alone, so a denial reveals no state.

func (c *caller) newDenial(format string, arguments ...any) *reprisev1.Error {
	return reprisev1.NewError(rpc.PermissionDenied, "the token of %q does not allow %s", c.subject, fmt.Sprintf(format, arguments...))
}

func (c *caller) checkWrite(write routing.Write) *reprisev1.Error {
	switch request := write.Request.(type) {
	case *reprisev1.StartRequest:
		if c.scopes.AllowsStart(request.GetProgram(), request.GetId()) {
			return nil
		}
		return c.newDenial("a start of program %q with ID %q", payload.Abbreviate(request.GetProgram()), payload.Abbreviate(request.GetId()))
	case *reprisev1.CancelRequest:
		if c.scopes.AllowsCancellation(request.GetId()) {
			return nil
		}
		return c.newDenial("cancelling transaction %q", payload.Abbreviate(request.GetId()))
	}
	message := write.Request.(*reprisev1.MessageRequest)
	kind, isAllowed := "channel", token.Scopes.AllowsSend
	if write.Kind == routing.Publication {
		kind, isAllowed = "topic", token.Scopes.AllowsPublication
	}
	if isAllowed(c.scopes, message.GetSender(), message.GetName(), message.GetKey()) {
		return nil
	}
	return c.newDenial("a message from sender %q to %s %q with key %s", payload.Abbreviate(message.GetSender()),
		kind, payload.Abbreviate(message.GetName()), payload.Abbreviate(fmt.Sprintf("%q", message.GetKey())))
}

// submitAllowedWrites is like Router.Submit, except that each write that the caller may not perform fails alone.
func submitAllowedWrites(ctx context.Context, router *routing.Router, writes []routing.Write) []*reprisev1.WriteResult {
	origin := getCaller(ctx)
	if !slices.ContainsFunc(writes, func(write routing.Write) bool { return origin.checkWrite(write) != nil }) {
		return origin.filterWriteResults(router.Submit(ctx, writes))
	}
	results := make([]*reprisev1.WriteResult, len(writes))
	var allowed []routing.Write
	var allowedIndexes []int
	for index, write := range writes {
		if err := origin.checkWrite(write); err != nil {
			results[index] = &reprisev1.WriteResult{Error: err}
		} else {
			allowed, allowedIndexes = append(allowed, write), append(allowedIndexes, index)
		}
	}
	for allowedIndex, result := range origin.filterWriteResults(router.Submit(ctx, allowed)) {
		results[allowedIndexes[allowedIndex]] = result
	}
	return results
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
	case c.scopes.AllowsAll(token.Administer):
		return status
	case c.scopes.AllowsAll(token.Metrics):
		status.Alarms, status.Reason = nil, ""
		return status
	}
	return &reprisev1.NodeStatus{Group: status.Group, Slot: status.Slot, Role: status.Role, Serving: status.Serving, LeaderSlot: status.LeaderSlot, Term: status.Term}
}
