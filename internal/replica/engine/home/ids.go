package home

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// idSeed differs between processes, so that clients cannot choose colliding transaction IDs.
var idSeed = maphash.MakeSeed()

func hashID(id string) uint64 { return maphash.String(idSeed, id) }

// FindTransactionNumber returns the number of the open transaction with the given id. During Apply, that includes the
// transactions that have ended in the same entry, so that a second start with their ID stays void.
func (s *State) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	idHash := hashID(id)
	return s.transactionNumbers.Find(idHash, func(number uint64) bool {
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
	if t := s.transactions.Cached.Get(number); t != nil {
		return t.Id
	}
	if content := s.transactions.Cells.Get(number); content != nil {
		_, content = tables.SplitCell(content)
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
	for batch := range slices.Chunk(s.ended.list, tables.PrefetchBatchSize) {
		for _, ended := range batch {
			s.Prefetches.Add(s.transactionNumbers.GetRegion(ended.idHash))
		}
		s.Prefetches.Flush()
		for _, ended := range batch {
			s.transactionNumbers.Delete(ended.idHash, ended.number)
		}
	}
	s.ended = endedIDs{list: tables.TruncateSlice(s.ended.list)}
}

// shortDigestBytes of a deployment's digest identify it for an operator.
const shortDigestBytes = 6

// HandleRecipientQuery tells source whether an open transaction may still receive a message.
func (s *State) HandleRecipientQuery(source int, query *enginepb.RecipientQuery) {
	report := &enginepb.RecipientQuery{Message: query.Message, KeyPartIndex: query.KeyPartIndex, MapChangeCount: query.MapChangeCount}
	if len(query.Address) == 0 {
		_, report.IsOpen = s.FindTransactionNumber(query.KeyPart)
	} else if deployment := s.catalog.FindRecipientDeployment(query); deployment != nil {
		report.IsOpen, report.Deployment = true, fmt.Sprintf("%.*x", shortDigestBytes, deployment.Digest)
	}
	s.exchange.SendMessage(source, &exchange.Message{Kind: exchange.KindReportRecipient, Recipient: report})
}
