package proposals

import (
	"bytes"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/pacer"
	"github.com/gendry-freight/reprise/internal/replica/phases"
)

const (
	// EntryTargetBytes is the size at which an entry is sealed. One command can add about 1 MiB more.
	EntryTargetBytes = 192 << 10
	// maxEntryRowBytes is the size of the rows at which an entry is sealed, since Apply cannot defer a command of the leader.
	maxEntryRowBytes = engine.LoadLimit
	// CommandOverheadBytes is charged for each command, which bounds their number in an entry.
	CommandOverheadBytes = 64
	MaxUnappliedEntries  = 12
	// pipelineDepth entries do not count as overlapping, because one is replicated while the other is applied.
	pipelineDepth = 2
	// With maxCommittedEntries ahead of Apply, the group is saturated. A merely busy group often has two or three, and
	// holding the open entry then delays the followers, and the confirmation that it carries.
	maxCommittedEntries = MaxUnappliedEntries / 2
	// entryBurstCount lets the whole path of a few transactions pass without pacing on an idle group.
	entryBurstCount = 16
)

// Queue batches the commands of all components into entries, and keeps each entry until it is applied.
// It depends on none of those components.
type Queue struct {
	// Phases measures how long the commands of sampled transactions wait. It may be nil.
	Phases *phases.Tracer

	loop  platform.Loop
	pacer *pacer.Pacer
	// open collects commands, or is nil. sealed are full, and unapplied are proposed.
	open              *proposal
	sealed, unapplied fifo.Queue[*proposal]
	// committedCount is the number of unapplied entries that have committed. It can be negative for a moment.
	committedCount int
	// replicationDelay is the time from the proposal of the last committed entry to its commit.
	replicationDelay time.Duration
	// queuedBytes covers open, sealed and unapplied.
	queuedBytes int
	// appliedBytes covers the whole term.
	appliedBytes  int
	proposedCount uint64
	// separate waits for flushSeparateCommands.
	separate  []func()
	isDistant bool
}

type proposal struct {
	entry                   enginepb.Entry
	byteCount, commandCount int
	// rowBytes is the size of the rows that the commands load. largeRows has the transactions of AddRow.
	rowBytes    int
	largeRows   map[uint64]bool
	callbacks   []func(isApplied bool)
	proposeTime time.Duration
}

// NewQueue returns a Queue that spaces its entries by batchInterval under load.
func NewQueue(loop platform.Loop, batchInterval time.Duration) *Queue {
	return &Queue{loop: loop, pacer: pacer.New(loop, batchInterval, entryBurstCount)}
}

// ReserveEntry returns the entry to which the caller adds one command of about byteCount bytes.
func (q *Queue) ReserveEntry(byteCount int) *enginepb.Entry {
	if q.open != nil && (q.open.byteCount >= EntryTargetBytes || q.open.rowBytes >= maxEntryRowBytes) {
		q.SealEntry()
	}
	if q.open == nil {
		q.open = &proposal{}
	}
	q.open.commandCount++
	q.open.byteCount += byteCount + CommandOverheadBytes
	q.queuedBytes += byteCount + CommandOverheadBytes
	return &q.open.entry
}

// AddRowBytes takes the size of the rows that the last command will load.
func (q *Queue) AddRowBytes(byteCount int) { q.open.rowBytes += byteCount }

// AddRow is AddRowBytes for the transaction with the given number, which counts once per entry, and only if it is large.
func (q *Queue) AddRow(transaction uint64, rowBytes int) {
	q.Phases.RecordCommand(transaction)
	if rowBytes <= engine.MaxFreeRecordBytes || q.open.largeRows[transaction] {
		return
	}
	if q.open.largeRows == nil {
		q.open.largeRows = map[uint64]bool{}
	}
	q.open.largeRows[transaction] = true
	q.AddRowBytes(rowBytes)
}

// ReserveEntryWithCallback is ReserveEntry. done gets true once the entry is applied, or false if the term ends first.
func (q *Queue) ReserveEntryWithCallback(byteCount int, done func(isApplied bool)) *enginepb.Entry {
	entry := q.ReserveEntry(byteCount)
	q.AddCallback(done)
	return entry
}

// AddCallback is ReserveEntryWithCallback for the last command. Unlike that, it uses the open entry even if it is full.
func (q *Queue) AddCallback(done func(isApplied bool)) {
	if q.open == nil {
		q.requestEntry()
	}
	q.open.callbacks = append(q.open.callbacks, done)
}

// AddSeparately defers addCommand, so that its command shares an entry only with others of this kind. It is for the steps
// of very expensive programs: a replica attests all transactions of an entry together, after their slowest replay.
func (q *Queue) AddSeparately(addCommand func()) { q.separate = append(q.separate, addCommand) }

func (q *Queue) flushSeparateCommands() {
	commands := q.separate
	if len(commands) == 0 {
		return
	}
	q.separate = nil
	q.SealEntry()
	for _, addCommand := range commands {
		addCommand()
	}
	q.SealEntry()
}

// requestEntry makes sure that another entry is proposed, even without commands.
func (q *Queue) requestEntry() { q.ReserveEntry(0) }

// GetOpenEntry returns the entry that collects commands, or nil.
func (q *Queue) GetOpenEntry() *enginepb.Entry {
	if q.open == nil {
		return nil
	}
	return &q.open.entry
}

// SealEntry makes the next command begin a new entry.
func (q *Queue) SealEntry() {
	if q.open != nil {
		q.sealed.Push(q.open)
		q.open = nil
	}
}

// FlushEntries passes the entries that are due to tryPropose, in order. An entry for which tryPropose returns false
// is passed again by the next call. While maxCommittedEntries wait for Apply, the open entry collects further commands.
func (q *Queue) FlushEntries(tryPropose func(entry *enginepb.Entry, commandCount int, now time.Duration) bool) {
	for q.unapplied.Len() < MaxUnappliedEntries {
		if q.sealed.Len() == 0 {
			if q.open == nil || q.committedCount >= maxCommittedEntries || !q.pacer.TryAcquire(q.open.commandCount, q.isBacklogged()) {
				return
			}
			q.SealEntry()
		}
		next, now := q.sealed.Peek(), q.loop.Now()
		if !tryPropose(&next.entry, next.commandCount, now) {
			return
		}
		next.proposeTime = now
		q.unapplied.Push(q.sealed.Pop())
		q.proposedCount++
	}
}

// SetDistant tells whether the round trip to the followers determines how long an entry takes.
func (q *Queue) SetDistant(isDistant bool) { q.isDistant = isDistant }

// isBacklogged reports whether fewer entries would help. In a distant group, the packets of overlapping entries delay
// each of them by as much as a longer interval would (journal/entries-of-a-distant-group.md). Otherwise, those that only
// wait for the disk cost nothing, until they approach MaxUnappliedEntries.
func (q *Queue) isBacklogged() bool {
	return q.overlapsDistantEntry() || q.unapplied.Len() >= pipelineDepth && q.committedCount > 0 || q.unapplied.Len() >= MaxUnappliedEntries/2
}

// overlapsDistantEntry lasts until Apply, so that the next entry can carry the confirmation.
func (q *Queue) overlapsDistantEntry() bool { return q.isDistant && q.hasUnappliedEntries() }

// tryAcquireEmptyEntry reports whether an entry without commands may be proposed now.
func (q *Queue) tryAcquireEmptyEntry() bool {
	return q.open == nil && q.sealed.Len() == 0 && q.pacer.TryAcquire(1, q.overlapsDistantEntry())
}

// handleApplied runs the callbacks of the oldest proposed entry, and returns that entry as ReserveEntry returned it.
// appliedSeed is the RandomSeed of the entry that was applied.
func (q *Queue) handleApplied(appliedSeed []byte) (proposed *enginepb.Entry) {
	oldest := q.unapplied.Pop()
	// The random seed identifies an entry. A wrong pairing would acknowledge writes that are not in the log.
	if !bytes.Equal(appliedSeed, oldest.entry.RandomSeed) {
		panic(fmt.Sprintf("leader: the applied entry has the seed %x, but the oldest proposal, of time %d, has %x",
			appliedSeed, oldest.entry.Time, oldest.entry.RandomSeed))
	}
	q.committedCount--
	q.queuedBytes, q.appliedBytes = q.queuedBytes-oldest.byteCount, q.appliedBytes+oldest.byteCount
	for _, callback := range oldest.callbacks {
		callback(true)
	}
	return &oldest.entry
}

// FailProposals tells the callbacks of all remaining entries that the term has ended.
func (q *Queue) FailProposals() {
	if q.open != nil {
		q.SealEntry()
	}
	for _, queue := range []*fifo.Queue[*proposal]{&q.unapplied, &q.sealed} {
		for queue.Len() > 0 {
			for _, callback := range queue.Pop().callbacks {
				callback(false)
			}
		}
	}
}

// IsEmpty reports whether every entry is applied.
func (q *Queue) IsEmpty() bool { return q.open == nil && q.sealed.Len()+q.unapplied.Len() == 0 }

// hasIdlePipeline reports whether no entry waits for its proposal, and another one would not overlap.
func (q *Queue) hasIdlePipeline() bool {
	return q.open == nil && q.sealed.Len() == 0 && q.unapplied.Len() < pipelineDepth
}

func (q *Queue) hasUnappliedEntries() bool { return q.unapplied.Len() > 0 }

// GetProposalCounts returns the number of sealed entries that are not yet proposed, and that of the proposed ones in this term.
func (q *Queue) GetProposalCounts() (waitingCount int, proposedCount uint64) {
	return q.sealed.Len(), q.proposedCount
}

// GetQueuedBytes returns the size of the entries that are not yet applied.
func (q *Queue) GetQueuedBytes() int { return q.queuedBytes }

// GetTotalBytes returns the size of all entries of the term.
func (q *Queue) GetTotalBytes() int { return q.appliedBytes + q.queuedBytes }

// GetReplicationDelay returns the time that the last committed entry took to commit. It omits the wait for Apply.
func (q *Queue) GetReplicationDelay() time.Duration { return q.replicationDelay }

// GetOldestProposed returns the entry that is applied next, as ReserveEntry returned it.
func (q *Queue) GetOldestProposed() *enginepb.Entry { return &q.unapplied.Peek().entry }

// GetCommitDelay returns for how long the oldest proposed entry has been unapplied.
func (q *Queue) GetCommitDelay() time.Duration {
	if q.unapplied.Len() == 0 {
		return 0
	}
	return q.loop.Now() - q.unapplied.Peek().proposeTime
}
