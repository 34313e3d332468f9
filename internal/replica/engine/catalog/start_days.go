package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
)

// An open transaction retains the messages that it may still receive, although their keys do not name it. One with a deadline
// does so until it ends. Any other does so only for as long as limits.DefaultDeadline would have kept it open.

const (
	minuteMicroseconds = int64(time.Minute / time.Microsecond)
	dayMicroseconds    = 24 * 60 * minuteMicroseconds
)

func truncateTime(time, unit int64) uint64 { return uint64(time - time%unit) }

// countedSet has each row that was added more often than it was subtracted.
type countedSet[Row comparable] struct {
	rows   tables.Set[Row]
	counts map[Row]int
}

func (c *countedSet[Row]) addRow(row Row, sign int) {
	if c.counts == nil {
		c.counts = map[Row]int{}
	}
	c.counts[row] += sign
	switch c.counts[row] {
	case 0:
		delete(c.counts, row)
		c.rows.Delete(row)
	case sign:
		c.rows.Insert(row)
	}
}

type startRow struct{ deployment, startTime uint64 }

type retentionRow struct{ deployment, endDay, startDay uint64 }

// startClass is equal for transactions that have the same rows in a startIndex. endDay is zero for the default retention.
type startClass struct {
	retentionRow
	startMinute uint64
	// firstDay is that of the start, or in a follow-up that of the start of its first ancestor.
	firstDay uint64
}

// startIndex tells since when transactions are open. Most starts and outcomes change only classCounts.
type startIndex struct {
	classCounts flatmap.Map[startClass, int]
	// days and minutes cover all transactions.
	days    countedSet[startRow]
	minutes countedSet[uint64]
	// Each transaction is in one of these two. defaultRetentions has minutes.
	defaultRetentions countedSet[startRow]
	otherRetentions   countedSet[retentionRow]
}

// addClass adds sign to the count of class, and reports whether that has become 1 from 0, or 0.
func (x *startIndex) addClass(class startClass, sign int) (hasChanged bool) {
	hash := class.startMinute
	for _, word := range [...]uint64{class.deployment, class.endDay, class.startDay, class.firstDay} {
		hash = flatmap.HashNumber(hash ^ hash>>32 + word)
	}
	count := x.classCounts.Get(hash, class)
	if count == nil {
		x.classCounts.Put(hash, class, new(sign))
		return true
	}
	*count += sign
	if *count == 0 {
		x.classCounts.Delete(hash, class)
	}
	return *count == 0
}

// hasStartBefore reports whether an open transaction of deployment, or an ancestor of it, has started before startTime, or on that day.
func (x *startIndex) hasStartBefore(deployment uint32, startTime int64) bool {
	return x.days.rows.GetFirstRank(uint64(deployment)) < uint64(startTime)
}

// hasRetention is hasStartBefore for the transactions that retain messages at the time now.
func (x *startIndex) hasRetention(deployment uint32, startTime, now int64) bool {
	key, firstMinute := uint64(deployment), truncateTime(max(0, now-limits.DefaultDeadline.Microseconds()), minuteMicroseconds)
	if row, exists := x.defaultRetentions.rows.SeekKey(key, firstMinute); exists && row.startTime < uint64(startTime) {
		return true
	}
	row, exists := x.otherRetentions.rows.SeekKey(key, truncateTime(now, dayMicroseconds))
	for exists && row.startDay >= uint64(startTime) {
		row, exists = x.otherRetentions.rows.SeekKey(key, row.endDay+1)
	}
	return exists
}

// HasDeadline reports whether t has a deadline.
func HasDeadline(t *enginepb.Transaction) bool { return t.Duration < limits.NoDeadline.Microseconds() }

// CountTransaction adds t to its deployment if sign is 1, and subtracts it if sign is -1. A subtraction must precede each
// change of its deployment, its retention or the result of HasDeadline.
func (s *State) CountTransaction(t *enginepb.Transaction, sign int) {
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount += uint64(sign)
	}
	s.IndexStart(t, sign)
}

// IndexStart is the part of CountTransaction that a snapshot lacks.
func (s *State) IndexStart(t *enginepb.Transaction, sign int) {
	x, class := &s.starts, startClass{
		retentionRow{deployment: uint64(t.Deployment)},
		truncateTime(t.StartTime, minuteMicroseconds), truncateTime(cmp.Or(t.AncestorStartTime, t.StartTime), dayMicroseconds),
	}
	if HasDeadline(t) {
		class.startDay, class.endDay = truncateTime(t.StartTime, dayMicroseconds), math.MaxInt64
	} else {
		class.startDay, class.endDay = truncateTime(t.RetentionStartTime, dayMicroseconds), truncateTime(t.RetentionEndTime, dayMicroseconds)
	}
	if !x.addClass(class, sign) {
		return
	}
	x.days.addRow(startRow{class.deployment, class.firstDay}, sign)
	x.minutes.addRow(class.startMinute, sign)
	if class.endDay == 0 {
		x.defaultRetentions.addRow(startRow{class.deployment, class.startMinute}, sign)
	} else {
		x.otherRetentions.addRow(class.retentionRow, sign)
	}
}

// GetOldestTransactionAge returns how many whole minutes of log time have begun since the start of the oldest open transaction.
func (s *State) GetOldestTransactionAge() (minuteCount uint64) {
	if startMinute, exists := s.starts.minutes.rows.Seek(0); exists {
		return uint64(max(0, s.Root.Time-int64(startMinute)) / minuteMicroseconds)
	}
	return 0
}

// FindProgramDeadline returns the element of Manifest.deadlines for program. isDeclared is false for an earlier SDK.
func (s *State) FindProgramDeadline(deployment uint32, program string) (duration int64, isDeclared bool) {
	manifest := s.GetDeployment(deployment).GetManifest()
	if index := slices.Index(manifest.GetPrograms(), program); index >= 0 && index < len(manifest.Deadlines) {
		return min(max(0, manifest.Deadlines[index]), limits.MaxDuration.Microseconds()), true
	}
	return 0, false
}

// FindRecipientDeployment returns a deployment that declares the channel or topic of query, and has a transaction from
// before its start time that retains messages. It returns nil if there is none.
func (s *State) FindRecipientDeployment(query *enginepb.RecipientQuery) *enginepb.Deployment {
	name, _ := keyspace.SplitAddress(query.Address)
	for _, deployment := range s.Root.Deployments {
		declaredNames := deployment.Manifest.GetChannels()
		if progress.IsTopic(query.Address) {
			declaredNames = deployment.Manifest.GetTopics()
		}
		if slices.Contains(declaredNames, name) && s.starts.hasRetention(deployment.Number, query.StartTime, s.GetTimerTime()) {
			return deployment
		}
	}
	return nil
}
