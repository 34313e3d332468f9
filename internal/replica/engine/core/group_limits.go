package core

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// GroupLimit has the fields of enginepb.GroupLimit.
type GroupLimit struct {
	group, AnswerBytes, MinPriority   int
	RefusesShards, LimitsSmallAnswers bool
}

// SetGroupLimits precedes the commands of each entry.
func (s *Shared) SetGroupLimits(limits []*enginepb.GroupLimit) {
	s.groupLimits = s.groupLimits[:0]
	for _, limit := range limits {
		s.groupLimits = append(s.groupLimits, GroupLimit{
			int(limit.Group), int(min(limit.AnswerBytes, math.MaxInt)), int(limit.MinPriority), limit.RefusesShards, limit.LimitsSmallAnswers,
		})
	}
}

// GetGroupLimit returns a value that limits nothing if the entry has none for group.
func (s *Shared) GetGroupLimit(group int) GroupLimit {
	for _, limit := range s.groupLimits {
		if limit.group == group {
			return limit
		}
	}
	return GroupLimit{AnswerBytes: math.MaxInt}
}
