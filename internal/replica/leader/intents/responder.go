package intents

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// maxQueuedBytes is the size of the proposals.Queue at which requests are refused. Their transactions then prepare, and so
// wait in the streams, which have flow control.
const maxQueuedBytes = 2 * proposals.MaxUnappliedEntries * proposals.EntryTargetBytes

// Responder logs the requests of other homes, and sends them the answers of Apply, during one term.
type Responder struct {
	Config
	outputs *attestation.OutputGate
	// readTimestamp is the highest argument of ObserveRead.
	readTimestamp int64
}

// NewResponder returns a Responder whose answers pass outputs.
func NewResponder(config Config, outputs *attestation.OutputGate) *Responder {
	return &Responder{Config: config, outputs: outputs}
}

// ObserveRead takes the timestamp of a read that the logged clock has not reached. It must precede HandleApplied for each
// entry whose intents that read has not seen.
func (r *Responder) ObserveRead(timestamp int64) { r.readTimestamp = max(r.readTimestamp, timestamp) }

// ReceiveRequests queues the requests of the group home for the log.
func (r *Responder) ReceiveRequests(home int, requests []*enginepb.IntentRequest) {
	for _, received := range requests {
		switch {
		case home >= len(r.State.Streams): // The request times out, or the probe of a new stream repeats it.
		case r.Proposals.GetQueuedBytes() >= maxQueuedBytes:
			r.refuseRequest(home, received)
		default:
			received.Group = uint32(home)
			// Apply loads a value for each address, as it may for a command.
			entry := r.Proposals.ReserveEntry(received.SizeVT() + len(received.Addresses)*proposals.CommandOverheadBytes)
			entry.IntentRequests = append(entry.IntentRequests, received)
		}
	}
}

func (r *Responder) refuseRequest(home int, refused *enginepb.IntentRequest) {
	answer := &enginepb.IntentAnswer{Id: refused.Id}
	for index := range refused.Addresses {
		answer.RefusedIndexes = append(answer.RefusedIndexes, uint32(index))
	}
	r.sendAnswer(home, answer)
}

func (r *Responder) sendAnswer(home int, answer *enginepb.IntentAnswer) {
	r.SendFrame(home, &peerpb.Frame{IntentAnswers: []*enginepb.IntentAnswer{answer}})
}

// HandleApplied must be called for each applied entry. Its answers need no logged confirmation: every replay of the log has
// the requests, and one that differs is found before it releases an output.
func (r *Responder) HandleApplied(entry *enginepb.Entry, applied *stateview.AppliedEntry) {
	answers, requests := applied.IntentAnswers, entry.IntentRequests
	if len(answers) == 0 {
		return
	}
	readTimestamp := r.readTimestamp
	r.outputs.ReleaseRequest(applied.Index, true, func() {
		for index, answer := range answers {
			answer.Clock = max(answer.Clock, readTimestamp)
			r.sendAnswer(int(requests[index].Group), answer)
		}
	})
}
