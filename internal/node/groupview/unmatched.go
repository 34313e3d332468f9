package groupview

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// describeUnmatchedMessage explains why waiter has not received a message on one of its keys.
func describeUnmatchedMessage(
	participation engine.ParticipationCopy, waiter engine.HoldCopy, message engine.ListedMessage,
) *reprisev1.UnmatchedMessage {
	content := message.Content
	described := &reprisev1.UnmatchedMessage{
		Key: newObjectKey(content.Address, content.Sender, content.Attributes), Id: content.Id,
		Payload: apipayload.New(content.Payload), ExpiryTimeMicros: message.ExpiryTime,
		HasDefaultTtl: message.HasDefaultTtl,
	}
	mismatches := listFilterMismatches(message)
	isReceipt := func(hold engine.HoldCopy) bool { return hold.Message == message.Number }
	receiptIndex := slices.IndexFunc(participation.Holds, isReceipt)
	switch {
	case len(mismatches) > 0:
		described.Reason = strings.Join(mismatches, "; ")
	case receiptIndex >= 0 && participation.Holds[receiptIndex].IsRejected && participation.Holds[receiptIndex].Operation.Id != engine.ConsumedMessageID:
		described.Reason = "the transaction has rejected it"
		described.RejectedOperation = new(engine.GetOperationID(participation.Holds[receiptIndex].Operation.Id))
	case receiptIndex >= 0:
		described.Reason = "the transaction has already received it"
	case waiter.TimeoutTime != 0 && message.AcceptTime >= waiter.TimeoutTime:
		described.Reason = "it was accepted after the timeout"
	case participation.Time >= message.ExpiryTime && !message.HasDefaultTtl:
		described.Reason = "it has expired"
	case message.Content.HasRecipient:
		described.Reason = "only its recipient, the transaction that its key names, can receive it"
	default:
		described.Reason = "it matches, and its wake-up has not reached the transaction yet"
	}
	return described
}

func listFilterMismatches(message engine.ListedMessage) (reasons []string) {
	content := message.Content
	if expected := message.Case.Sender; expected != "" && expected != content.Sender {
		reasons = append(reasons, fmt.Sprintf("its sender is %q, expected %q", content.Sender, expected))
	}
	for _, expected := range message.Case.Attributes {
		index := slices.IndexFunc(content.Attributes, func(attribute *programpb.Attribute) bool {
			return attribute.Name == expected.Name
		})
		if index < 0 {
			reasons = append(reasons, fmt.Sprintf("it has no attribute %q, expected %q", expected.Name, expected.Value))
		} else if actual := content.Attributes[index].Value; actual != expected.Value {
			reasons = append(reasons,
				fmt.Sprintf("its attribute %q is %q, expected %q", expected.Name, actual, expected.Value))
		}
	}
	return reasons
}
