package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// SetFileSecrets takes the hashes of the secrets that the Fetcher has. They take effect at the next count of the votes.
func (r *Replica) SetFileSecrets(secrets []*peerpb.EndpointSecrets) {
	r.configuration.votes.secrets = secrets
}

// compareSecrets prefers the agreed configuration, so that its endpoints are compared before they take effect.
func (v *configurationVotes) compareSecrets(statuses []*peerpb.Status) {
	v.outvotedEndpoints = nil
	for _, declaration := range cmp.Or(v.agreed.content, v.replicated.content).GetEndpoints() {
		if v.isOutvoted(declaration, statuses) {
			v.outvotedEndpoints = append(v.outvotedEndpoints, declaration.Name)
		}
	}
}

// isOutvoted reports whether more running nodes share other secrets for declaration than have this node's. It requires
// no majority, because two nodes may be down. If each node has its own credential, none is outvoted.
func (v *configurationVotes) isOutvoted(declaration *enginepb.EndpointDeclaration, statuses []*peerpb.Status) bool {
	nodeCounts, maxNodeCount := map[uint32]int{}, 0
	addVote := func(file *enginepb.Configuration, secrets []*peerpb.EndpointSecrets) (hash uint32) {
		index := slices.IndexFunc(secrets, func(s *peerpb.EndpointSecrets) bool { return s.Name == declaration.Name })
		if index < 0 || !hasSecrets(findDeclaration(file, declaration.Name), declaration) {
			return 0
		}
		hash = secrets[index].Hash
		nodeCounts[hash]++
		maxNodeCount = max(maxNodeCount, nodeCounts[hash])
		return hash
	}
	ownHash := addVote(v.file.content, v.secrets)
	for _, status := range statuses {
		file := status.FileConfiguration
		if status.FileConfigurationDigest == v.replicated.digest {
			file = v.replicated.content
		}
		addVote(file, status.EndpointSecrets)
	}
	return nodeCounts[ownHash] < maxNodeCount
}

func (v *configurationVotes) checkSecrets() error {
	if len(v.outvotedEndpoints) == 0 {
		return nil
	}
	return fmt.Errorf("the header values, the query or the ca_file of the endpoints %q differ from those of most "+
		"running nodes of the group", v.outvotedEndpoints)
}
