package validation

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// MaxDeadlineExtensions limits a call of ExtendDeadlines.
const MaxDeadlineExtensions = 256

// ParseDeadlineExtensions returns the commands for a request that subject makes. The leader checks the upper bound of each deadline.
func ParseDeadlineExtensions(request *reprisev1.ExtendDeadlinesRequest, subject string) ([]*enginepb.DeadlineChange, *reprisev1.Error) {
	if err := checkCount("extensions", len(request.Extensions), "items", MaxDeadlineExtensions); err != nil {
		return nil, err
	}
	var changes []*enginepb.DeadlineChange
	for index, extension := range request.Extensions {
		err, deadline := checkRequiredText(".transaction_id", extension.GetTransactionId(), limits.MaxIDBytes), extension.GetDeadlineMicros()
		if (deadline == 0) != extension.GetRemovesDeadline() {
			err = NewError("", "needs exactly one of deadline_micros and removes_deadline")
		} else if deadline < 0 {
			err = NewError(".deadline_micros", "%d is negative", deadline)
		}
		if err != nil {
			return nil, prefixElement(err, "extensions", index)
		}
		changes = append(changes, &enginepb.DeadlineChange{TransactionId: extension.TransactionId, Deadline: deadline, Subject: subject})
	}
	return changes, nil
}
