package engine

import (
	"fmt"
	"hash/maphash"

	"github.com/gendry-freight/reprise/internal/platform"
)

// idSeed differs between processes, so that clients cannot choose colliding transaction IDs.
var idSeed = maphash.MakeSeed()

func hashID(id string) uint64 { return maphash.String(idSeed, id) }

// FindTransactionNumber returns the number of the open transaction with the given id. During Apply, that includes the
// transactions that have ended in the same entry, so that a second start with their ID stays void.
func (s *State) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	idHash := hashID(id)
	return s.indexes.transactionNumbers.Find(idHash, func(number uint64) bool {
		storedID := s.getTransactionID(number)
		if storedID != id && hashID(storedID) != idHash {
			panic(fmt.Errorf("%w: the ID %q leads to transaction %d, which has the ID %q",
				platform.ErrDamagedMemory, id, number, storedID))
		}
		return storedID == id
	})
}

// getTransactionID does not decode the transaction. The result is valid until the next entry.
func (s *State) getTransactionID(number uint64) string {
	if t := s.transactions.cached.Get(number); t != nil {
		return t.Id
	}
	if content := s.transactions.cells.Get(number); content != nil {
		return readTransactionID(content)
	}
	return ""
}

// endedID stands for a transaction that has got its outcome in the present entry.
type endedID struct{ idHash, number uint64 }

func (s *State) addEndedID(t *Transaction) {
	idHash := hashID(t.Id)
	s.ended = append(s.ended, endedID{idHash, t.Number})
	s.indexes.transactionNumbers.Prefetch(idHash)
}

// forgetEndedIDs removes the IDs of the entry's outcomes from the open ones.
func (s *State) forgetEndedIDs() {
	for _, ended := range s.ended {
		s.indexes.transactionNumbers.Delete(ended.idHash, ended.number)
	}
	s.ended = truncateSlice(s.ended)
}
