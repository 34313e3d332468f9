package engine

import (
	"bytes"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A key is suspect if the repair of a snapshot has found it damaged, or if the log of format version 3 has a write to it
// that the release of that version could lose. Replicas know different keys, so the leader logs its own before the raise
// to version 4. A suspect key is quarantined unless the log, the history or a hash proves its value, and that
// no write has followed a loss. Such a write may derive from a wrong read.

// NoteSuspectKey records a finding of the repair. It must precede the raise to format version 4.
func (s *State) NoteSuspectKey(address []byte, isQuarantined bool) {
	s.accounts.lostValues.suspectKeys[string(address)] = isQuarantined
}

// quarantineReplacedValue precedes the commit of value by p. The log has the misreads of this group's transactions, but not those of others.
func (s *State) quarantineReplacedValue(p *participation, a *account, value []byte) {
	tracker := s.getLostValueTracker()
	if tracker == nil {
		return
	}
	address := string(a.address)
	if a.isMisread || p.home != s.group && tracker.grownKeys[address] {
		tracker.suspectKeys[address] = true
	}
	if keyspace.MayBeLost(len(a.value), len(value)) {
		tracker.grownKeys[address] = true
	} else {
		delete(tracker.grownKeys, address)
	}
}

// listSuspectKeys returns what this replica knows, in ascending order of address. It may read the disk.
func (s *State) listSuspectKeys() (keys []*enginepb.SuspectKey) {
	tracker := s.getLostValueTracker()
	if tracker == nil {
		return nil
	}
	isQuarantined := maps.Clone(tracker.suspectKeys)
	for address := range tracker.suspectCounters {
		if !isQuarantined[address] && s.data.Get([]byte(address)) != nil {
			isQuarantined[address] = false
		}
	}
	for _, address := range slices.Sorted(maps.Keys(isQuarantined)) {
		key := &enginepb.SuspectKey{Address: []byte(address), IsQuarantined: isQuarantined[address]}
		if keyspace.GetKind(key.Address) == keyspace.Map {
			key.Value = s.data.Get(key.Address)
		}
		keys = append(keys, key)
	}
	return keys
}

// applyHold precedes the other commands and the time of its entry. hold may be nil.
func (s *State) applyHold(hold *enginepb.UpgradeHold) {
	// A held group that has begun to drain has reverted its transactions.
	if hold == nil || !hold.IsHeld && s.root.Upgrade.GetChange() != nil {
		return
	}
	upgrade := s.modifyUpgrade()
	upgrade.IsHeld = hold.IsHeld
	for _, key := range hold.SuspectKeys {
		if keyspace.GetKind(key.Address) == keyspace.Map {
			a := s.accounts.getAccount(key.Address)
			a.value, a.stored.value, a.isMisread = bytes.Clone(key.Value), s.data.Get(key.Address), false
		}
		index, exists := slices.BinarySearchFunc(upgrade.SuspectKeys, key, func(a, b *enginepb.SuspectKey) int {
			return bytes.Compare(a.Address, b.Address)
		})
		if !exists {
			upgrade.SuspectKeys = slices.Insert(upgrade.SuspectKeys, index, &enginepb.SuspectKey{Address: bytes.Clone(key.Address)})
		}
		upgrade.SuspectKeys[index].IsQuarantined = upgrade.SuspectKeys[index].IsQuarantined || key.IsQuarantined
	}
}

// ReadID identifies the reads of one key without a lock by Digest, or one granted lock by the other fields.
type ReadID struct {
	Digest, Transaction uint64
	Home, Operation     uint32
}

// SuspectRead describes the choices that have read a suspect key.
type SuspectRead struct {
	ReadID
	// ValueHash is that of the only value that is certainly right, or nil.
	ValueHash *uint64
}

// Damage is what other groups need to find their readers of suspect keys.
type Damage struct {
	Reads               []SuspectRead
	HasSuspectCounter   bool
	QuarantinedKeyCount int
}

// DescribeDamage may read the disk.
func (s *State) DescribeDamage() (damage Damage) {
	for _, key := range s.root.Upgrade.GetSuspectKeys() {
		value := s.data.Get(key.Address)
		lockedHash, unlockedHash := new(xxh3.Hash(value)), new(xxh3.Hash(value))
		if key.IsQuarantined {
			lockedHash, damage.QuarantinedKeyCount = nil, damage.QuarantinedKeyCount+1
		}
		// Without a lock the key may have changed since the read, and a short value may be what a misread has returned.
		if key.IsQuarantined || len(value) < minLostValueBytes {
			unlockedHash = nil
		}
		damage.HasSuspectCounter = damage.HasSuspectCounter || keyspace.GetKind(key.Address) == keyspace.Counter
		digest := xxh3.Hash(wire.Encode(&programpb.Operation{Kind: operationRead, Address: key.Address}))
		damage.Reads = append(damage.Reads, SuspectRead{ReadID{Digest: digest}, unlockedHash})
		addressHash := s.hashAddress(key.Address)
		holder, exists := s.lockHolders.SeekKey(addressHash, 0)
		for ; exists && holder.Key == addressHash; holder, exists = s.lockHolders.Seek(getSuccessor(holder)) {
			home, number := splitReference(holder.Value)
			for _, h := range s.peekParticipation(holder.Value).holds {
				if h.kind == operationLock && h.position == 0 && bytes.Equal(h.address, key.Address) {
					damage.Reads = append(damage.Reads, SuspectRead{ReadID{0, number, uint32(home), h.id}, lockedHash})
				}
			}
		}
	}
	return damage
}

// ListReaders returns, in ascending order, the numbers of the transactions that may have read a wrong value.
func (s *State) ListReaders(groups []Damage) (numbers []uint64) {
	valueHashes, hasSuspectCounter := map[ReadID]*uint64{}, false
	for _, damage := range groups {
		hasSuspectCounter = hasSuspectCounter || damage.HasSuspectCounter
		for _, read := range damage.Reads {
			valueHashes[read.ReadID] = read.ValueHash
		}
	}
	if len(valueHashes) == 0 {
		return nil
	}
	mayBeWrong := func(t *Transaction, choice *programpb.Choice) bool {
		id := ReadID{Digest: choice.Digest}
		switch choice.Kind {
		case operationReserve:
			return hasSuspectCounter && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
		case operationLock:
			id = ReadID{0, t.Number, uint32(s.group), choice.Operation}
		}
		valueHash, isSuspect := valueHashes[id]
		return isSuspect && (valueHash == nil || *valueHash != xxh3.Hash(choice.Value))
	}
	s.flushRecords()
	s.transactions.scanRecords(func(t *Transaction) {
		for reader := wire.NewReader(t.Record); reader.Next(); {
			if mayBeWrong(t, decodeChoice(&reader)) {
				numbers = append(numbers, t.Number)
				return
			}
		}
	})
	slices.Sort(numbers)
	return numbers
}

// OwnsAddress reports whether address belongs to this group.
func (s *State) OwnsAddress(address []byte) bool { return s.getOwner(address) == s.group }

// HasQuarantinedKeys reports whether a value of this group is unproven.
func (s *State) HasQuarantinedKeys() bool {
	return slices.ContainsFunc(s.root.Upgrade.GetSuspectKeys(), (*enginepb.SuspectKey).GetIsQuarantined)
}
