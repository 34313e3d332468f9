// Package channel is the owner's role for channels and topics, and a subscriber's for its copies of publications.
//
// Invariants:
//   - A message is listed, waking or held, and counts exactly the grants that refer to its record.
//   - A waiter gets a message only if each is the other's earliest match, fences included.
//   - No waiter can receive a message, unless a fence, a scan, an earlier waiter or a queued turn delays it.
//   - A subscription counts exactly its waiters, and has a timer if there are none.
//   - A listed message has a timer for its expiry, unless something undecided retains it.
//
// # Fences and topics
//
// A prepared message reserves its position in the order of its key. So does a message that is granted to a Select with
// cases in several groups, until the home group confirms or releases it. Such a fence is listed like any message, also at
// the subscribers of a topic. A waiter gets a message only if each is the other's earliest match, so a fence delays only
// the waiters that match it and those that compete with them. A grant to a wait that a later step may cancel is
// withdrawable until the home group confirms its receipt. It delays no other grant, but for up to 1 s the owner confirms
// no timeout of a waiter that matches it.
//
// If a sender is still undecided after 1 s, for example because a participant is down, its home group withdraws the
// positions of its messages. It commits only after their owners have reserved new ones. The timeout doubles with each such
// renewal.
//
// A home group subscribes once per topic key and keeps its waiters and a copy of each retained publication. For each wait
// and copy, it asks the owner for the start and for the end on the owner's clock. A publication wakes 32 waiters in its
// own entry, or up to 512 whose steps were executed ahead; the rest is a task.
package channel

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	timers   *timers.State
	tasks    *tasks.Queue
	exchange *exchange.State
	holds    *holds.State

	// messages is keyed by sequence. waiters, listed and held are derived.
	messages tables.RecordTable[StoredMessage, *StoredMessage]
	waiters  waiterIndex
	listed   messageIndex
	held     heldUsage

	expired expiredMessages

	// subscriptions has this group's, and subscribers those to its keys. Both are keyed by address.
	subscriptions tables.Map[*enginepb.Subscription]
	subscribers   tables.Map[*enginepb.Subscribers]
	// subscribedByShard has the keys of subscribers.
	subscribedByShard tables.AddressIndex
	// idleSubscriptions maps the generation of a subscription without waiters to its address.
	idleSubscriptions tables.NumberMap

	// matching.go describes these three.
	wakingMessages   tables.Set[wakingMessage]
	blockedReceivers tables.Set[holds.Waiter]
	keyFlags         tables.Set[keyFlag]

	// scannedAddresses has a row for each case of the scanningWaiters.
	scanningWaiters  tables.Set[scanningWaiter]
	scannedAddresses tables.Set[scannedAddress]

	fences             tables.Set[fence]
	tentativeGrants    tables.Set[tentativeGrant]
	withdrawableGrants tables.Set[withdrawableGrant]
	// preparedMessages maps a reference to the sequences of its messages.
	preparedMessages tables.NumberMap

	// The remaining fields mean nothing between entries. blockedKeys is the second result of the last tryMatch.
	scans              scanState
	blockedKeys        []uint64
	emptyParticipation holds.Participation
	predictedSteps     [tables.PrefetchBatchSize]progress.Step
	readAhead          readAhead
}

// Config has what the role uses.
type Config struct {
	Shared   *core.Shared
	Timers   *timers.State
	Tasks    *tasks.Queue
	Exchange *exchange.State
	Holds    *holds.State
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{Shared: config.Shared, timers: config.Timers, tasks: config.Tasks, exchange: config.Exchange, holds: config.Holds}
	s.waiters.hasher, s.listed.hasher = &s.AddressHasher, &s.AddressHasher
	s.messages.Loads, s.messages.HandleWrite = &s.Loads, s.updateHeldUsage
	registry.AddCached("channel.messages", &s.messages)
	registry.AddStored("channel.expiredByNumber", &s.expired.byNumber)
	registry.AddStored("channel.expiredByAddress", &s.expired.byAddress)
	registry.AddStored("channel.expiredByDeletion", &s.expired.byDeletion)
	registry.AddStored("channel.subscriptions", &s.subscriptions)
	registry.AddStored("channel.subscribers", &s.subscribers)
	registry.AddStored("channel.idleSubscriptions", &s.idleSubscriptions)
	registry.AddStored("channel.wakingMessages", &s.wakingMessages)
	registry.AddStored("channel.blockedReceivers", &s.blockedReceivers)
	registry.AddStored("channel.keyFlags", &s.keyFlags)
	registry.AddStored("channel.scanningWaiters", &s.scanningWaiters)
	registry.AddStored("channel.scannedAddresses", &s.scannedAddresses)
	registry.AddStored("channel.fences", &s.fences)
	registry.AddStored("channel.tentativeGrants", &s.tentativeGrants)
	registry.AddStored("channel.withdrawableGrants", &s.withdrawableGrants)
	registry.AddStored("channel.preparedMessages", &s.preparedMessages)
	registry.AddDerived("channel.waitersByAddress", &s.waiters.byAddress)
	registry.AddDerived("channel.waitersBySelector", &s.waiters.bySelector)
	registry.AddDerived("channel.originals", &s.listed.originals)
	registry.AddDerived("channel.copies", &s.listed.copies)
	registry.AddDerived("channel.messagesByTerm", &s.listed.byTerm)
	return s
}

// BeginEntry forgets the ranges that the searches of the previous entry have skipped.
func (s *State) BeginEntry() {
	s.messages.ReuseRecords()
	s.scans = scanState{}
}

// EndCommand invalidates the records of messages.
func (s *State) EndCommand() { s.messages.EndCommandAndReuse() }

// EndEntry evicts idle records.
func (s *State) EndEntry() { s.messages.EndEntry(s.Root.Time) }

// IndexHold adds a hold of any kind to the derived indexes.
func (s *State) IndexHold(p *holds.Participation, h *holds.Hold) {
	if h.Kind == progress.OperationSelect && h.Position != 0 {
		s.waiters.restoreWaiter(p.GetReference(), h)
	}
}

// ReserveWaiters precedes the calls of IndexHold for a snapshot. waiterCount is an estimate.
func (s *State) ReserveWaiters(waiterCount int) { s.waiters.byAddress.Reserve(waiterCount) }

// BuildIndexes lists the messages and subscribers of a snapshot. It follows the calls of IndexHold.
func (s *State) BuildIndexes() {
	s.waiters.byAddress.ReleaseUnused()
	for _, address := range s.subscribers.ListKeys() {
		s.subscribedByShard.Update(tables.Insert, address)
	}
	s.messages.BuildIndexes(tables.Indexer[*StoredMessage]{Add: func(m *StoredMessage) {
		s.held.addCell(m.storedHeldBytes, 1)
		if m.Listed {
			s.listed.addMessage(m)
		}
	}})
}

func (s *State) listIndexes() []tables.HashedContainer {
	return []tables.HashedContainer{&s.waiters.byAddress, &s.waiters.bySelector, &s.listed.originals, &s.listed.copies, &s.listed.byTerm}
}
