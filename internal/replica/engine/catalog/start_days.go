package catalog

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

type startDay struct{ deployment, dayTime uint64 }

// startDayIndex tells since which day a deployment has open transactions.
type startDayIndex struct {
	// days has each key of counts.
	days   tables.Set[startDay]
	counts map[startDay]int
}

// hasStartBefore reports whether an open transaction of deployment has started before startTime, or on that day.
func (x *startDayIndex) hasStartBefore(deployment uint32, startTime int64) bool {
	return x.days.GetFirstRank(uint64(deployment)) < uint64(startTime)
}

// CountTransaction adds an open transaction to a deployment if sign is 1, and subtracts it if sign is -1.
func (s *State) CountTransaction(number uint32, startTime int64, sign int) {
	if deployment := s.GetDeployment(number); deployment != nil {
		deployment.OpenTransactionCount += uint64(sign)
	}
	s.IndexStartDay(number, startTime, sign)
}

// IndexStartDay is the part of CountTransaction that a snapshot lacks.
func (s *State) IndexStartDay(deployment uint32, startTime int64, sign int) {
	x := &s.startDays
	day := startDay{deployment: uint64(deployment), dayTime: uint64(startTime - startTime%(24*time.Hour).Microseconds())}
	if x.counts == nil {
		x.counts = map[startDay]int{}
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

// FindRecipientDeployment returns a deployment that declares the channel or topic of query, and has an open transaction
// from before its start time. It returns nil if there is none.
func (s *State) FindRecipientDeployment(query *enginepb.RecipientQuery) *enginepb.Deployment {
	name, _ := keyspace.SplitAddress(query.Address)
	for _, deployment := range s.Root.Deployments {
		declaredNames := deployment.Manifest.GetChannels()
		if progress.IsTopic(query.Address) {
			declaredNames = deployment.Manifest.GetTopics()
		}
		if s.startDays.hasStartBefore(deployment.Number, query.StartTime) && slices.Contains(declaredNames, name) {
			return deployment
		}
	}
	return nil
}
