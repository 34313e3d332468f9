package groupview

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// addLockedReads adds engine.ListLockedReads of t, which must be the next match if hasReads is set.
func (s *Scan) addLockedReads(number uint64, t *enginepb.Transaction) (hasReads bool) {
	reads := engine.ListLockedReads(engine.TransactionReference{Home: s.group, Number: number}, t)
	for _, read := range reads {
		s.response.LockedReads = append(s.response.LockedReads, &reprisev1.LockedRead{
			Number: number, Operation: read.Operation, ValueHash: read.ValueHash,
			TransactionIndex: uint32(len(s.response.Transactions)), Participants: t.Participants,
		})
	}
	return len(reads) > 0
}
