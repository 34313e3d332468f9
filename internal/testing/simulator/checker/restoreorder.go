package checker

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// restoreDelay is the time between a backup and its restore. It exceeds the timeouts of random scripts.
	restoreDelay = time.Minute
	// After the resumption, each group applies resumedEntryCount entries at intervals of resumedEntryInterval.
	resumedEntryCount    = 10
	resumedEntryInterval = 2 * time.Second
	resumedEntryBudget   = 1000
)

// checkOrderAfterRestore sends a message to each receiver whose timeout has become overdue since the backup, and then
// resumes the restored groups. None of these receivers may time out.
func (c *Checker) checkOrderAfterRestore(r *restoredCluster) {
	waits, now := c.listTimedReceives(r), c.getTrueTime()+restoreDelay.Microseconds()
	for index, wait := range waits {
		selectCase := wait.Cases[0]
		content := &enginepb.MessageContent{
			Address: selectCase.Address, Id: fmt.Sprint(index), Sender: selectCase.Sender, Attributes: selectCase.Attributes,
		}
		// Other receivers of the key must not use the message up.
		consumerCount := uint32(len(c.requests[string(selectCase.Address)]))
		r.applyEntry(r.states[r.getShardMap().GetOwner(selectCase.Address)], &enginepb.Entry{
			Time: now, Messages: []*enginepb.Message{{Content: content, Consumers: consumerCount}},
		})
	}
	for range resumedEntryCount {
		now += resumedEntryInterval.Microseconds()
		for _, state := range r.states {
			r.applyEntry(state, &enginepb.Entry{
				Time: now, RestoreUpdates: []*enginepb.RestoreUpdate{{ResumesTimers: true}},
				ControlAllowance: resumedEntryBudget, BacklogAllowance: resumedEntryBudget,
			})
		}
		for r.deliverChunks() {
		}
	}
	for _, wait := range waits {
		c.checkRestoredAnswer(wait.transaction.findOpen(r.states[r.getShardMap().GetHome(wait.transaction.id)]), wait)
	}
}

// listTimedReceives returns the pending waits for a message whose timers had not fired at the backup.
func (c *Checker) listTimedReceives(r *restoredCluster) (waits []*issuedOperation) {
	for _, id := range c.transactionIDs {
		t := c.transactions[id]
		home := r.getShardMap().GetHome(id)
		stored := t.findOpen(r.states[home])
		if stored == nil {
			continue
		}
		for _, pending := range stored.Pending {
			wait := t.operations[operationKey{engine.GetOperationID(pending.Id), pending.Digest}]
			if len(wait.Cases) == 0 || wait.Timeout == 0 {
				continue
			}
			owner, hasRejection := r.getShardMap().GetOwner(wait.Cases[0].Address), wait.continuedOperation != 0 || pending.Id != wait.Id
			if home != t.home || owner != c.getOwner(wait.Cases[0].Address) {
				continue // A move since the backup has converted the times of the wait to another group's.
			}
			isDue := func(group int) bool {
				arrival, hasArrived := wait.getFirstArrival(group)
				return hasArrived && arrival.start.getOverdueTime(arrival.timeout, logTime{r.states[group].GetTime(), c.groups[group].time.monotonic}) >= 0
			}
			// A repeated request has what remains of the timeout by the clock of its home. The owner's cut may be later than
			// the home's, and follow its answer.
			hasFired := isDue(owner)
			if hasRejection {
				hasFired = isDue(home) || hasFired && len(pending.Groups) == 0
			}
			if !hasFired {
				waits = append(waits, wait)
				if hasRejection {
					c.countEvent("restored wait with a rejection")
				}
			}
		}
	}
	return waits
}

// checkRestoredAnswer accepts nil for a transaction whose deadline has passed.
func (c *Checker) checkRestoredAnswer(stored *engine.Transaction, wait *issuedOperation) {
	if stored == nil {
		return
	}
	var record programpb.Record
	decodeMessage(stored.Record, &record)
	for _, choice := range record.Choices {
		if choice.Operation != wait.Id || choice.Rejection != nil {
			continue
		}
		if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT {
			Fail(CheckOrder, "after a restore, operation %d of transaction %q times out despite a message before the resumption",
				wait.Id, stored.Id)
		}
		c.countEvent("message precedes a timeout after a restore")
	}
}
