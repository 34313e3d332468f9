package checker

import "github.com/gendry-freight/reprise/internal/format/pb/historypb"

// ListLastOutcomes returns the outcomes of the entry of group that ObserveEntry has just applied.
func (c *Checker) ListLastOutcomes(group int) (outcomes []*historypb.Outcome) {
	ended := c.groups[group].outcomes
	for index := len(ended) - 1; index >= 0 && ended[index].outcome != nil && ended[index].outcomeEntry == c.entryCount; index-- {
		outcomes = append(outcomes, ended[index].outcome)
	}
	return outcomes
}
