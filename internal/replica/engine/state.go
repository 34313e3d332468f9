// Package engine is the replicated state machine of one group. Apply is its only writer. It runs no
// user code and does no I/O apart from the data store, and its result depends only on the log.
//
// A group has two roles. As the home of a transaction it keeps the choice record and decides the
// outcome (transaction.go, commit.go). As a participant it grants what transactions request of its
// keys (participant.go and the files for each kind of key). The roles talk only through group
// messages, whether they are in the same group or not (outbox.go).
package engine

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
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
	addressHashShift  uint8
	data              Data
	// dataPrefetcher is data, or nil.
	dataPrefetcher dataPrefetcher
	root           *enginepb.Root

	// transactions is keyed by transaction number, and transactionNumbers maps IDs to those numbers.
	transactions       numberedTable[Transaction, *Transaction]
	transactionNumbers memory.Table
	// participations is keyed by reference.
	participations numberedTable[participation, *participation]
	// messages is keyed by sequence.
	messages numberedTable[storedMessage, *storedMessage]
	// counters, locks, subscriptions and subscribers are keyed by address.
	counters                          counterTable
	locks, subscriptions, subscribers memory.Table
	// idleSubscriptions maps the generation of a subscription without waiters to its address.
	idleSubscriptions memory.Table
	// outbox maps (group, sequence) to the content of a chunk that is not yet acknowledged.
	outbox memory.Table
	// scheduledStarts maps a sequence to a Start that a committed transaction requested.
	scheduledStarts memory.Table
	// startReservations holds the transaction IDs that starts of undecided transactions have reserved.
	startReservations memory.Table

	// timers holds (time, kind and operation, subject).
	timers memory.Set
	// The three containers of waiters hold (address hash, position, reference) for each waiting Hold.
	messageWaiters              memory.Multimap
	lockWaiters, blockedWaiters memory.Set
	// messageIndex holds (address hash, order, sequence) for listed channel messages and retained
	// publications, and copyIndex the same for a subscriber's copies.
	messageIndex memory.Multimap
	copyIndex    memory.Set
	// wakeUps holds (turn, message sequence, next waiter position) for each unfinished wake-up.
	wakeUps memory.Set
	// prepared holds (address hash, prepare timestamp, reference).
	prepared memory.Set
	// leaderWork holds (kind, subject) for everything that waits for an action of the leader, so that
	// a new leader finds it without a scan.
	leaderWork memory.Set
	// wakingMessages holds (address hash, message sequence, next waiter position) for each channel message with an
	// unfinished wake-up.
	wakingMessages memory.Set
	// lockHolders holds (address hash, hash of the reference and the operation ID, reference) for each granted lock.
	lockHolders memory.Set

	// The remaining fields are derived, or are empty between entries.
	routes       map[route]uint32
	randomSeed   []byte
	timerMargin  int64
	localQueue   []*groupMessage
	outgoing     []outgoingChunk
	result       Result
	scratch      scratch
	encodeBuffer []byte
	recordBytes  allocator.Bytes
	lastEndpoint string
}

// New returns the initial state of a group.
func New(group, groupCount int) *State {
	s := &State{group: group, groupCount: groupCount, root: &enginepb.Root{}, outgoing: make([]outgoingChunk, groupCount)}
	s.shardMap = keyspace.NewInitialShardMap(groupCount)
	s.participations.tagBits, s.counters.slots = homeBits, make([]counterSlot, minCounterSlots)
	for range groupCount {
		s.root.Streams = append(s.root.Streams, &enginepb.Stream{})
	}
	return s
}

// AttachData sets the data store. It must precede Apply and GetHash.
func (s *State) AttachData(data Data) {
	s.data = data
	s.dataPrefetcher, _ = data.(dataPrefetcher)
}

// The first containers of listTables and listSets are exact only after flushCaches.
const cachedTableCount, cachedSetCount = 3, 1

// The order of listTables and listSets is part of the snapshot format.
func (s *State) listTables() [14]*memory.Table {
	return [...]*memory.Table{
		&s.transactions.table, &s.participations.table, &s.messages.table, &s.transactionNumbers,
		&s.counters.table, &s.locks, &s.subscriptions, &s.subscribers, &s.idleSubscriptions, &s.outbox,
		&s.scheduledStarts, &s.messageWaiters.Heads, &s.messageIndex.Heads,
		&s.startReservations,
	}
}

func (s *State) listSets() [11]*memory.Set {
	return [...]*memory.Set{
		&s.leaderWork, &s.timers, &s.messageWaiters.Tails, &s.lockWaiters, &s.blockedWaiters, &s.messageIndex.Tails,
		&s.copyIndex, &s.wakeUps, &s.prepared, &s.wakingMessages, &s.lockHolders,
	}
}

// countContainers returns how many of listTables and listSets the active format version has. The others are empty.
func (s *State) countContainers() (tableCount, setCount int) {
	if s.GetFormatVersion() < formatversion.Ordering {
		return 13, 9
	}
	return len(s.listTables()), len(s.listSets())
}

// flushCaches makes every container exact.
func (s *State) flushCaches() {
	s.flushRecords()
	s.counters.flushCache()
}

func (s *State) flushRecords() {
	s.transactions.flushCache(s)
	s.participations.flushCache(s)
	s.messages.flushCache(s)
}

// GetHash returns the hash of the whole state: the memory, the committed data and, through the root's
// hash chain, every outcome.
func (s *State) GetHash() uint64 {
	s.flushRecords()
	return s.hashState(true)
}

// GetAttestedHash is cheap enough for every entry. It leaves out only the containers behind a cache; an
// attestation covers the record of its own transaction anyway.
func (s *State) GetAttestedHash() uint64 { return s.hashState(false) }

func (s *State) hashState(includeCached bool) uint64 {
	tables, sets := s.listTables(), s.listSets()
	tableCount, setCount := s.countContainers()
	firstTable, firstSet := cachedTableCount, cachedSetCount
	if includeCached {
		firstTable, firstSet = 0, 0
	}
	buffer := s.encodeMessage(s.root)
	for _, table := range tables[firstTable:tableCount] {
		hash := table.GetHash()
		if table == &s.counters.table {
			hash = s.counters.getHash()
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, hash)
	}
	for _, set := range sets[firstSet:setCount] {
		buffer = binary.LittleEndian.AppendUint64(buffer, set.GetHash())
	}
	s.encodeBuffer = binary.LittleEndian.AppendUint64(buffer, s.data.GetHash())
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

// hashAddress returns the key of an address in the sets. Collisions cost time only: users of the sets
// compare the addresses where it matters.
func (s *State) hashAddress(address []byte) uint64 { return xxh3.Hash(address) >> s.addressHashShift }

// SetAddressHashBits shortens the hashes of addresses, so that tests meet collisions. Every replica of a group must
// call it with the same bitCount, before Load and Apply.
func (s *State) SetAddressHashBits(bitCount int) { s.addressHashShift = uint8(64 - bitCount) }
