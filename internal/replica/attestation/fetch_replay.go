package attestation

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

type fetchReplayKey struct {
	transaction    uint64
	firstOperation uint32
}

// fetchBatch is the replay of the fetches of one entry or one frame.
type fetchBatch struct {
	replays         []fetchReplay
	attestation     peerpb.FetchAttestation
	unfinishedCount int
}

// fetchReplay is the part of a batch that concerns one transaction.
type fetchReplay struct {
	fetchReplayKey
	batch *fetchBatch
	// operations holds the fetches without a result, in ascending order.
	operations []uint32
	// prefixLengths holds the record lengths that a binary search has left. It is empty before the search.
	prefixLengths []int
}

func (b *fetchBatch) addFetch(transaction uint64, operation uint32) {
	last := len(b.replays) - 1
	if last < 0 || b.replays[last].transaction != transaction || operation <= b.replays[last].getLastOperation() {
		b.replays = append(b.replays, fetchReplay{fetchReplayKey: fetchReplayKey{transaction, operation}, batch: b})
		last++
	}
	b.replays[last].operations = append(b.replays[last].operations, operation)
}

func (r *fetchReplay) getLastOperation() uint32 { return r.operations[len(r.operations)-1] }

// ReplayIssuedFetches attests the requests of the fetches that the entry at index has issued.
func (p *Replayer) ReplayIssuedFetches(index uint64, fetches []engine.Fetch) {
	if p.isBehind() {
		return
	}
	batch := &fetchBatch{replays: make([]fetchReplay, 0, len(fetches))}
	for _, fetch := range fetches {
		batch.addFetch(fetch.Transaction.Number, fetch.Operation.Id)
	}
	p.startBatch(index, batch)
}

// ReplayRequestedFetches attests the requests that the leader asks for. index is that of the last applied entry.
func (p *Replayer) ReplayRequestedFetches(index uint64, references []*peerpb.FetchReference) {
	if p.isBehind() {
		return
	}
	batch := &fetchBatch{}
	for _, reference := range references {
		batch.addFetch(reference.Transaction, reference.Operation)
	}
	p.startBatch(index, batch)
}

func (p *Replayer) startBatch(index uint64, batch *fetchBatch) {
	batch.replays = slices.DeleteFunc(batch.replays, func(r fetchReplay) bool {
		return p.runningFetches[r.fetchReplayKey]
	})
	batch.attestation.Index, batch.unfinishedCount = index, len(batch.replays)
	for i := range batch.replays {
		replay := &batch.replays[i]
		p.runningFetches[replay.fetchReplayKey] = true
		p.continueReplay(replay, p.config.FindTransaction(replay.transaction))
	}
}

// continueReplay runs the next task, or finishes the replay. It abstains on a fetch that is not pending in t, which
// may be nil: the fetch has ended, this replica has not yet applied it, or a damaged leader has named another
// operation.
func (p *Replayer) continueReplay(replay *fetchReplay, t *engine.Transaction) {
	replay.operations = slices.DeleteFunc(replay.operations, func(id uint32) bool {
		return t == nil || t.FindPending(id) == nil || !engine.IsFetch(t.FindPending(id))
	})
	if len(replay.operations) == 0 {
		p.finishReplay(replay)
		return
	}
	task := t.NewTask(t.Record)
	task.KnownOperationCount, task.KnownCancellationCount = replay.operations[0], 0
	if lengths := replay.prefixLengths; len(lengths) > 0 {
		task.Record = t.Record[:lengths[len(lengths)/2]]
	}
	recordLength := len(task.Record)
	p.config.Tasks.Add(t.Deployment, task, func(result *programpb.TaskResult) {
		p.handleResult(replay, recordLength, result)
	})
}

func (p *Replayer) handleResult(replay *fetchReplay, recordLength int, result *programpb.TaskResult) {
	t := p.config.FindTransaction(replay.transaction)
	if t == nil || slices.Contains(abstentionCodes, result.FailureCode) {
		p.finishReplay(replay)
		return
	}
	var step programpb.Step
	err := step.UnmarshalVTUnsafe(result.Step)
	if err != nil {
		step.Reset()
	}
	previousCount := len(replay.operations)
	for _, issued := range step.Operations {
		if len(replay.operations) > 0 && issued.Id == replay.operations[0] {
			p.attestNextFetch(replay, t, issued)
		}
	}
	if len(replay.operations) < previousCount {
		replay.prefixLengths = nil
	} else {
		replay.narrowSearch(t.Record[:recordLength], &step)
		for len(replay.prefixLengths) == 0 && len(replay.operations) > 0 {
			p.attestNextFetch(replay, t, nil)
		}
	}
	p.continueReplay(replay, t)
}

// narrowSearch follows a step on record that lacks the fetch. The record may have grown since the fetch was issued,
// and a step lists no operations if it ends, is held or exceeds the size limit. A shorter prefix then has the fetch.
func (r *fetchReplay) narrowSearch(record []byte, step *programpb.Step) {
	var completion programpb.Completion
	err := completion.UnmarshalVTUnsafe(step.Completion)
	// A prefix that is too short ends with a mismatch, because it issues fewer operations than the task states.
	isTooLong := step.Held ||
		(err == nil && len(step.Completion) > 0 && completion.ErrorCode != abortcode.ReplayMismatch)
	switch isSearching, middle := len(r.prefixLengths) > 0, len(r.prefixLengths)/2; {
	case isSearching && isTooLong:
		r.prefixLengths = r.prefixLengths[:middle]
	case isSearching:
		r.prefixLengths = r.prefixLengths[middle+1:]
	case isTooLong:
		r.prefixLengths = listChoiceOffsets(record)
	}
}

func listChoiceOffsets(record []byte) (offsets []int) {
	var err error
	for rest := record; len(rest) > 0 && err == nil; _, rest, err = protocol.CutElement(rest) {
		offsets = append(offsets, len(record)-len(rest))
	}
	return offsets
}

// attestNextFetch reports issued, which may be nil, for the first of the replay's operations.
func (p *Replayer) attestNextFetch(replay *fetchReplay, t *engine.Transaction, issued *programpb.Operation) {
	id, hash := replay.operations[0], uint64(0)
	replay.operations = replay.operations[1:]
	if issued.GetKind() == programpb.OperationKind_OPERATION_KIND_FETCH {
		hash = t.HashRequest(id, issued.Endpoint, issued.Body)
	}
	attestation := &replay.batch.attestation
	attestation.Transactions = append(attestation.Transactions, t.Number)
	attestation.Operations = append(attestation.Operations, id)
	attestation.RequestHashes = append(attestation.RequestHashes, hash)
	logged := t.FindPending(id)
	if logged != nil && (logged.Endpoint != issued.GetEndpoint() || !bytes.Equal(logged.Body, issued.GetBody())) {
		p.config.ReportMismatch(t.Id, fmt.Sprintf("the program does not issue the logged request as operation %d", id))
	}
}

func (p *Replayer) finishReplay(replay *fetchReplay) {
	delete(p.runningFetches, replay.fetchReplayKey)
	batch := replay.batch
	batch.unfinishedCount--
	if batch.unfinishedCount == 0 && len(batch.attestation.Transactions) > 0 {
		p.config.SendToLeader(&peerpb.Frame{FetchAttestations: []*peerpb.FetchAttestation{&batch.attestation}})
	}
}
