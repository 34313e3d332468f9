package holds

import (
	"unsafe"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// RunningParticipationBytes covers the fields that a participation needs until the program ends.
const RunningParticipationBytes = unsafe.Offsetof(Participation{}.effectStorage)

// AddPrefetch announces a use of the participation of transaction.
func (s *State) AddPrefetch(transaction core.Reference) {
	if home, number := core.SplitReference(transaction); home == s.Group {
		s.home.AddPrefetch(number)
	} else {
		s.participations.AddPrefetch(&s.Prefetches, transaction)
	}
}

// PrefetchHeaders queues the first link of each announced participation of another group's transaction.
func (s *State) PrefetchHeaders() {
	s.participations.FindPrefetched(&s.Prefetches, unsafe.Sizeof(RemoteParticipation{}))
}

// PrefetchBodies follows PrefetchHeaders and a flush.
func (s *State) PrefetchBodies() {
	s.participations.PrefetchCells()
	for _, p := range s.participations.Prefetched {
		s.participations.AddDeletionPrefetch(&s.Prefetches, p)
		for _, h := range tables.GetFirstElements(p.Holds) {
			s.Prefetches.Add(memory.GetSliceRegion(h.Address))
		}
		for i := range tables.GetFirstElements(p.Effects) {
			s.Prefetches.Add(memory.GetSliceRegion(p.Effects[i].Address))
		}
	}
}

// PrefetchOutcomes follows PrefetchBodies and a flush.
func (s *State) PrefetchOutcomes() {
	for _, p := range s.participations.Prefetched {
		s.AddOutcomePrefetch(&p.Participation)
	}
}

// AddOutcomePrefetch announces the accounts that a commit of p changes.
func (s *State) AddOutcomePrefetch(p *Participation) {
	for i := range tables.GetFirstElements(p.Effects) {
		if e := &p.Effects[i]; e.ChangesAccount() {
			s.accounts.AddPrefetch(e.Address)
		}
	}
}

// AddCellPrefetch queues what AppendFields reads through the pointers in p.
func (p *Participation) AddCellPrefetch(queue *memory.PrefetchQueue) {
	for _, h := range tables.GetFirstElements(p.Holds) {
		queue.Add(memory.GetSliceRegion(h.Address))
		if h.Owned.Content != nil {
			queue.Add(memory.GetRegion(h.Owned.Content))
		}
	}
	for i := range tables.GetFirstElements(p.Effects) {
		queue.Add(memory.GetSliceRegion(p.Effects[i].Encoded))
	}
}

// AddMessagePrefetch follows AddCellPrefetch and a flush.
func (p *Participation) AddMessagePrefetch(queue *memory.PrefetchQueue) {
	for _, h := range tables.GetFirstElements(p.Holds) {
		if content := h.Owned.Content; content != nil {
			queue.Add(memory.GetSliceRegion(content.Address))
			queue.Add(memory.GetSliceRegion(content.Payload))
		}
	}
}

// AddEffectPrefetch announces the counters of the first effects.
func (s *State) AddEffectPrefetch(effects []progress.Effect) {
	for i := range tables.GetFirstElements(effects) {
		if effects[i].Kind == progress.EffectAdd {
			s.AddAccountPrefetch(effects[i].Address)
		}
	}
}

// AddAccountPrefetch announces address if this group owns it.
func (s *State) AddAccountPrefetch(address []byte) {
	if s.GetOwner(address) == s.Group {
		s.accounts.AddPrefetch(address)
	}
}

// AddReadAhead is memory.CellTable.AddReadAhead for the participation of transaction.
func (s *State) AddReadAhead(transaction core.Reference) {
	if home, number := core.SplitReference(transaction); home == s.Group {
		s.home.AddReadAhead(number)
	} else {
		s.participations.Cells.AddReadAhead(transaction)
	}
}
