package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// GetConfiguration returns the replicated configuration, or nil if the group has none yet. A change replaces the
// pointer. The caller must not modify it.
func (s *State) GetConfiguration() *enginepb.Configuration { return s.root.Configuration }

func (s *State) applyConfiguration(entry *enginepb.Entry) {
	if entry.Configuration != nil {
		previous := s.root.Configuration
		// A private copy keeps the root from retaining the whole entry.
		s.root.Configuration = &enginepb.Configuration{}
		decodeMessage(wire.Encode(entry.Configuration), s.root.Configuration)
		if s.root.Restoration != nil {
			s.updateHolds(previous)
		}
	}
}
