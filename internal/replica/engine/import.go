package engine

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// importBatchSize is the number of records after which an Importer writes the accounts and reuses its memory.
const importBatchSize = 1024

// Importer fills a new State from the records of state.proto, which do not depend on the layout of its memory. It
// derives the indexes, the ordinary timers, the locks and the tentative amounts. The data store must have the committed
// values and no reserved amounts; the import writes those. No method keeps a reference to its arguments.
type Importer struct {
	state       *State
	recordCount int
	// batch has the transactions of one call of AddTransactions.
	batch []importedTransaction
	// prepared holds (prepare timestamp, reference), because accounts need their prepares in order of time.
	prepared []memory.Event
}

// importedTransaction is a decoded transaction with the parts of its participation in this group.
type importedTransaction struct {
	transaction enginepb.Transaction
	local       importedParticipation
}

// BeginImport starts to fill a new State whose data store is attached. The state is usable after Importer.Finish.
func (s *State) BeginImport(root *enginepb.Root) *Importer {
	s.root = proto.CloneOf(root)
	s.root.MonotonicTimerCount, s.accounts.isConverted = 0, root.LastVersion2Sequence != 0
	return &Importer{state: s}
}

func (im *Importer) countRecord() {
	im.recordCount++
	if im.recordCount%importBatchSize == 0 {
		im.state.endEntry()
		im.state.beginEntry()
	}
}

// AddMessage adds a channel message, a retained publication or a copy of one.
func (im *Importer) AddMessage(sequence uint64, message *enginepb.StoredMessage) {
	s := im.state
	m := s.messages.createRecord(sequence)
	m.decodeCell(wire.Encode(message))
	m.Listed = false
	s.setListed(m, message.Listed)
	s.messages.evictRecord(m)
	im.countRecord()
}

// AddTransactions adds about PrefetchBatchSize encoded transactions of this group. Each has an encoded participation in
// this group, which may be empty. The home group does not prepare, so it ignores their prepare timestamps.
func (im *Importer) AddTransactions(numbers []uint64, encodedTransactions, encodedParticipations [][]byte) {
	s := im.state
	if len(im.batch) < len(numbers) {
		im.batch = make([]importedTransaction, len(numbers))
	}
	for index, number := range numbers {
		imported := &im.batch[index]
		imported.transaction.ResetVT()
		decodeMessage(encodedTransactions[index], &imported.transaction)
		imported.local.decodeFields(encodedParticipations[index])
		s.prefetches.Add(s.transactions.cells.GetKeyRegion(number))
		s.prefetches.Add(s.indexes.transactionNumbers.GetRegion(hashID(imported.transaction.Id)))
		for position := range getFirstElements(imported.local.holds) {
			requested := &imported.local.holds[position].request
			s.addRequestPrefetch(requested, s.scratch.decodeCases(requested))
		}
	}
	s.prefetchRecords()
	for index, number := range numbers {
		im.addTransaction(number, &im.batch[index].transaction, &im.batch[index].local)
	}
}

func (im *Importer) addTransaction(number uint64, source *enginepb.Transaction, local *importedParticipation) {
	s := im.state
	t := s.createTransaction(number)
	copyTransactionFields(&t.Transaction, source)
	// A faulty worker may have issued its operations in another order.
	t.Pending = append(t.pendingPointers[:0], source.Pending...)
	slices.SortStableFunc(t.Pending, func(a, b *enginepb.PendingOperation) int { return cmp.Compare(a.Id, b.Id) })
	im.fillParticipation(&t.local, local)
	s.retainAccounts(&t.local)
	s.indexes.addTransaction(t)
	for timer := range t.visitTimers {
		s.timers.Insert(timer)
	}
	s.transactions.evictRecord(t)
	im.countRecord()
}

// copyTransactionFields makes a shallow copy.
func copyTransactionFields(t, source *enginepb.Transaction) {
	t.Id, t.Program, t.Input, t.Record = source.Id, source.Program, source.Input, source.Record
	t.Deployment, t.StartTime, t.Duration = source.Deployment, source.StartTime, source.Duration
	t.Phase, t.Runnable, t.Pending, t.Ending = source.Phase, source.Runnable, source.Pending, source.Ending
	t.OperationCount, t.CancellationCount = source.OperationCount, source.CancellationCount
	t.CancellationDisabled, t.CancellationHash = source.CancellationDisabled, source.CancellationHash
	t.Participants, t.MayHaveRunInSource = source.Participants, source.MayHaveRunInSource
	t.StoppedTimers, t.RejectedOperations = source.StoppedTimers, source.RejectedOperations
	t.DeadlockCheck, t.UsesFetchIds = source.DeadlockCheck, source.UsesFetchIds
	t.HasUncertainKeys, t.FirstRestoredChoice = source.HasUncertainKeys, source.FirstRestoredChoice
	t.CancelledFetches, t.UnconfirmedReceipts = source.CancelledFetches, source.UnconfirmedReceipts
	t.HasDefaultDeadline = source.HasDefaultDeadline
	t.StartDigest, t.DeadlineExtensions = source.StartDigest, source.DeadlineExtensions
}

// AddParticipation adds the encoded participation of a transaction of another group.
func (im *Importer) AddParticipation(home int, number uint64, encoded []byte) {
	s, source := im.state, &importedParticipation{}
	source.decodeFields(encoded)
	p := s.participations.createRecord(newReference(home, number))
	im.fillParticipation(&p.participation, source)
	p.prepareTimestamp = source.prepareTimestamp
	if p.prepareTimestamp != 0 {
		im.prepared = append(im.prepared, memory.Event{Time: uint64(p.prepareTimestamp), Subject: p.Number})
	}
	s.indexes.addParticipation(&p.participation)
	s.participations.evictRecord(p)
	im.countRecord()
}

// fillParticipation leaves p pointing into the encoded participation.
func (im *Importer) fillParticipation(p *participation, source *importedParticipation) {
	s := im.state
	p.effects = append(p.effects, source.effects...)
	for index := range source.holds {
		h := p.allocateHold()
		*h = source.holds[index]
		p.insertHold(h)
		switch {
		case h.kind == operationSelect:
		case h.position != 0:
			s.addKeyWaiter(p, h)
		case h.kind == operationLock:
			s.addLockHold(p, h)
		case h.isReservation():
			s.exemptImportedCounter(h.address)
			s.accounts.getAccount(h.address).reserved += h.amount
		}
	}
}

// AddSubscription adds this group's subscription to a topic key.
func (im *Importer) AddSubscription(address []byte, subscription *enginepb.Subscription) {
	im.state.storeRecord(&im.state.subscriptions, address, subscription)
	if subscription.WaiterCount == 0 {
		im.state.addIdleSubscription(address, subscription)
	}
}

// AddSubscribers adds the subscribers to a topic key of this group.
func (im *Importer) AddSubscribers(address []byte, subscribers *enginepb.Subscribers) {
	im.state.storeRecord(&im.state.subscribers, address, subscribers)
}

// AddWakeUp adds the next turn of an unfinished wake-up. It follows AddMessage.
func (im *Importer) AddWakeUp(turn, messageSequence, nextPosition uint64) {
	s := im.state
	s.wakeUps.Insert(memory.Item{Key: turn, Rank: messageSequence, Value: nextPosition})
	if m := s.messages.findRecord(messageSequence); m != nil && !m.isCopy() {
		s.queueMessage(m, nextPosition)
	}
	im.countRecord()
}

// AddChunk adds a chunk that group has not acknowledged.
func (im *Importer) AddChunk(group int, sequence uint64, content []byte) {
	var key chunkKey
	im.state.outbox.Put(key.encodeKey(group, sequence), content)
}

// AddScheduledStart adds a start that a committed transaction has requested.
func (im *Importer) AddScheduledStart(sequence uint64, start *enginepb.Start) {
	im.state.storeScheduledStart(sequence, start)
}

// AddMonotonicTimer adds the second timer of a subject with a margin. kind is a value of timerKind.
func (im *Importer) AddMonotonicTimer(kind, operationID uint32, subject uint64, dueTime int64) {
	s := im.state
	s.insertMonotonicTimer(newTimer(0, timerKind(kind), operationID, subject), dueTime-s.root.MonotonicTime)
}

// Finish completes the state. It returns an error if the root belongs to another topology.
func (im *Importer) Finish() error {
	s := im.state
	if len(s.root.Streams) != s.groupCount {
		return fmt.Errorf("the imported state has streams for %d groups, but the topology has %d",
			len(s.root.Streams), s.groupCount)
	}
	slices.SortFunc(im.prepared, func(a, b memory.Event) int { return cmp.Compare(a.Time, b.Time) })
	for _, prepare := range im.prepared {
		p := s.findParticipation(prepare.Subject)
		for address := range p.visitPreparedAddresses {
			s.exemptImportedCounter(address)
		}
		s.markPrepared(p)
		im.countRecord()
	}
	im.chooseSelectors()
	s.endEntry()
	s.flushRecords()
	s.buildRoutes()
	return s.checkShardMap(s.root.ShardMap)
}

// resumeImportedWaiters acts before the entry that raises the group to format version 4. An imported read or reservation
// may wait for a prepare of its own group, which the import has dropped. Version 3 never resumes it.
func (s *State) resumeImportedWaiters(entryVersion uint32) {
	if s.HasVersion4() || entryVersion < formatversion.Version4 {
		return
	}
	s.beginRepairs()
	var waiters []memory.Item
	s.blockedWaiters.Scan(func(waiter memory.Item) bool {
		if waiter.Rank <= s.root.LastVersion2Sequence {
			waiters = append(waiters, waiter)
		}
		return true
	})
	for _, waiter := range waiters {
		_, h := s.findWaiter(waiter)
		s.deferContinuation(continuation{kind: timerBlockedWaiters, address: h.address, acceptTime: s.root.Time})
		s.releaseRecords()
	}
}

// chooseSelectors gives selectors to the waiters that are not the first of their address.
func (im *Importer) chooseSelectors() {
	var waiters []memory.Item
	im.state.indexes.waiters.byAddress.ScanTails(func(waiter memory.Item) bool {
		waiters = append(waiters, waiter)
		return true
	})
	for _, waiter := range waiters {
		if p, h := im.state.findWaiter(waiter); h.selectors == "" {
			im.state.indexes.waiters.addWaiter(waiter.Value, h, im.state.scratch.decodeCases(&h.request))
			p.record.modified = true
		}
		im.countRecord()
	}
}
