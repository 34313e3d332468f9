package home

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
)

// A program skips the publications in its own record. Transaction.topic_cursors has the rejected ones and those of earlier
// stages, which therefore count towards no limit of the present stage. A cursor is obsolete once the publications up to it have
// expired. Only the owner of its key knows that, so the commit of a stage asks about more cursors than it adds. The cursor of a rejected
// publication has the keyspace.HashFilter of its case as the sender.

const (
	// minQueriedCursors is the number of cursors up to which none is queried.
	minQueriedCursors = 64
	// queriesPerCursor keeps the expected share of obsolete cursors below 1/queriesPerCursor.
	queriesPerCursor = 4
)

func compareCursors(a, b *programpb.SelectCase) int {
	return cmp.Or(bytes.Compare(a.Address, b.Address), strings.Compare(a.Sender, b.Sender))
}

func cloneCursors(cursors []*programpb.SelectCase) (clones []*programpb.SelectCase) {
	for _, cursor := range cursors {
		clones = append(clones, &programpb.SelectCase{Address: bytes.Clone(cursor.Address), Sender: strings.Clone(cursor.Sender), AfterSequence: cursor.AfterSequence})
	}
	return clones
}

func (t *Transaction) findTopicCursor(c *programpb.SelectCase) *programpb.SelectCase {
	if index, exists := slices.BinarySearchFunc(t.TopicCursors, c, compareCursors); exists {
		return t.TopicCursors[index]
	}
	return nil
}

// advanceTopicCursors merges copies of cursors into those of t.
func (t *Transaction) advanceTopicCursors(cursors ...*programpb.SelectCase) {
	var added []*programpb.SelectCase
	for _, cursor := range cursors {
		if own := t.findTopicCursor(cursor); own != nil {
			own.AfterSequence = max(own.AfterSequence, cursor.AfterSequence)
		} else {
			added = append(added, cursor)
		}
	}
	if len(added) > 0 {
		t.TopicCursors = append(t.TopicCursors, cloneCursors(added)...)
		slices.SortStableFunc(t.TopicCursors, compareCursors)
	}
}

// skipPublication makes the waits of t with the same filter skip the publication of choice, which its program no longer knows.
func (t *Transaction) skipPublication(issued *progress.Operation, choice *programpb.Choice) {
	decoded := &programpb.Operation{}
	tables.DecodeMessage(issued.Cases, decoded)
	for _, c := range decoded.Cases {
		if c.Index == choice.CaseIndex && progress.IsTopic(c.Address) {
			t.advanceTopicCursors(&programpb.SelectCase{Address: c.Address, Sender: keyspace.HashFilter(c.Sender, c.Attributes), AfterSequence: choice.Number})
		}
	}
}

func (t *Transaction) applyTopicCursors(step *progress.Step) {
	for i := 0; i < len(step.Operations) && len(t.TopicCursors) > 0; i++ {
		issued, decoded := &step.Operations[i], &programpb.Operation{}
		tables.DecodeMessage(issued.Cases, decoded)
		for _, c := range decoded.Cases {
			for _, filterHash := range [...]string{"", keyspace.HashFilter(c.Sender, c.Attributes)} {
				c.AfterSequence = max(c.AfterSequence, t.findTopicCursor(&programpb.SelectCase{Address: c.Address, Sender: filterHash}).GetAfterSequence())
			}
		}
		if len(decoded.Cases) > 0 {
			issued.Cases = wire.Encode(decoded)
			issued.DecodedCases = issued.AppendCases(nil)
		}
	}
}

// checkTopicCursors returns a failure if the next stage of t, whose program has returned, would inherit too many cursors.
func (t *Transaction) checkTopicCursors() *enginepb.Failure {
	if !t.Ending.HasContinuation || len(t.TopicCursors) == 0 { // MaxEffectBytes covers those of one stage.
		return nil
	}
	continuation, _ := progress.FindContinuation(t.Ending.Completion)
	added := slices.DeleteFunc(continuation.TopicCursors, func(cursor *programpb.SelectCase) bool { return t.findTopicCursor(cursor) != nil })
	if size := (&enginepb.CursorQuery{Cursors: slices.Concat(t.TopicCursors, added)}).SizeVT(); size > limits.MaxTopicPositionBytes {
		return core.NewFailure(abortcode.LimitExceeded, "the positions in topic keys with retained publications have %d bytes; the limit MaxTopicPositionBytes is %d",
			size, limits.MaxTopicPositionBytes)
	}
	return nil
}

// inheritTopicCursors adds the cursors of a CONTINUE effect to the new stage t, and queries a pseudorandom range of all.
func (s *State) inheritTopicCursors(t *Transaction, cursors []*programpb.SelectCase) {
	t.advanceTopicCursors(slices.DeleteFunc(cursors, func(cursor *programpb.SelectCase) bool { return !progress.IsTopic(cursor.Address) })...)
	count := len(t.TopicCursors)
	if count <= minQueriedCursors {
		return
	}
	s.UsedWork += count / minQueriedCursors
	queries := make([]enginepb.CursorQuery, s.GroupCount)
	first := int(flatmap.HashNumber(t.Number) % uint64(count))
	for offset := range min(count, queriesPerCursor*(1+len(cursors))) {
		cursor := t.TopicCursors[(first+offset)%count]
		query := &queries[s.GetOwner(cursor.Address)]
		query.TransactionId, query.Cursors = t.Id, append(query.Cursors, cursor)
	}
	for group := range queries {
		if len(queries[group].Cursors) > 0 {
			s.exchange.SendMessage(group, &exchange.Message{Kind: exchange.KindQueryCursors, Cursors: &queries[group]})
		}
	}
}

// HandleCursorQuery reports the obsolete cursors among those whose keys this group still owns.
func (s *State) HandleCursorQuery(source int, query *enginepb.CursorQuery) {
	s.UsedWork += len(query.Cursors)
	report := &enginepb.CursorQuery{TransactionId: query.TransactionId}
	for _, cursor := range query.Cursors {
		if s.ServesShard(keyspace.GetShard(cursor.Address)) && s.participant.IsCursorObsolete(cursor) {
			report.Cursors = append(report.Cursors, cursor)
		}
	}
	if len(report.Cursors) > 0 {
		s.exchange.SendMessage(source, &exchange.Message{Kind: exchange.KindReportCursors, Cursors: report})
	}
}

// HandleCursorReport deletes the reported cursors from the present stage, unless they have advanced or skip a copy.
func (s *State) HandleCursorReport(report *enginepb.CursorQuery) {
	number, isOpen := s.FindTransactionNumber(report.TransactionId)
	if !isOpen || s.IsIDFrozen(report.TransactionId) {
		return
	}
	t := s.transactions.ModifyRecord(number)
	if t == nil {
		return
	}
	s.UsedWork += len(report.Cursors)
	for _, cursor := range report.Cursors {
		if own := t.findTopicCursor(cursor); own != nil && own.AfterSequence == cursor.AfterSequence && s.participant.IsCursorObsolete(own) {
			own.AfterSequence = 0
		}
	}
	t.TopicCursors = slices.DeleteFunc(t.TopicCursors, func(cursor *programpb.SelectCase) bool { return cursor.AfterSequence == 0 })
}
