package catalog

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// GetConfiguration returns the replicated configuration, or nil if the group has none yet. A change replaces the
// pointer. The caller must not modify it.
func (s *State) GetConfiguration() *enginepb.Configuration { return s.Root.Configuration }

// ReplaceConfiguration stores a copy of next, so that the root does not retain the whole entry.
func (s *State) ReplaceConfiguration(next *enginepb.Configuration) (previous *enginepb.Configuration) {
	previous, s.Root.Configuration = s.Root.Configuration, &enginepb.Configuration{}
	tables.DecodeMessage(wire.Encode(next), s.Root.Configuration)
	return previous
}

// FindEndpoint returns nil unless the configuration declares name.
func (s *State) FindEndpoint(name string) *enginepb.EndpointDeclaration {
	for _, declared := range s.GetConfiguration().GetEndpoints() {
		if declared.Name == name {
			return declared
		}
	}
	return nil
}

// IsReadOnly is false for an endpoint that the configuration does not declare.
func (s *State) IsReadOnly(endpoint string) bool { return s.FindEndpoint(endpoint).GetReadOnly() }

// GetClusterID returns the ID from which idempotency keys derive. A restored group has none in its configuration at first.
func (s *State) GetClusterID() string {
	return cmp.Or(s.GetConfiguration().GetClusterId(), s.Root.Restoration.GetOriginClusterId())
}
