package simulator

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// declareEndpoints returns endpoints as a topology file would declare them.
func declareEndpoints() (declarations []*enginepb.EndpointDeclaration) {
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		endpoint := endpoints[name]
		declarations = append(declarations, &enginepb.EndpointDeclaration{
			Name: name, ReadOnly: endpoint.ReadOnly, Idempotent: endpoint.Idempotent, MaxConcurrency: uint32(endpoint.MaxConcurrency),
		})
	}
	return declarations
}
