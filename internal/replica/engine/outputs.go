package engine

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// extendOutputHash makes GetAttestedHash cover everything that a leader derives from this entry and the earlier
// ones. The outbox already covers the chunks, and the history hash the outcomes.
func (s *State) extendOutputHash(entry *enginepb.Entry) {
	r, stateHash := &s.result, s.data.GetHash()
	if entry.FullAudit {
		stateHash = s.GetHash()
	}
	buffer := appendWord(s.encodeBuffer[:0], stateHash)
	// These counts differ on a replica that voids a step that the others accept.
	buffer = appendNumber(appendNumber(appendNumber(buffer, s.acceptedStepCount), len(r.Runnable)), len(r.Replays))
	// A step has just verified the other replays. A damaged copy must not count as a mismatch, which would abort.
	for i := 0; i < len(r.Replays) && len(entry.ReplayRequests) > 0; i++ {
		hash := HashTransaction(s.hashExecution(r.Replays[i]), r.Replays[i].Ending.Completion)
		buffer = append(buffer, hash[:]...)
	}
	for _, id := range entry.AuditedIds {
		if number, isOpen := s.FindTransactionNumber(id); isOpen {
			t := s.FindTransaction(number)
			buffer = appendWord(buffer, xxh3.HashSeed(t.Input, xxh3.HashString(t.Program)))
		}
	}
	for _, status := range r.Cancellations {
		buffer = append(buffer, byte(status))
	}
	for _, status := range r.Resolutions {
		buffer = append(buffer, byte(status))
	}
	for i := range r.Changes {
		buffer = appendWord(buffer, uint64(r.Changes[i].Timestamp))
	}
	buffer = appendWord(buffer, s.requestsHash)
	s.encodeBuffer, s.root.OutputHash = buffer, xxh3.HashSeed(buffer, s.root.OutputHash)
}

// reportFetch adds a fetch to a list of the Result, and its request to the output hash.
func (s *State) reportFetch(fetches *[]Fetch, t *Transaction, request *enginepb.PendingOperation) {
	*fetches = append(*fetches, Fetch{t, request})
	s.requestsHash += HashRequest(t.Id, request.Id, request.Endpoint, request.Body) + request.FetchId
}

// addCutToOutputHash makes every later hash cover the present state, which is that of a backup's checkpoint. The next
// entry could otherwise delete a damaged record, and a peer's hash after it would confirm the checkpoint.
func (s *State) addCutToOutputHash() {
	s.root.OutputHash = s.GetHash()
}

// findResult returns the result in an encoded completion. An outcome takes it from there and not from Ending.Result,
// because the attestations and the history hash cover only the completion.
func findResult(completion []byte) (result []byte) {
	reader := wire.NewReader(completion)
	for reader.Next() {
		if reader.Tag == completionResultTag {
			result = reader.Bytes
		}
	}
	return result
}

// HashRequest returns a hash of everything but the fetch ID that determines a request of the transaction id.
func HashRequest(id string, operationID uint32, endpoint string, body []byte) uint64 {
	return xxh3.HashSeed(body, xxh3.HashStringSeed(endpoint, xxh3.HashStringSeed(id, uint64(operationID))))
}

// HashInput returns the input_hash of a step of the transaction with the given id. It is not zero.
func HashInput(id, program string, input []byte) uint32 {
	return uint32(xxh3.HashStringSeed(program, xxh3.HashStringSeed(id, xxh3.Hash(input)))) | 1
}

// matchesInputHash is false for a step that a leader ran on a damaged copy of the transaction.
func (t *Transaction) matchesInputHash(step *enginepb.Step) bool {
	return step.InputHash == 0 || step.InputHash == HashInput(t.Id, t.Program, t.Input)
}
