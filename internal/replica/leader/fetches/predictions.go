package fetches

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// maxPredictedReplyBytes bounds the reply that an endpoint's queue keeps.
const maxPredictedReplyBytes = 4 << 10

// rememberReply keeps a successful reply for predictIntents.
func (q *endpointQueue) rememberReply(choice *programpb.Choice) {
	if choice.Status == statusOK && choice.Detail == "" && len(choice.Value) <= maxPredictedReplyBytes {
		q.previousReply = &programpb.Choice{Number: choice.Number, Value: bytes.Clone(choice.Value), Attributes: choice.Attributes}
	}
}

// predictIntents executes the transaction of a new job as if it had got the endpoint's previous reply.
func (f *Scheduler) predictIntents(job *Job) {
	choice := job.queue.previousReply
	if choice == nil || job.predicted == nil || job.predicted.IsPartial || job.predicted.NeedsPrepare {
		return
	}
	choice.Operation = job.Operation
	f.completeChoice(job, choice)
	t := *job.predicted
	t.Record = engine.AppendChoice(slices.Clone(t.Record), choice)
	f.PredictIntents(&t)
}
