package engine

import (
	"fmt"
	"hash/maphash"
	"slices"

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

// getTransactionID does not decode the transaction. The result is valid until the end of the command.
func (s *State) getTransactionID(number uint64) string {
	if t := s.transactions.cached.Get(number); t != nil {
		return t.Id
	}
	if content := s.transactions.cells.Get(number); content != nil {
		return readTransactionID(content)
	}
	return s.ended.findID(number)
}

// endedIDs lists the transactions that have got their outcome in the present entry, and have no record any more.
type endedIDs struct {
	list []endedID
	// byNumber has a prefix of list. It is filled on demand, because few entries need it.
	byNumber map[uint64]string
}

type endedID struct {
	id             string
	idHash, number uint64
}

func (e *endedIDs) addTransaction(t *Transaction) {
	e.list = append(e.list, endedID{t.Id, hashID(t.Id), t.Number})
}

// findID returns "" unless the transaction with the given number is listed.
func (e *endedIDs) findID(number uint64) string {
	if e.byNumber == nil {
		e.byNumber = map[uint64]string{}
	}
	for _, ended := range e.list[len(e.byNumber):] {
		e.byNumber[ended.number] = ended.id
	}
	return e.byNumber[number]
}

// forgetEndedIDs removes the IDs of the entry's outcomes from the open ones.
func (s *State) forgetEndedIDs() {
	for batch := range slices.Chunk(s.ended.list, PrefetchBatchSize) {
		for _, ended := range batch {
			s.prefetches.Add(s.indexes.transactionNumbers.GetRegion(ended.idHash))
		}
		s.prefetches.Flush()
		for _, ended := range batch {
			s.indexes.transactionNumbers.Delete(ended.idHash, ended.number)
		}
	}
	s.ended = endedIDs{list: truncateSlice(s.ended.list)}
}
