package groupview

import (
	"bytes"
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// MaxBlockers bounds the blockers of one wait.
const MaxBlockers = 16

// DescribeParticipant returns a participant's share of a description.
func DescribeParticipant(group int, participant replica.ParticipantCopy) *reprisev1.InspectParticipantResponse {
	participation := participant.Participation
	response := &reprisev1.InspectParticipantResponse{
		Participant: &reprisev1.ParticipantDescription{Group: uint32(group), PrepareTimestamp: participation.PrepareTimestamp},
	}
	if participation.HasDeferredAnswer {
		response.Participant.HasDeferredAnswer = new(true)
	}
	for _, hold := range participation.Holds {
		if hold.IsRejected {
			continue // It holds nothing, and only keeps its message from being granted again.
		}
		if hold.Position == 0 {
			response.Participant.Holds = append(response.Participant.Holds, describeGrant(hold))
			continue
		}
		wait := describeRequest(hold.Operation)
		wait.PrecedingWaiterCount, wait.HasMoreUnmatchedMessages = uint32(hold.PrecedingWaiterCount), hold.HasMoreListed
		if hold.Prepared != nil {
			addBlocker(wait, *hold.Prepared, "prepared")
		}
		if len(hold.IntentHomes) > 0 {
			wait.Description += "; delayed until an answer from " + programtext.FormatGroups(hold.IntentHomes) + ", which may have committed a change of the counter"
		}
		for _, holder := range participant.LockHolders {
			switch {
			case holder.Transaction == participant.Transaction:
			case wait.Kind != reprisev1.WaitKind_WAIT_KIND_LOCK || !bytes.Equal(holder.Address, hold.Operation.Address):
			case holder.Exclusive:
				addBlocker(wait, holder.Transaction, "exclusive")
			default:
				addBlocker(wait, holder.Transaction, "shared")
			}
		}
		for _, message := range hold.Listed {
			wait.UnmatchedMessages = append(wait.UnmatchedMessages,
				describeUnmatchedMessage(participation, hold, message))
		}
		response.Waits = append(response.Waits, wait)
	}
	return response
}

// addBlocker lists a transaction once. An upgraded lock has a shared hold followed by an exclusive one.
func addBlocker(wait *reprisev1.TransactionWait, transaction engine.TransactionReference, mode string) {
	for _, blocker := range wait.Blockers {
		if int(blocker.Group) == transaction.Home && blocker.Number == transaction.Number {
			blocker.Mode = mode
			return
		}
	}
	if len(wait.Blockers) < MaxBlockers {
		wait.Blockers = append(wait.Blockers, &reprisev1.BlockingTransaction{Group: uint32(transaction.Home), Number: transaction.Number, Mode: mode})
	}
}

// DescribeReplay returns the pending requests in the encoded step of a replay. A replay only adds detail, so a
// step that does not decode has none.
func DescribeReplay(encodedStep []byte) (waits []*reprisev1.TransactionWait) {
	var step programpb.Step
	if step.UnmarshalVTUnsafe(encodedStep) != nil {
		return nil
	}
	for _, operation := range step.Operations {
		// A replay with very many requests returns them without arguments.
		if len(operation.Address)+len(operation.Cases) > 0 {
			operation.Timeout, operation.TimeoutTime = 0, 0 // The home group knows when it ends.
			waits = append(waits, describeRequest(operation))
		}
	}
	return waits
}

func describeRequest(operation *programpb.Operation) *reprisev1.TransactionWait {
	wait := &reprisev1.TransactionWait{
		Kind: operationWaitKinds[operation.Kind], Operation: new(engine.GetOperationID(operation.Id)), Description: programtext.FormatOperation(operation),
	}
	if len(operation.Address) > 0 {
		wait.Keys = append(wait.Keys, newObjectKey(operation.Address, "", nil))
	}
	for _, selectCase := range operation.Cases {
		wait.Keys = append(wait.Keys, newObjectKey(selectCase.Address, selectCase.Sender, selectCase.Attributes))
	}
	return wait
}

func describeGrant(hold engine.HoldCopy) *reprisev1.GrantedHold {
	operation := hold.Operation
	grant := &reprisev1.GrantedHold{Operation: engine.GetOperationID(operation.Id), Kind: operationWaitKinds[operation.Kind], Amount: operation.Amount, Exclusive: operation.Exclusive}
	switch content := hold.Granted; {
	case content != nil:
		grant.Key = newObjectKey(content.Address, content.Sender, content.Attributes)
		grant.Description = fmt.Sprintf("message %q on %s%s", content.Id, programtext.FormatAddress(content.Address), programtext.FormatFilters(content.Sender, content.Attributes))
	case hold.Message != 0:
		grant.Description = "a channel message"
	default:
		grant.Key, grant.Description = newObjectKey(operation.Address, "", nil), programtext.FormatOperation(operation)
	}
	return grant
}

func newObjectKey(address []byte, sender string, attributes []*programpb.Attribute) *reprisev1.ObjectKey {
	key := &reprisev1.ObjectKey{Kind: programtext.FormatAddressKind(address), Sender: sender}
	key.Name, key.Key = keyspace.SplitAddress(address)
	for _, attribute := range attributes {
		key.Attributes = append(key.Attributes, &reprisev1.MessageAttribute{Name: attribute.Name, Value: attribute.Value})
	}
	return key
}
