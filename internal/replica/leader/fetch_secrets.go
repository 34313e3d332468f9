package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// secretVotes is the result of comparing this node's secrets with those of its peers.
type secretVotes struct {
	compared          []*peerpb.EndpointSecrets
	outvotedEndpoints []string
}

// SetSecretVotes permits requests with the secrets compared, except to outvotedEndpoints. Both are immutable.
func (l *Leader) SetSecretVotes(compared []*peerpb.EndpointSecrets, outvotedEndpoints []string) {
	l.postToScheduler(func(s *scheduler) { s.fetches.secrets = secretVotes{compared, outvotedEndpoints} })
}

// permitsSecrets is false for secrets that the Fetcher has loaded since the comparison.
func (v *secretVotes) permitsSecrets(name string, hash uint32) bool {
	var comparedHash uint32
	for _, secrets := range v.compared {
		if secrets.Name == name {
			comparedHash = secrets.Hash
		}
	}
	return hash == comparedHash && !slices.Contains(v.outvotedEndpoints, name)
}
