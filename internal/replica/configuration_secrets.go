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
	v.outvotedEndpoints, v.tiedEndpoints = nil, nil
	for _, declaration := range cmp.Or(v.agreed.content, v.replicated.content).GetEndpoints() {
		// No majority is required, because two nodes may be down. One credential per node is no disagreement.
		ownCount, otherCount := v.countSecretVotes(declaration, statuses)
		if ownCount == otherCount && ownCount > 1 {
			ownCount, otherCount = v.countSecretVotes(declaration, slices.Concat(statuses, v.outdatedStatuses))
		}
		switch {
		case ownCount < otherCount:
			v.outvotedEndpoints = append(v.outvotedEndpoints, declaration.Name)
		case ownCount == otherCount && ownCount > 1:
			v.tiedEndpoints = append(v.tiedEndpoints, declaration.Name)
		}
	}
}

// countSecretVotes returns how many nodes have this node's secrets for declaration, and the most frequent others.
func (v *configurationVotes) countSecretVotes(
	declaration *enginepb.EndpointDeclaration, statuses []*peerpb.Status,
) (ownCount, otherCount int) {
	nodeCounts := map[uint32]int{}
	addVote := func(file *enginepb.Configuration, secrets []*peerpb.EndpointSecrets) (hash uint32) {
		index := slices.IndexFunc(secrets, func(s *peerpb.EndpointSecrets) bool { return s.Name == declaration.Name })
		if index < 0 || !hasSecrets(findDeclaration(file, declaration.Name), declaration) {
			return 0
		}
		hash = secrets[index].Hash
		nodeCounts[hash]++
		return hash
	}
	ownHash := addVote(v.file.content, v.secrets)
	for _, status := range statuses {
		file := status.FileConfiguration
		if status.FileConfigurationDigest == v.replicated.digest {
			file = v.replicated.content
		}
		if hash := addVote(file, status.EndpointSecrets); hash != ownHash {
			otherCount = max(otherCount, nodeCounts[hash])
		}
	}
	return nodeCounts[ownHash], otherCount
}

func (v *configurationVotes) checkSecrets() error {
	if len(v.outvotedEndpoints) == 0 {
		return nil
	}
	return fmt.Errorf("the header values, the query or the ca_file of the endpoints %q differ from those of most "+
		"running nodes of the group", v.outvotedEndpoints)
}

// checkTies is no reason to hand over, because no other node may send either.
func (v *configurationVotes) checkTies() error {
	if len(v.tiedEndpoints) == 0 {
		return nil
	}
	return fmt.Errorf("the running nodes of the group are split evenly on the header values, the query or the ca_file "+
		"of the endpoints %q; their fetches wait", v.tiedEndpoints)
}
