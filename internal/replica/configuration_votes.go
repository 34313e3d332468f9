package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// digestedConfiguration is immutable. Its zero value stands for no configuration.
type digestedConfiguration struct {
	content *enginepb.Configuration
	digest  uint64
}

func newDigestedConfiguration(content *enginepb.Configuration) digestedConfiguration {
	if content == nil {
		return digestedConfiguration{}
	}
	return digestedConfiguration{content, max(1, xxh3.Hash(wire.Encode(content)))}
}

// configurationVotes finds the configuration that a majority of the group has in its topology files, so that one
// node's file never decides. journal/replicated-configuration.md has the alternatives.
type configurationVotes struct {
	// file is this node's, agreed the majority's as of the last count, and replicated the state's.
	file, agreed, replicated digestedConfiguration
	// peerDigests are those of the peers' files as of the last count.
	peerDigests []uint64
	// hasAcceptedPeer is set if the configuration in effect accepts all secrets of one peer.
	hasAcceptedPeer bool
	// fingerprints are those of this node's secrets, by endpoint name.
	fingerprints map[string]topology.Fingerprint
}

func (v *configurationVotes) setReplicated(content *enginepb.Configuration) {
	if content != v.replicated.content {
		v.replicated = newDigestedConfiguration(content)
	}
}

func (v *configurationVotes) fillStatus(status *peerpb.Status) {
	status.FileConfigurationDigest = v.file.digest
	status.HasAcceptedSecrets = v.checkFingerprints(v.replicated.content) == nil
	if v.file.digest != v.replicated.digest {
		status.FileConfiguration = v.file.content
	}
}

// countVotes takes the recent statuses of the peers.
func (v *configurationVotes) countVotes(statuses []*peerpb.Status) {
	v.hasAcceptedPeer = slices.ContainsFunc(statuses, (*peerpb.Status).GetHasAcceptedSecrets)
	candidates := []digestedConfiguration{v.file, v.replicated}
	voteCounts := map[uint64]int{v.file.digest: 1}
	v.agreed, v.peerDigests = digestedConfiguration{}, v.peerDigests[:0]
	for _, status := range statuses {
		voteCounts[status.FileConfigurationDigest]++
		v.peerDigests = append(v.peerDigests, status.FileConfigurationDigest)
		candidates = append(candidates, newDigestedConfiguration(status.FileConfiguration))
	}
	for _, candidate := range candidates {
		if candidate.content != nil && voteCounts[candidate.digest] >= platform.Majority {
			v.agreed = candidate
			break
		}
	}
}

// checkFileInEffect returns an error if this node's file is not in effect.
func (v *configurationVotes) checkFileInEffect() error {
	effective := v.replicated
	switch {
	case effective.content == nil:
		return errors.New("no majority of the group has the same endpoints and settings in its topology files; " +
			"until then, fetches wait and no result expires" + v.describeFingerprints())
	case effective.digest == v.file.digest:
		return v.checkFingerprints(effective.content)
	}
	return fmt.Errorf("the topology file differs from the group's configuration in %s; "+
		"a change takes effect once a majority of the group has loaded it%s",
		strings.Join(listDifferences(v.file.content, effective.content), ", "), v.describeFingerprints())
}

// checkFingerprints returns an error if configuration does not accept a secret of this node.
func (v *configurationVotes) checkFingerprints(configuration *enginepb.Configuration) error {
	for _, declaration := range configuration.GetEndpoints() {
		if own := v.fingerprints[declaration.Name]; !own.IsAcceptedBy(declaration) {
			return fmt.Errorf("the secrets and the ca_file of endpoint %q have the fingerprint %v, "+
				"but the group accepts only %08x", declaration.Name, own, declaration.SecretFingerprints)
		}
	}
	return nil
}

// describeFingerprints tells an operator what to list in secret_fingerprints if each node has its own secrets.
func (v *configurationVotes) describeFingerprints() (text string) {
	for _, declaration := range v.file.content.GetEndpoints() {
		own, accepted := v.fingerprints[declaration.Name], findDeclaration(v.replicated.content, declaration.Name).GetSecretFingerprints()
		if own != 0 && !slices.Contains(accepted, uint32(own)) {
			text += fmt.Sprintf("; this node's secrets for endpoint %q have the fingerprint %v", declaration.Name, own)
		}
	}
	return text
}

func listDifferences(file, effective *enginepb.Configuration) (differences []string) {
	for _, declaration := range slices.Concat(file.Endpoints, effective.Endpoints) {
		field := "endpoints." + declaration.Name
		isEqual := proto.Equal(findDeclaration(file, declaration.Name), findDeclaration(effective, declaration.Name))
		if !isEqual && !slices.Contains(differences, field) {
			differences = append(differences, field)
		}
	}
	compareSetting := func(name string, fileValue, effectiveValue int64) {
		if fileValue != effectiveValue {
			differences = append(differences, fmt.Sprintf("settings.%s (%v, in effect %v)",
				name, time.Duration(fileValue)*time.Microsecond, time.Duration(effectiveValue)*time.Microsecond))
		}
	}
	compareSetting("retention", file.Retention, effective.Retention)
	compareSetting("attestation_wait", file.AttestationTimeout, effective.AttestationTimeout)
	return differences
}

func findDeclaration(configuration *enginepb.Configuration, name string) *enginepb.EndpointDeclaration {
	index, exists := slices.BinarySearchFunc(configuration.GetEndpoints(), name,
		func(declaration *enginepb.EndpointDeclaration, name string) int {
			return strings.Compare(declaration.Name, name)
		})
	if !exists {
		return nil
	}
	return configuration.Endpoints[index]
}

// checkEligibility returns an error if a peer whose file is in effect should fetch instead of this node.
func (v *configurationVotes) checkEligibility() error {
	effective := v.replicated
	if effective.content == nil || !slices.Contains(v.peerDigests, effective.digest) {
		return nil
	}
	if v.file.digest == v.agreed.digest {
		effective = v.agreed // It takes effect with this node's first entry.
	}
	if err := v.checkFingerprints(effective.content); err != nil && v.hasAcceptedPeer {
		return err
	}
	for _, declaration := range effective.content.Endpoints {
		if !hasSecrets(findDeclaration(v.file.content, declaration.Name), declaration) {
			return fmt.Errorf("its topology file lacks the credentials of endpoint %q", declaration.Name)
		}
	}
	return nil
}

// hasSecrets reports whether local, which may be nil, has each secret that declaration needs, for the same server.
func hasSecrets(local, declaration *enginepb.EndpointDeclaration) bool {
	if topology.UsesTLS(declaration.Url) && !topology.HasSameOrigin(local.GetUrl(), declaration.Url) {
		return false // The server may need a ca_file.
	}
	return !slices.ContainsFunc(declaration.SecretNames, func(name string) bool {
		return !slices.Contains(local.GetSecretNames(), name) || !topology.HasSameOrigin(local.Url, declaration.Url)
	})
}
