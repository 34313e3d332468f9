package engine

import "github.com/gendry-freight/reprise/internal/replica/engine/children"

// NewStartBacklog is [children.State.NewBacklog].
func (s *State) NewStartBacklog() *children.Backlog { return s.children.NewBacklog() }

// UpdateStartBacklog is [children.State.UpdateBacklog].
func (s *State) UpdateStartBacklog(backlog *children.Backlog) (parentHomes []int, hasStarts bool) {
	return s.children.UpdateBacklog(backlog, s.exchange.MayCommitBy)
}
