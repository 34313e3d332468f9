package handover

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// TranslateNumber returns the target's number for an element of Export.Transactions.
func (c *Commit) TranslateNumber(number uint64) uint64 {
	index, _ := slices.BinarySearch(c.Export.Transactions, number)
	return c.FirstNumber + uint64(index)
}

// TranslateReference returns the reference that any transaction has after the move. c may be nil.
func (c *Commit) TranslateReference(transaction core.Reference) core.Reference {
	if home, number := core.SplitReference(transaction); c != nil && home == int(c.Move.Source) {
		if index, isMoved := slices.BinarySearch(c.Export.Transactions, number); isMoved {
			return core.NewReference(int(c.Move.Target), c.FirstNumber+uint64(index))
		}
	}
	return transaction
}

// TranslateRows replaces everything in the rows of commit that has a meaning only in the source: the numbers of transactions and
// deployments, sequences and monotonic times. Sequences keep their order, and monotonic timers their remaining time at the export.
func (s *State) TranslateRows(commit *Commit) {
	t := &rowTranslator{monotonicOffset: s.Root.MonotonicTime - commit.Export.MonotonicTime, deployments: map[uint32]uint32{}}
	for _, row := range commit.Batches[0].Header.Deployments {
		t.deployments[row.Number] = s.catalog.FindDeployment(row.Digest)
	}
	for _, batch := range commit.Batches {
		for _, row := range batch.Messages {
			row.Origin = cmp.Or(row.Origin, core.NewReference(int(commit.Move.Source), cmp.Or(row.PublicationSequence, row.Sequence)))
			t.addSequence(&row.Sequence)
			t.translateTime(&row.ExpiryMonotonicTime)
		}
		for _, row := range batch.Transactions {
			sequences := catalog.ListFallbackSequences(row.Number, row.MigrationSequences)
			row.Number = commit.TranslateNumber(row.Number)
			row.MigrationSequences = s.catalog.TranslateFallbackSequences(commit.Batches[0].Header, sequences, row.Number)
			t.translateTransaction(row)
		}
		for _, row := range batch.Participations {
			t.translateHolds(row.Holds)
		}
		for _, row := range batch.ScheduledStarts {
			row.Deployment = t.deployments[row.Deployment]
			t.addSequence(&row.Sequence)
		}
	}
	slices.SortFunc(t.sequences, func(a, b *uint64) int { return cmp.Compare(*a, *b) })
	var previous uint64
	for _, sequence := range t.sequences {
		if *sequence != previous {
			s.TakeSequence()
		}
		previous, *sequence = *sequence, s.Root.Sequence
	}
}

type rowTranslator struct {
	monotonicOffset int64
	deployments     map[uint32]uint32
	sequences       []*uint64
}

func (t *rowTranslator) addSequence(sequence *uint64) {
	if *sequence != 0 {
		t.sequences = append(t.sequences, sequence)
	}
}

func (t *rowTranslator) translateTime(monotonicTime *int64) {
	if *monotonicTime != 0 {
		*monotonicTime = max(1, *monotonicTime+t.monotonicOffset)
	}
}

func (t *rowTranslator) translateTransaction(row *exportpb.Transaction) {
	row.Deployment = t.deployments[row.Deployment]
	t.translateTime(&row.DeadlineMonotonicTime)
	for _, pending := range row.Pending {
		t.translateTime(&pending.TimeoutMonotonicTime)
	}
	for _, stopped := range row.StoppedTimers {
		t.translateTime(&stopped.TimeoutMonotonicTime)
	}
	t.translateHolds(row.Holds)
}

func (t *rowTranslator) translateHolds(rows []*exportpb.Hold) {
	for _, row := range rows {
		t.addSequence(&row.Position)
		t.addSequence(&row.Message)
		t.translateTime(&row.TimeoutMonotonicTime)
	}
}
