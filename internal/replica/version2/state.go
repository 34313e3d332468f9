// Package version2 is the state machine of format version 2, frozen as the first release had it. A replica uses it
// to load that release's snapshots and to replay its log, and converts the state at the first entry of a later
// version. Tests use it as an oracle for package engine. It serves no request and writes no snapshot.
//
// Its results must never change, including those that later versions have corrected. It therefore shares no
// limit or state record with engine. TestEntriesAreAppliedAsByTheFirstRelease replays recorded logs and dumps, and so
// also fails for a change to the dumps or hashes of memory.Table and memory.Set.
//
// A group has two roles. As the home of a transaction it keeps the choice record and decides the
// outcome (transaction.go, commit.go). As a participant it grants what transactions request of its
// keys (participant.go and the files for each kind of key). The roles talk only through group
// messages, whether they are in the same group or not (outbox.go).
package version2

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// FormatVersion is the version of the entries and snapshots that this package reads.
const FormatVersion = 2

// The limits and defaults of the first release.
const (
	maxRecordBytes    = 1 << 20
	maxDuration       = 10 * 365 * 24 * time.Hour
	defaultDeadline   = 7 * 24 * time.Hour
	defaultMessageTTL = 7 * 24 * time.Hour
)

// Data holds the committed values of counters and map entries.
type Data interface {
	// Get returns nil for an absent address.
	Get(address []byte) []byte
	// Put deletes the address if value is empty.
	Put(address, value []byte)
	GetHash() uint64
	// Prefetch announces calls of Get.
	Prefetch(addresses []memory.HashedKey)
}

// State is the replicated state of one group. It is not safe for concurrent use.
type State struct {
	group    int
	shardMap *keyspace.ShardMap
	data     Data
	root     *version2pb.Root

	// transactions is keyed by transaction number, and transactionNumbers maps IDs to those numbers.
	transactions       numberedTable[openTransaction, *openTransaction]
	transactionNumbers memory.Table
	// participations is keyed by reference.
	participations numberedTable[participation, *participation]
	// messages is keyed by sequence.
	messages numberedTable[storedMessage, *storedMessage]
	// These four are keyed by address.
	counters, locks, subscriptions, subscribers memory.Table
	// idleSubscriptions maps the generation of a subscription without waiters to its address.
	idleSubscriptions memory.Table
	// outbox maps (group, sequence) to the content of a chunk that is not yet acknowledged.
	outbox memory.Table
	// scheduledStarts maps a sequence to a Start that a committed transaction requested.
	scheduledStarts memory.Table

	// timers holds (time, kind and operation, subject).
	timers memory.Set
	// These three hold (address hash, position, reference) for each waiting Hold.
	messageWaiters              multimap
	lockWaiters, blockedWaiters memory.Set
	// messageIndex holds (address hash, order, sequence) for listed channel messages and retained
	// publications, and copyIndex the same for a subscriber's copies.
	messageIndex multimap
	copyIndex    memory.Set
	// wakeUps holds (turn, message sequence, next waiter position) for each unfinished wake-up.
	wakeUps memory.Set
	// prepared holds (address hash, prepare timestamp, reference).
	prepared memory.Set

	// The remaining fields are derived, or are valid during one entry.
	routes map[route]uint32
	// isGroupCountVerified is set once a snapshot has confirmed groupCount.
	isGroupCountVerified bool
	randomSeed           []byte
	timerMargin          int64
	localQueue           []*groupMessage
	outgoing             []outgoingChunk
	block                *historypb.Block
	encodeBuffer         []byte

	// These two belong to one batch of commands.
	steps             [prefetchBatchSize]progress
	announcedCounters []memory.HashedKey
}

// New returns the initial state of a group.
func New(group, groupCount int, data Data) *State {
	s := &State{
		group: group, shardMap: keyspace.NewInitialShardMap(groupCount), data: data,
		root: &version2pb.Root{}, outgoing: make([]outgoingChunk, groupCount),
	}
	for range groupCount {
		s.root.Streams = append(s.root.Streams, &version2pb.Stream{})
	}
	return s
}

// GetRoot returns the scalars and the short lists of the state. The caller must not modify them.
func (s *State) GetRoot() *version2pb.Root { return s.root }

// GetOpenTransactionCount returns the number of open transactions whose home is this group.
func (s *State) GetOpenTransactionCount() int { return s.transactionNumbers.GetCount() }

func (s *State) getOwner(address []byte) int { return s.shardMap.GetOwner(address) }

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
func hashAddress(address []byte) uint64 { return xxh3.Hash(address) }
