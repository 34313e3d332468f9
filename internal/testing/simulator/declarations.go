package simulator

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/topology"
)

// nodeSecrets describes a node's secrets by endpoint name. listed has the secret_fingerprints of its topology file.
type nodeSecrets struct {
	fingerprints map[string]topology.Fingerprint
	listed       map[string][]uint32
}

// SetSecrets reloads the topology file of n, in which only endpoint has secrets.
func (n *Node) SetSecrets(endpoint string, own topology.Fingerprint, listed ...uint32) {
	n.secrets = nodeSecrets{map[string]topology.Fingerprint{endpoint: own}, map[string][]uint32{endpoint: listed}}
	if n.IsRunning() {
		n.GetReplica().SetFileConfiguration(n.declareEndpoints(), n.secrets.fingerprints, n.cluster.options.Settings, n.cluster.Archive.Declaration)
	}
}

// declareEndpoints returns endpoints as the topology file of n would declare them.
func (n *Node) declareEndpoints() (declarations []*enginepb.EndpointDeclaration) {
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		endpoint := endpoints[name]
		declarations = append(declarations, &enginepb.EndpointDeclaration{
			Name: name, SecretFingerprints: n.secrets.listed[name],
			ReadOnly: endpoint.ReadOnly, Idempotent: endpoint.Idempotent, MaxConcurrency: uint32(endpoint.MaxConcurrency),
		})
	}
	return declarations
}
