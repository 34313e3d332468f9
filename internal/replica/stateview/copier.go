package stateview

import (
	"slices"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// maxCopiedBytes bounds the inputs and records that one call copies. The copies of further transactions are partial.
const maxCopiedBytes = 4 << 20

// Work is what an entry leaves to the leader.
type Work struct {
	Runnable []Transaction
	// NewFetches were issued by the entry. PendingFetches are older ones, which the entry may have changed.
	NewFetches, PendingFetches []Fetch
	// StartChecks and ScheduledStarts hold sequences.
	StartChecks, ScheduledStarts []uint64
}

// AppliedEntry is all that the scheduling stage learns about an applied entry.
type AppliedEntry struct {
	Work
	// StateHash is engine.State.GetAttestedHash.
	Index, StateHash uint64
	RandomSeed       []byte
	Summary          Summary
	// Chunks are those that the entry has added to the outbox. Their Group is the destination.
	Chunks []*enginepb.Chunk

	// The remaining fields are those of engine.Result. No transaction of Replays is partial.
	Cancellations                []Cancellation
	Resolutions                  []engine.ResolutionStatus
	ClaimedFetches, EndedFetches []FetchKey
	Replays                      []Transaction
	IntentAnswers                []*enginepb.IntentAnswer
}

// Cancellation is the result of a cancellation, and whether its transaction is open after the entry.
type Cancellation struct {
	Status      engine.CancelStatus
	IsOpen      bool
	ArchiveWait engine.ArchiveWait
}

// Copier copies parts of the state for the scheduling stage, during one term.
type Copier struct {
	state  *engine.State
	reader Reader
	// summary describes the state after the last entry that CopyEntry was given.
	summary Summary
	buffers allocator.Bytes
	// lastProgram and lastEndpoint avoid copies while the names repeat.
	lastProgram, lastEndpoint string
}

// NewCopier returns a Copier, whose CopyEntry must be called for each later entry.
func NewCopier(state *engine.State) *Copier {
	c := &Copier{state: state, reader: NewReader(state)}
	c.summary.copyDeployments(state)
	c.updateSummary()
	return c
}

// GetState returns the state, for queries whose answers share no memory with it.
func (c *Copier) GetState() *engine.State { return c.state }

// GetReader is like GetState.
func (c *Copier) GetReader() Reader { return c.reader }

// GetSummary returns the summary of the present state.
func (c *Copier) GetSummary() Summary { return c.summary }

func (c *Copier) updateSummary() {
	s, state := &c.summary, c.state
	s.Time, s.Usage, s.HasBacklog = state.GetTime(), state.GetUsage(), state.HasBacklog()
	s.IsQuiesced, s.MayRequestIntents = state.IsQuiesced(), state.MayRequestIntents()
	s.AwaitsResumption, s.FirstUnarchivedAbortNumber = state.AwaitsResumption(), state.GetFirstUnarchivedAbortNumber()
	s.AbortCount = state.GetAbortCount()
	s.nextTimerTime, s.monotonicTimerDelay = state.GetNextTimerTime(), state.GetMonotonicTimerDelay()
	// Apply replaces the configuration instead of modifying it.
	s.BackupEpoch, s.Configuration = state.GetBackupCut().GetEpoch(), state.GetConfiguration()
	s.Exclusion = proto.CloneOf(state.GetExclusion())
	s.copyShardMap(state)
	s.Streams = make([]StreamPosition, state.GetStreamCount())
	for group := range s.Streams {
		stream := state.GetStream(group)
		s.Streams[group] = StreamPosition{
			stream.LastSent, stream.LastAcknowledged, stream.LastReceived, state.GetLastHandled(group), int(stream.UnacknowledgedBytes),
			stream.IntentFloor,
		}
	}
}

// CopyEntry describes the entry at index, which has just been applied.
func (c *Copier) CopyEntry(index, stateHash uint64, entry *enginepb.Entry, result *engine.Result) *AppliedEntry {
	previousStreams := c.summary.Streams
	c.updateSummary()
	previousStreams = append(slices.Clip(previousStreams), make([]StreamPosition, len(c.summary.Streams)-len(previousStreams))...)
	if result.DeploymentsChanged {
		c.summary.copyDeployments(c.state)
	}
	applied := &AppliedEntry{
		Work: c.copyNewWork(entry, result), Index: index, StateHash: stateHash, Summary: c.summary,
		RandomSeed: c.buffers.Clone(entry.RandomSeed), Replays: make([]Transaction, len(result.Replays)),
		ClaimedFetches: ListFetchKeys(result.Claimed), EndedFetches: ListFetchKeys(result.EndedFetches),
		Resolutions: slices.Clone(result.Resolutions), IntentAnswers: slices.Clone(result.IntentAnswers),
	}
	for i, id := range slices.Concat(entry.Cancellations, entry.Terminations)[:len(result.Cancellations)] {
		applied.Cancellations = append(applied.Cancellations, c.reader.GetCancellation(id, result.Cancellations[i]))
	}
	for position, t := range c.reader.ViewReplays(result) {
		c.detachTransaction(&t)
		t.IntentAddresses = c.copyIntentAddresses(result.Replays[position])
		applied.Replays[position] = t
	}
	for group, previous := range previousStreams {
		for sequence := previous.LastSent + 1; sequence <= c.summary.Streams[group].LastSent; sequence++ {
			applied.Chunks = append(applied.Chunks, c.copyChunk(group, sequence))
		}
	}
	return applied
}

func (c *Copier) copyIntentAddresses(t *engine.Transaction) (addresses [][]byte) {
	addresses = c.state.AppendIntentAddresses(nil, t)
	for i := range addresses {
		addresses[i] = c.buffers.Clone(addresses[i])
	}
	return addresses
}

func (c *Copier) copyNewWork(entry *enginepb.Entry, result *engine.Result) (work Work) {
	budget := maxCopiedBytes
	work.Runnable = make([]Transaction, 0, len(result.Runnable))
	c.reader.visitRunnable(result, func(t Transaction) {
		c.detachWithinBudget(&t, &budget)
		work.Runnable = append(work.Runnable, t)
	})
	work.NewFetches = make([]Fetch, 0, len(result.Fetches))
	c.reader.visitNewFetches(result, func(fetch Fetch) {
		c.detachFetch(&fetch, &budget)
		work.NewFetches = append(work.NewFetches, fetch)
	})
	for _, key := range append(ListFetchKeys(result.Claimed), ListFetchKeys(result.ResumedFetches)...) {
		work.PendingFetches = c.appendFetch(work.PendingFetches, key, new(0))
	}
	for _, reply := range entry.FetchReplies {
		if engine.IsUnusableReply(reply.Choice) {
			work.PendingFetches = c.appendFetch(work.PendingFetches, FetchKey{reply.Transaction, reply.Choice.Operation}, new(0))
		}
	}
	for _, update := range entry.FetchUpdates {
		work.PendingFetches = c.appendFetch(work.PendingFetches, FetchKey{update.Transaction, update.Operation}, new(0))
	}
	work.StartChecks = append(work.StartChecks, result.StartChecks...)
	work.ScheduledStarts = append(work.ScheduledStarts, result.ScheduledStarts...)
	return work
}

// CopyRunnable returns the runnable transactions among numbers. At least the first copy is complete.
func (c *Copier) CopyRunnable(numbers []uint64) (runnable []Transaction) {
	budget := maxCopiedBytes
	for _, number := range numbers {
		if t, _ := c.reader.FindTransaction(number); t.Status == Runnable {
			c.detachWithinBudget(&t, &budget)
			runnable = append(runnable, t)
		}
	}
	return runnable
}

// Receiver is a transaction with the record that it would have after the message at MessageIndex.
type Receiver struct {
	Transaction
	MessageIndex int
}

// PredictReceivers returns the suspended transactions that messages would resume if they were applied now, by an entry
// with the given backlogAllowance. They are in the order of messages.
func (c *Copier) PredictReceivers(messages []*enginepb.Message, backlogAllowance int) []Receiver {
	receivers, budget, index := make([]Receiver, 0, len(messages)), maxCopiedBytes, 0
	prediction := newPrediction(backlogAllowance, func(t Transaction) {
		c.detachWithinBudget(&t, &budget)
		receivers = append(receivers, Receiver{t, index})
	})
	c.state.ReadAheadReceivers(messages[min(len(messages), engine.PrefetchBatchSize):])
	for index = range messages {
		if index%engine.PrefetchBatchSize == 0 {
			c.state.PrefetchMatches(messages[index:min(len(messages), index+engine.PrefetchBatchSize)])
		}
		c.state.PredictReceivers(messages[index], prediction)
	}
	return receivers
}

// PredictAnswers is like PredictReceivers, for chunks of other groups.
func (c *Copier) PredictAnswers(chunkContents [][]byte, backlogAllowance int) (resumed []Transaction) {
	budget := maxCopiedBytes
	prediction := newPrediction(backlogAllowance, func(t Transaction) {
		c.detachWithinBudget(&t, &budget)
		resumed = append(resumed, t)
	})
	c.state.ReadAheadAnswers(chunkContents)
	for _, content := range chunkContents {
		c.state.PredictAnswers(content, prediction)
	}
	return resumed
}

// PredictSelects returns, for each step, the result of engine.State.PredictSelects or nil.
func (c *Copier) PredictSelects(records, encodedSteps [][]byte) [][]byte {
	predicted := make([][]byte, len(records))
	c.state.PredictSelects(records, encodedSteps, func(index int, record []byte) {
		predicted[index] = c.buffers.Clone(record)
	})
	return predicted
}

// CopyChunks returns about maxBytes of the outbox to group, from firstSequence on.
func (c *Copier) CopyChunks(group int, firstSequence uint64, maxBytes int) (chunks []*enginepb.Chunk) {
	position := c.summary.Streams[group]
	firstSequence = max(firstSequence, position.LastAcknowledged+1)
	for sequence := firstSequence; sequence <= position.LastSent && maxBytes > 0; sequence++ {
		chunk := c.copyChunk(group, sequence)
		chunks, maxBytes = append(chunks, chunk), maxBytes-len(chunk.Content)
	}
	return chunks
}

func (c *Copier) copyChunk(group int, sequence uint64) *enginepb.Chunk {
	content := slices.Clone(c.state.GetChunk(group, sequence))
	return &enginepb.Chunk{Group: uint32(group), Sequence: sequence, Content: content}
}

// appendFetch appends nothing unless the fetch with the given key is pending.
func (c *Copier) appendFetch(fetches []Fetch, key FetchKey, budget *int) []Fetch {
	fetch, isPending := c.reader.FindFetch(key)
	if !isPending {
		return fetches
	}
	c.detachFetch(&fetch, budget)
	return append(fetches, fetch)
}

func (c *Copier) detachFetch(fetch *Fetch, budget *int) {
	c.detachWithinBudget(&fetch.Transaction, budget)
	fetch.Endpoint, fetch.Body = internName(&c.lastEndpoint, fetch.Endpoint), c.buffers.Clone(fetch.Body)
	if reply := fetch.UnverifiedReply; reply != nil {
		fetch.UnverifiedReply = proto.CloneOf(reply)
	}
}

// detachWithinBudget makes t partial if budget is used up, and otherwise charges it.
func (c *Copier) detachWithinBudget(t *Transaction, budget *int) {
	if *budget <= 0 {
		t.MakePartial()
	}
	*budget -= t.GetByteCount()
	c.detachTransaction(t)
}

// detachTransaction replaces the memory that t shares with the state by copies.
func (c *Copier) detachTransaction(t *Transaction) {
	id := append(c.buffers.New(len(t.ID)), t.ID...)
	t.ID, t.Program = unsafe.String(unsafe.SliceData(id), len(id)), internName(&c.lastProgram, t.Program)
	if !t.IsPartial {
		t.Input, t.Record = c.buffers.Clone(t.Input), c.buffers.Clone(t.Record)
		t.Completion, t.RemoteReservations = c.buffers.Clone(t.Completion), c.buffers.Clone(t.RemoteReservations)
	}
}

func internName(last *string, name string) string {
	if *last != name {
		*last = strings.Clone(name)
	}
	return *last
}
