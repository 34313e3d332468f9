package validation

import (
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// MaxDeadlineExtensions limits a call of ExtendDeadlines.
const MaxDeadlineExtensions = 256

// ParseDeadlineExtensions returns the commands for a request that subject makes at the time now.
func ParseDeadlineExtensions(request *reprisev1.ExtendDeadlinesRequest, subject string, now time.Time) ([]*enginepb.DeadlineChange, *reprisev1.Error) {
	if err := checkCount("extensions", len(request.Extensions), "items", MaxDeadlineExtensions); err != nil {
		return nil, err
	}
	var changes []*enginepb.DeadlineChange
	for index, extension := range request.Extensions {
		err, deadline := checkRequiredText(".transaction_id", extension.GetTransactionId(), limits.MaxIDBytes), extension.GetDeadlineMicros()
		if (deadline == 0) != extension.GetRemovesDeadline() {
			err = NewError("", "needs exactly one of deadline_micros and removes_deadline")
		} else if deadline < 0 || deadline > now.Add(limits.MaxDuration).UnixMicro() {
			err = NewError(".deadline_micros", "%d is negative or more than MaxDuration = %v ahead", deadline, limits.MaxDuration)
		}
		if err != nil {
			return nil, prefixElement(err, "extensions", index)
		}
		changes = append(changes, &enginepb.DeadlineChange{TransactionId: extension.TransactionId, Deadline: deadline, Subject: subject})
	}
	return changes, nil
}
