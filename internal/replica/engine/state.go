// Package engine is the replicated state machine of one group. Apply is its only writer. It runs no
// user code and does no I/O apart from the data store, and its result depends only on the log.
//
// A group has two roles. As the home of a transaction it keeps the choice record and decides the
// outcome (transaction.go, commit.go). As a participant it grants what transactions request of its
// keys (participant.go and the files for each kind of key). Between groups, the roles exchange
// messages (outbox.go). Within a group, a transaction's record contains its holds, the home role calls the
// participant role directly, and the commit has one phase (localqueue.go, commit.go).
package engine

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// Data holds the committed values of counters and map entries.
type Data interface {
	// Get returns nil for an absent address.
	Get(address []byte) []byte
	// Put deletes the address if value is empty.
	Put(address, value []byte)
	GetHash() uint64
}

// State is the replicated state of one group. It is not safe for concurrent use.
type State struct {
	group, groupCount int
	shardMap          *keyspace.ShardMap
	addressHasher
	data Data
	root *enginepb.Root

	// transactions is keyed by transaction number, participations by reference, and messages by sequence.
	transactions   recordTable[Transaction, *Transaction]
	participations recordTable[remoteParticipation, *remoteParticipation]
	messages       recordTable[storedMessage, *storedMessage]
	indexes        recordIndexes
	accounts       accountTable
	// locks, subscriptions and subscribers are keyed by address.
	locks, subscriptions, subscribers memory.Table
	// idleSubscriptions maps the generation of a subscription without waiters to its address.
	idleSubscriptions memory.Table
	// continuations maps the subject of a continuation's timer to its address.
	continuations memory.Table
	// outbox maps (group, sequence) to the content of a chunk that is not yet acknowledged.
	outbox memory.Table
	// scheduledStarts maps a sequence to a Start that a committed transaction requested.
	scheduledStarts memory.Table
	// startReservations holds the transaction IDs that starts of undecided transactions have reserved.
	startReservations memory.Table

	// timers holds (time, kind and operation, subject) for each timer that is not in indexes.deadlines.
	timers memory.Set
	// lockWaiters and blockedWaiters hold (address hash, position, reference) for each waiting LOCK, and for each
	// waiting RESERVE or READ.
	lockWaiters, blockedWaiters memory.Set
	// wakeUps holds (turn, message sequence, next waiter position) for each unfinished wake-up.
	wakeUps memory.Set
	// leaderWork holds (kind, subject) for everything that waits for an action of the leader, so that
	// a new leader finds it without a scan.
	leaderWork memory.Set
	// wakingMessages holds (address hash, message sequence, next waiter position) for each channel message with an
	// unfinished wake-up.
	wakingMessages memory.Set
	// lockHolders holds (address hash, hash of the reference and the operation ID, reference) for each granted lock.
	lockHolders memory.Set

	answers answerQueue
	// scanningWaiters holds (0, position, reference) for each scanning waiter, and scannedAddresses
	// (address hash, position, 0) for each of its cases.
	scanningWaiters, scannedAddresses memory.Set
	// barrier.go describes barrierWaiters.
	barrierWaiters memory.Set
	// fence.go describes fences. tentativeGrants holds (message sequence, reference, operation ID), and preparedMessages maps
	// a reference to the sequences of its messages.
	fences, tentativeGrants memory.Set
	preparedMessages        memory.Table
	// withdrawable.go describes withdrawableGrants.
	withdrawableGrants memory.Set
	// waitingHolders has the items of lockHolders whose transactions wait for a lock, with the ranks of deadlock_depth.go.
	waitingHolders memory.Set
	// matching.go describes blockedReceivers and keyFlags.
	blockedReceivers, keyFlags memory.Set
	// marks has a mark with Ending.sequence for each counter whose free amount the outcome of a finished transaction of
	// this group can increase.
	marks markTable
	// undecidedWaiters has items like those of blockedWaiters.
	undecidedWaiters memory.Set
	// undecidedAmounts holds (fence key, amount, position) for each item of undecidedWaiters.
	undecidedAmounts memory.Set
	// prepare_barrier.go describes prepares.
	prepares memory.Set
	// quarantine.go describes these three.
	quarantinedKeys, quarantinedAddresses memory.Table
	quarantineIndex                       memory.Set
	// source_requests.go describes these three.
	sourceRequests, orphans, heldIDs memory.Set

	// The remaining fields are derived, or are empty between entries.
	routes map[route]uint32
	// activations is the result of listActivations.
	activations []*enginepb.Activation
	randomSeed  []byte
	timerMargin int64
	localQueue  localQueue
	// acceptedStepCount counts the steps of this entry that were not void.
	acceptedStepCount int
	// requestsHash covers the requests that this entry lets the leader send.
	requestsHash uint64
	// workBudget limits usedWork; see takeWork.
	workBudget, usedWork int
	// scanBudget limits the searches for messages; see messagescan.go.
	scanBudget int
	scans      scanState
	// localParticipationCount counts the cells of transactions with holds or effects in this group.
	localParticipationCount int

	ended          endedIDs
	outgoing       []outgoingChunk
	result         Result
	prefetches     memory.PrefetchQueue
	prefetchStream memory.PrefetchStream
	blockBuilder   blockBuilder
	scratch        scratch
	encodeBuffer   []byte
	recordBytes    allocator.Bytes
	fetchStates    allocator.Values[enginepb.FetchState]
	lastEndpoint   string
}

// New returns the initial state of a group.
func New(group, groupCount int) *State {
	s := &State{group: group, groupCount: groupCount, root: &enginepb.Root{}, workBudget: defaultWorkBudget}
	s.shardMap, s.outgoing = keyspace.NewInitialShardMap(groupCount), make([]outgoingChunk, groupCount)
	s.scanBudget = defaultScanBudget
	s.transactions.handleWrite = s.updateSummaries
	for range groupCount {
		s.root.Streams = append(s.root.Streams, &enginepb.Stream{})
	}
	return s
}

// AttachData sets the data store. It must precede Apply and GetHash.
func (s *State) AttachData(data Data) {
	s.data = data
	s.accounts.attachData(data)
}

// The order of listCellTables, listTables and listSets is part of the snapshot format.
func (s *State) listCellTables() [3]*memory.CellTable {
	return [...]*memory.CellTable{&s.transactions.cells, &s.participations.cells, &s.messages.cells}
}

func (s *State) listTables() []*memory.Table {
	return []*memory.Table{
		&s.locks, &s.subscriptions, &s.subscribers, &s.idleSubscriptions, &s.outbox, &s.scheduledStarts,
		&s.startReservations, &s.continuations, &s.quarantinedKeys, &s.quarantinedAddresses,
		&s.answers.messages, &s.answers.values, &s.preparedMessages,
	}
}

// listSets omits leaderWork, which is exact only after flushRecords.
func (s *State) listSets() []*memory.Set {
	return []*memory.Set{
		&s.timers, &s.lockWaiters, &s.blockedWaiters, &s.wakeUps, &s.wakingMessages, &s.lockHolders, &s.quarantineIndex,
		&s.answers.byHome, &s.answers.byTransaction, &s.answers.byValue, &s.scanningWaiters, &s.scannedAddresses,
		&s.barrierWaiters, &s.fences, &s.tentativeGrants, &s.blockedReceivers, &s.keyFlags,
		&s.undecidedWaiters, &s.undecidedAmounts, &s.prepares,
		&s.withdrawableGrants, &s.waitingHolders, &s.sourceRequests, &s.orphans, &s.heldIDs,
	}
}

// flushRecords makes every container exact.
func (s *State) flushRecords() {
	s.transactions.flushRecords()
	s.participations.flushRecords()
	s.messages.flushRecords()
}

// GetHash returns the hash of the whole state: the memory, the committed data and, through the root's
// hash chain, every outcome.
func (s *State) GetHash() uint64 {
	s.flushRecords()
	return s.hashState(true)
}

// GetAttestedHash is cheap enough for every entry. It leaves out only the cells and leaderWork; an
// attestation covers the record of its own transaction anyway.
func (s *State) GetAttestedHash() uint64 { return s.hashState(false) }

func (s *State) hashState(includesRecords bool) uint64 {
	buffer := s.encodeMessage(s.root)
	if includesRecords {
		for _, table := range s.listCellTables() {
			buffer = appendWord(buffer, table.GetHash())
		}
		buffer = appendWord(buffer, s.leaderWork.GetHash())
	}
	for _, table := range s.listTables() {
		buffer = appendWord(buffer, table.GetHash())
	}
	for _, set := range s.listSets() {
		buffer = appendWord(buffer, set.GetHash())
	}
	buffer = appendWord(buffer, s.marks.GetHash())
	for _, index := range s.indexes.listHashed() {
		buffer = appendWord(buffer, index.GetHash())
	}
	s.encodeBuffer = appendWord(appendWord(buffer, s.accounts.GetHash()), s.data.GetHash())
	return xxh3.Hash(s.encodeBuffer)
}

func (s *State) takeSequence() uint64 {
	s.root.Sequence++
	return s.root.Sequence
}

// reference identifies a transaction in any group: its number above homeBits, and its home below.
type reference = uint64

const homeBits = 12

func newReference(home int, number uint64) reference { return number<<homeBits | uint64(home) }

func splitReference(r reference) (home int, number uint64) {
	return int(r & (1<<homeBits - 1)), r >> homeBits
}

// SetAddressHashBits shortens the hashes of addresses, so that tests meet collisions. Every replica of a group must
// call it with the same bitCount, before Load and Apply.
func (s *State) SetAddressHashBits(bitCount int) {
	s.addressHasher = addressHasher{shift: uint8(64 - bitCount)}
	s.indexes.setHasher(s.addressHasher)
}
