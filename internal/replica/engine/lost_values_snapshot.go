package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// assumedHashData is a Data with another hash.
type assumedHashData struct {
	Data
	hash uint64
}

func (d *assumedHashData) GetHash() uint64 { return d.hash }

// repairData is called for a loaded dump that was written with stateHash, and has another one.
func (s *State) repairData(stateHash uint64) (isRepaired bool, err error) {
	tracker := s.getLostValueTracker()
	if tracker == nil {
		return false, nil
	}
	tracker.isDamaged, tracker.isSuspect = true, true
	assumed := &assumedHashData{Data: s.data}
	return tracker.handler.RepairData(stateHash, func(dataHash uint64) bool {
		assumed.hash, s.data = dataHash, assumed
		defer func() { s.data = assumed.Data }()
		return s.GetHash() == stateHash
	})
}

// markMisreadAccounts derives account.isMisread, which is in no dump.
func (t *accountTable) markMisreadAccounts() error {
	if t.lostValues == nil {
		return nil
	}
	for _, a := range t.accounts {
		a.isMisread = keyspace.GetKind(a.address) == keyspace.Map && !bytes.Equal(a.value, t.data.ViewHashed(a.getKey()))
	}
	return t.data.Err()
}

// DeriveCounter returns the stored form of a counter from the memory alone. Unless isExact is set, the amount is only a
// lower bound: the sum of the counter's reservations. It visits all transactions, and is called after Load.
func (s *State) DeriveCounter(address []byte) (stored []byte, isExact bool) {
	if a := s.accounts.findAccount(memory.HashKey(address)); a != nil {
		return a.encodeValue(nil), true
	}
	var reserved int64
	s.transactions.scanRecords(func(t *Transaction) { reserved += t.local.sumGrants(address).reserved })
	s.participations.scanRecords(func(p *remoteParticipation) { reserved += p.sumGrants(address).reserved })
	return (&accountValue{amount: reserved, reserved: reserved}).encodeValue(nil), false
}
