package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	core "github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// A look-up polls while an ID is reserved, because the parent's commit may already have been acknowledged.
const (
	reservedIDPollInterval = 10 * time.Millisecond
	reservedIDTimeout      = 2 * time.Second
)

// Submit performs validated writes whose home or owner is this group.
func (r *Replica) Submit(request *leader.Request, done func([]core.WriteResult, *reprisev1.Error)) {
	if err := r.checkServingWrites(request); err != nil {
		done(nil, err)
		return
	}
	done = holdWriteAnswer(r, done)
	r.leader.Submit(request, func(response []core.WriteResult) {
		r.recordWriteErrors(response)
		done(response, nil)
	})
}

func (r *Replica) newUnavailableError(cause error) *reprisev1.Error {
	if err := r.CheckServing(); err != nil {
		return err
	}
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "group %d is unavailable: %v", r.config.Self.Group, cause)
}

// Lookup returns the state of transactions whose home is this group, as of some moment after the call.
func (r *Replica) Lookup(request *reprisev1.LookupRequest, done func(*reprisev1.LookupResponse, *reprisev1.Error)) {
	r.lookUpTransactions(request, r.config.Loop.Now()+reservedIDTimeout, done)
}

// lookUpTransactions waits until deadline for each reserved ID to be started or released.
func (r *Replica) lookUpTransactions(
	request *reprisev1.LookupRequest, deadline time.Duration, done func(*reprisev1.LookupResponse, *reprisev1.Error),
) {
	if err := r.checkServingIDs(request.Ids); err != nil {
		done(nil, err)
		return
	}
	answer := holdAnswer(r, done)
	r.consensus.ReadIndex(func(err error) {
		if err != nil {
			answer(nil, r.newUnavailableError(err))
			return
		}
		transactions := make([]*reprisev1.Transaction, len(request.Ids))
		var closedIDs []string
		var closed, reserved []*reprisev1.Transaction
		for i, id := range request.Ids {
			transactions[i] = &reprisev1.Transaction{Id: id, Group: uint32(r.config.Self.Group)}
			if number, isOpen := r.state.FindTransactionNumber(id); isOpen {
				r.fillOpenTransaction(transactions[i], number, request.IncludeAudit)
			} else {
				closedIDs, closed = append(closedIDs, id), append(closed, transactions[i])
				if r.state.FindIDReservation(id) != nil {
					reserved = append(reserved, transactions[i])
				}
			}
		}
		r.findOutcomes(closedIDs, request.IncludeAudit, func(entries []history.Entry, err error) {
			if err != nil {
				answer(nil, r.newUnavailableError(err))
				return
			}
			for i, entry := range entries {
				if entry.Outcome != nil {
					fillTransaction(closed[i], entry.Outcome, entry.Audit)
				}
			}
			if !request.IncludeAudit {
				RemoveAudits(closed)
			}
			switch index := slices.IndexFunc(reserved, isNotFound); {
			case index < 0:
				answer(&reprisev1.LookupResponse{Transactions: transactions}, nil)
			case r.config.Loop.Now() < deadline:
				r.config.Loop.After(reservedIDPollInterval, func() { r.lookUpTransactions(request, deadline, done) })
			default:
				answer(nil, rpc.ToAPIError(leader.NewReservedIDError(reserved[index].Id)))
			}
		})
	})
}

func isNotFound(transaction *reprisev1.Transaction) bool {
	return transaction.Status == reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND
}

// findOutcomes also returns the audits if fillTransaction needs them.
func (r *Replica) findOutcomes(ids []string, includeAudit bool, done func([]history.Entry, error)) {
	r.history.FindOutcomes(ids, includeAudit, func(entries []history.Entry, err error) {
		needsAudit := func(entry history.Entry) bool { return mayBeExpired(entry.Outcome) }
		if !includeAudit && slices.ContainsFunc(entries, needsAudit) {
			r.history.FindOutcomes(ids, true, done)
		} else {
			done(entries, err)
		}
	})
}

// GetStatus returns the state of this replica.
func (r *Replica) GetStatus() *reprisev1.NodeStatus {
	status := r.consensus.GetStatus()
	result := &reprisev1.NodeStatus{
		Group: uint32(r.config.Self.Group), Slot: uint32(r.config.Self.Slot),
		Role: status.Role.String(), Reason: status.Reason, Serving: r.CheckServing() == nil,
		Term: status.Term, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex, SnapshotIndex: status.SnapshotIndex,
	}
	for _, alarm := range r.listAlarms() {
		result.Alarms = append(result.Alarms, alarm.Text)
	}
	if status.LeaderSlot != platform.NoSlot {
		result.LeaderSlot = new(uint32(status.LeaderSlot))
	}
	if reason := r.findReasonNotToLead(); reason != "" && result.Reason == "" {
		result.Reason = "the node avoids leadership: " + reason
	}
	if r.state != nil {
		result.StateHash = fmt.Sprintf("%016x", r.state.GetAttestedHash())
		result.OpenTransactionCount = uint64(r.state.GetUsage().OpenTransactionCount)
		result.HistoryComplete = r.history.IsComplete()
	}
	return result
}
