package attestation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// fetchBatch is the replay of the fetches of one entry or one frame.
type fetchBatch struct {
	replays         []fetchReplay
	attestation     *peerpb.FetchAttestation
	unfinishedCount int
	// unsent holds the keys in Replayer.runningFetches of the finished replays whose results are in attestation.
	unsent []stateview.FetchKey
}

// fetchReplay is the part of a batch that concerns one transaction.
type fetchReplay struct {
	// first is the fetch with the lowest operation.
	first stateview.FetchKey
	batch *fetchBatch
	// operations holds the fetches without a result, in ascending order.
	operations []uint32
	// prefixLengths holds the record lengths that a binary search has left. It is empty before the search.
	prefixLengths []int
	// fullLength and fullHash describe the transaction's record when the running task was added.
	fullLength int
	fullHash   uint64
}

func newFetchBatch(index uint64, keys []stateview.FetchKey) *fetchBatch {
	count := len(keys)
	b := &fetchBatch{replays: make([]fetchReplay, 0, count), attestation: &peerpb.FetchAttestation{
		Index: index, Transactions: make([]uint64, 0, count), Operations: make([]uint32, 0, count),
		RequestHashes: make([]uint64, 0, count),
	}}
	operations, start := make([]uint32, count), 0
	for i, key := range keys {
		if i == 0 || key.Transaction != keys[i-1].Transaction || key.Operation <= keys[i-1].Operation {
			b.replays, start = append(b.replays, fetchReplay{first: key, batch: b}), i
		}
		operations[i] = key.Operation
		b.replays[len(b.replays)-1].operations = operations[start : i+1]
	}
	return b
}

// ReplayRequestedFetches attests the requests that the leader asks for. index is that of the last applied entry.
func (p *Replayer) ReplayRequestedFetches(index uint64, references []*peerpb.FetchReference) {
	keys := make([]stateview.FetchKey, len(references))
	for i, reference := range references {
		keys[i] = stateview.FetchKey{Transaction: reference.Transaction, Operation: reference.Operation}
	}
	p.ReplayFetches(index, keys)
}

// ReplayFetches attests the requests of the fetches with the given keys. index is that of the last applied entry.
func (p *Replayer) ReplayFetches(index uint64, keys []stateview.FetchKey) {
	if p.isBehind() {
		return
	}
	batch := newFetchBatch(index, keys)
	var repeated []*fetchBatch
	batch.replays = slices.DeleteFunc(batch.replays, func(r fetchReplay) bool {
		earlier := p.runningFetches[r.first]
		if earlier != nil && !slices.Contains(repeated, earlier) {
			repeated = append(repeated, earlier)
		}
		return earlier != nil
	})
	// The finished replays of those batches no longer wait for the slower ones.
	for _, earlier := range repeated {
		p.sendFinishedReplays(earlier)
	}
	batch.unfinishedCount = len(batch.replays)
	for i := range batch.replays {
		replay := &batch.replays[i]
		p.runningFetches[replay.first] = batch
		p.continueReplay(replay)
	}
}

func (p *Replayer) findFetch(replay *fetchReplay, operation uint32) (view stateview.Fetch, isPending bool) {
	return p.config.State.FindFetch(stateview.FetchKey{Transaction: replay.first.Transaction, Operation: operation})
}

// findTransaction returns the transaction of replay if any of its operations remains. The replica abstains on a fetch
// that is not pending: it has ended, this replica has not yet applied it, or a damaged leader has named another
// operation.
func (p *Replayer) findTransaction(replay *fetchReplay) (t stateview.Transaction, hasOperations bool) {
	for ; len(replay.operations) > 0; replay.operations = replay.operations[1:] {
		if fetch, isPending := p.findFetch(replay, replay.operations[0]); isPending {
			return fetch.Transaction, true
		}
	}
	return t, false
}

// continueReplay runs the next task, or finishes the replay.
func (p *Replayer) continueReplay(replay *fetchReplay) {
	t, hasOperations := p.findTransaction(replay)
	if !hasOperations {
		p.finishReplay(replay)
		return
	}
	task := t.NewTask()
	task.KnownOperationCount, task.KnownCancellationCount = replay.operations[0], 0
	task.LoggedFetches, task.IssuedOperationCount = p.listLoggedFetches(replay), t.OperationCount
	if lengths := replay.prefixLengths; len(lengths) > 0 {
		task.Record = t.Record[:lengths[len(lengths)/2]]
	}
	recordLength := len(task.Record)
	replay.fullLength, replay.fullHash = len(t.Record), xxh3.Hash(t.Record)
	options := taskqueue.Options{IsNeeded: func(time.Duration) bool {
		_, hasOperations := p.findTransaction(replay)
		return hasOperations
	}}
	p.config.Tasks.AddWithOptions(t.Deployment, task, options, func(result *programpb.TaskResult) {
		p.handleResult(replay, recordLength, result)
	})
}

// listLoggedFetches returns the fetches of replay that an earlier SDK may have encoded before a migration.
func (p *Replayer) listLoggedFetches(replay *fetchReplay) (fetches []*programpb.LoggedFetch) {
	for _, operation := range replay.operations {
		if fetch, isPending := p.findFetch(replay, operation); isPending && fetch.FetchID == 0 {
			fetches = append(fetches, &programpb.LoggedFetch{Operation: operation, Digest: fetch.Digest})
		}
	}
	return fetches
}

func (p *Replayer) handleResult(replay *fetchReplay, recordLength int, result *programpb.TaskResult) {
	t, hasOperations := p.findTransaction(replay)
	if !hasOperations || slices.Contains(abstentionCodes, result.FailureCode) {
		p.finishReplay(replay)
		return
	}
	var step programpb.Step
	err := step.UnmarshalVTUnsafe(result.Step)
	if err != nil {
		step = programpb.Step{}
	}
	previousCount := len(replay.operations)
	for _, issued := range step.Operations {
		if len(replay.operations) > 0 && issued.Id == replay.operations[0] {
			p.attestNextFetch(replay, issued)
		}
	}
	if len(replay.operations) < previousCount || replay.isRecordCompacted(t.Record) {
		replay.prefixLengths = nil
	} else {
		replay.narrowSearch(t.Record[:recordLength], &step, result.FailureCode != "")
		for len(replay.prefixLengths) == 0 && len(replay.operations) > 0 {
			p.attestNextFetch(replay, nil)
		}
	}
	p.continueReplay(replay)
}

// isRecordCompacted reports whether Apply has dropped rejected payloads during the task, which invalidates all lengths.
func (r *fetchReplay) isRecordCompacted(record []byte) bool {
	return len(record) < r.fullLength || xxh3.Hash(record[:r.fullLength]) != r.fullHash
}

// narrowSearch follows a step on record that lacks the fetch. The record may have grown since the fetch was issued,
// and a step lists no operations if it ends, fails, is held or exceeds the size limit. A shorter prefix then has the
// fetch.
func (r *fetchReplay) narrowSearch(record []byte, step *programpb.Step, hasFailed bool) {
	var completion programpb.Completion
	err := completion.UnmarshalVTUnsafe(step.Completion)
	// A prefix that is too short ends with a mismatch, because it issues fewer operations than the task states.
	isTooLong := hasFailed || step.Held ||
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
func (p *Replayer) attestNextFetch(replay *fetchReplay, issued *programpb.Operation) {
	id, hash := replay.operations[0], uint64(0)
	replay.operations = replay.operations[1:]
	logged, isPending := p.findFetch(replay, id)
	if !isPending {
		return
	}
	if issued.GetKind() == programpb.OperationKind_OPERATION_KIND_FETCH {
		hash = engine.HashRequest(logged.Transaction.ID, id, issued.Endpoint, issued.Body)
		if logged.FetchID != 0 {
			hash += issued.FetchId
		}
	}
	attestation := replay.batch.attestation
	attestation.Transactions = append(attestation.Transactions, logged.Transaction.Number)
	attestation.Operations = append(attestation.Operations, id)
	attestation.RequestHashes = append(attestation.RequestHashes, hash)
	if logged.Endpoint != issued.GetEndpoint() || !bytes.Equal(logged.Body, issued.GetBody()) {
		p.config.ReportMismatch(logged.Transaction.ID,
			fmt.Sprintf("the program does not issue the logged request as operation %d", id))
	}
}

func (p *Replayer) finishReplay(replay *fetchReplay) {
	batch := replay.batch
	batch.unsent = append(batch.unsent, replay.first)
	batch.unfinishedCount--
	if batch.unfinishedCount == 0 {
		p.sendFinishedReplays(batch)
	}
}

func (p *Replayer) sendFinishedReplays(batch *fetchBatch) {
	for _, key := range batch.unsent {
		delete(p.runningFetches, key)
	}
	if len(batch.attestation.Transactions) > 0 {
		p.config.SendToLeader(&peerpb.Frame{FetchAttestations: []*peerpb.FetchAttestation{batch.attestation}})
		batch.attestation = &peerpb.FetchAttestation{Index: batch.attestation.Index}
	}
	batch.unsent = nil
}
