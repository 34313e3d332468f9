package version2

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The cluster is down while a replica replays its log, and most of that time would be spent on cache misses in the
// tables. These functions overlap the misses of a batch of commands. None of them affects a result.

const prefetchBatchSize = 32

// applyStarts decodes the first steps of a batch together, because they name the keys that the starts will use.
func (s *State) applyStarts(starts []*version2pb.Start) {
	for batch := range slices.Chunk(starts, prefetchBatchSize) {
		for index, start := range batch {
			s.transactionNumbers.AddPrefetch([]byte(start.Id))
			s.decodeAndAnnounceStep(&s.steps[index], start.Step.GetProgress())
		}
		s.prefetchAnnounced()
		for index, start := range batch {
			s.startTransaction(start, &s.steps[index])
			s.drainLocalQueue()
		}
	}
}

func (s *State) applySteps(steps []*version2pb.Step) {
	for batch := range slices.Chunk(steps, prefetchBatchSize) {
		for index, step := range batch {
			s.decodeAndAnnounceStep(&s.steps[index], step.Progress)
		}
		s.prefetchAnnounced()
		for index, step := range batch {
			s.applyStep(step, &s.steps[index])
			s.drainLocalQueue()
		}
	}
}

func (s *State) applyVerdicts(verdicts []*version2pb.Verdict) {
	for batch := range slices.Chunk(verdicts, prefetchBatchSize) {
		for _, verdict := range batch {
			if p := s.participations.findRecord(newReference(s.group, verdict.Transaction)); p != nil {
				s.announceEffects(p.effects)
			}
		}
		s.prefetchAnnounced()
		applyEach(s, batch, s.applyVerdict)
	}
}

// applyMessages prefetches the first waiter of each message.
func (s *State) applyMessages(messages []*version2pb.Message) {
	for batch := range slices.Chunk(messages, prefetchBatchSize) {
		for _, message := range batch {
			var key headKey
			s.messageWaiters.heads.AddPrefetch(key.encodeKey(hashAddress(message.Content.Address)))
		}
		s.messageWaiters.heads.Prefetch()
		for _, message := range batch {
			if waiter, exists := s.messageWaiters.SeekKey(hashAddress(message.Content.Address), 0); exists {
				_, number := splitReference(waiter.Value)
				s.participations.addPrefetch(waiter.Value)
				s.transactions.addPrefetch(number)
			}
		}
		s.participations.table.Prefetch()
		s.transactions.table.Prefetch()
		applyEach(s, batch, s.acceptClientMessage)
	}
}

func (s *State) decodeAndAnnounceStep(step *progress, encoded []byte) {
	step.decodeFields(encoded)
	for index := range step.operations {
		issued := &step.operations[index]
		if issued.kind == operationReserve {
			s.announceCounter(issued.address)
		}
		for c := range issued.visitCases {
			var key headKey
			s.messageWaiters.heads.AddPrefetch(key.encodeKey(hashAddress(c.address)))
		}
	}
	s.announceEffects(step.effects)
}

func (s *State) announceEffects(effects []effect) {
	for index := range effects {
		if effects[index].kind == effectAdd {
			s.announceCounter(effects[index].address)
		}
	}
}

func (s *State) announceCounter(address []byte) {
	s.counters.AddPrefetch(address)
	s.announcedCounters = append(s.announcedCounters, memory.HashKey(address))
}

func (s *State) prefetchAnnounced() {
	s.transactionNumbers.Prefetch()
	s.messageWaiters.heads.Prefetch()
	s.counters.Prefetch()
	s.data.Prefetch(s.announcedCounters)
	s.announcedCounters = s.announcedCounters[:0]
}
