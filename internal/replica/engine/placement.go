package engine

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// GetPlacement returns a copy of group 0's progress towards its target. It is nil before the first PlacementChange.
func (s *State) GetPlacement() *enginepb.Placement { return proto.CloneOf(s.shared.Root.Placement) }

// CheckPlacementChange returns the reason why change would be void, or nil.
func (s *State) CheckPlacementChange(change *enginepb.PlacementChange) error {
	if s.shared.Group != 0 {
		return fmt.Errorf("the placement belongs to group 0, not to group %d", s.shared.Group)
	}
	if change.Target == nil {
		return nil
	}
	_, err := keyspace.DecodeShardMap(change.Target)
	return err
}
