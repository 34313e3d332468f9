package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// startDayIndex tells since which day a deployment has open transactions.
type startDayIndex struct {
	// days holds (deployment, start of a day, 0) for each key of counts.
	days   memory.Set
	counts map[memory.Item]int
}

// updateCount adds t if sign is 1, and subtracts it if sign is -1.
func (x *startDayIndex) updateCount(t *Transaction, sign int) {
	day := memory.Item{Key: uint64(t.Deployment), Rank: uint64(t.StartTime - t.StartTime%recipientQueryInterval.Microseconds())}
	if x.counts == nil {
		x.counts = map[memory.Item]int{}
	}
	count := x.counts[day] + sign
	x.counts[day] = count
	if count == 0 {
		delete(x.counts, day)
		x.days.Delete(day)
	} else if count == sign {
		x.days.Insert(day)
	}
}

// hasStartBefore reports whether an open transaction of deployment has started before startTime, or on that day.
func (x *startDayIndex) hasStartBefore(deployment uint32, startTime int64) bool {
	return getFirstRank(&x.days, uint64(deployment)) < uint64(startTime)
}
