package replica

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/topology"
)

// configurationManager counts the votes on the group's configuration, passes the settings in effect to the Leader and
// the history, and hands leadership over if this node's topology file is unsuitable.
type configurationManager struct {
	environment
	// clusterID is the one from which idempotency keys derive.
	clusterID  string
	machine    *stateMachine
	history    *history.Store
	statuses   *peerStatuses
	leadership *leadership
	// keepArchive is archiveHost.keepUntilDetached.
	keepArchive func(agreed *enginepb.Configuration) *enginepb.Configuration

	votes    configurationVotes
	handover configurationHandover
}

// configurationHandover is the progress of a leader that hands over to a peer whose file is in effect.
type configurationHandover struct {
	// leader is the Leader to which the other fields refer.
	leader *leader.Leader
	// lastSuitableTime is when leader last had no cause to hand over.
	lastSuitableTime time.Duration
	// cause is nil until the handover begins.
	cause error
}

// newConfigurationManager must be followed by setFile.
func newConfigurationManager(
	env environment, clusterID string, machine *stateMachine, store *history.Store, statuses *peerStatuses, leadership *leadership,
) *configurationManager {
	return &configurationManager{
		environment: env, clusterID: clusterID, machine: machine, history: store, statuses: statuses, leadership: leadership,
	}
}

// newFileConfiguration returns the parts of a topology file that affect results. The other settings only decide when
// a node works and when it refuses a write that may be repeated. settings must include the defaults.
func newFileConfiguration(
	endpoints []*enginepb.EndpointDeclaration, settings topology.Settings,
) *enginepb.Configuration {
	return &enginepb.Configuration{
		Endpoints:          endpoints,
		Retention:          settings.Retention.GetMicroseconds(),
		AttestationTimeout: settings.AttestationTimeout.GetMicroseconds(),
	}
}

// addDefaultFingerprints returns copies of endpoints in which one that lists no fingerprint accepts only this node's.
func addDefaultFingerprints(
	endpoints []*enginepb.EndpointDeclaration, fingerprints map[string]topology.Fingerprint,
) (completed []*enginepb.EndpointDeclaration) {
	for _, declaration := range endpoints {
		if own := fingerprints[declaration.Name]; own != 0 && len(declaration.SecretFingerprints) == 0 {
			declaration = proto.CloneOf(declaration)
			declaration.SecretFingerprints = []uint32{uint32(own)}
		}
		completed = append(completed, declaration)
	}
	return completed
}

// setFile replaces this node's vote.
func (c *configurationManager) setFile(
	endpoints []*enginepb.EndpointDeclaration, fingerprints map[string]topology.Fingerprint, settings topology.Settings, archive topology.Archive,
) {
	endpoints = addDefaultFingerprints(endpoints, fingerprints)
	c.prepareHandover() // A difference begins now, not at the last tick.
	configuration := newFileConfiguration(endpoints, settings)
	configuration.ClusterId = c.clusterID
	configuration.ArchiveUrl, configuration.ArchiveRetention = archive.URL, archive.GetRetention().GetMicroseconds()
	c.votes.fingerprints = fingerprints
	c.votes.file = newDigestedConfiguration(configuration)
}

// updateConfiguration counts the votes. It runs at each tick, and before a new leader's first entry.
func (c *configurationManager) updateConfiguration() {
	c.votes.countVotes(c.statuses.listStatuses())
	if serving := c.leadership.leader; serving != nil && c.votes.agreed.content != nil {
		serving.SetConfiguration(c.keepArchive(c.votes.agreed.content))
	}
	c.propagateSettings()
	c.prepareHandover()
}

// prepareHandover waits for one status interval, in which peers that are reloaded with the leader report their files.
func (c *configurationManager) prepareHandover() {
	handover, serving, now := &c.handover, c.leadership.leader, c.loop.Now()
	cause := c.votes.checkEligibility()
	if serving == nil || handover.leader != serving || cause == nil {
		*handover = configurationHandover{leader: serving, lastSuitableTime: now}
		return
	}
	if now-handover.lastSuitableTime >= statusInterval {
		handover.cause = cause
	}
}

// checkEligibility returns an error if this node's file keeps it from leading.
func (c *configurationManager) checkEligibility() error {
	if c.leadership.leader == nil {
		return c.votes.checkEligibility()
	}
	return c.handover.cause
}

// propagateSettings passes on the settings in effect. It must follow each change of the state before the history
// learns of that change.
func (c *configurationManager) propagateSettings() {
	state := c.machine.state
	if state == nil || c.machine.uncommitted.Len() > 0 {
		return
	}
	c.votes.setReplicated(state.GetConfiguration())
	retention := history.UnlimitedRetention
	if effective := c.votes.replicated.content; effective != nil {
		retention = time.Duration(effective.Retention) * time.Microsecond
	}
	c.history.LimitExpiryTime(state.GetDeduplicationTimeLimit())
	c.history.LimitReceiptExpiryTime(state.GetReceiptTimeLimit())
	c.history.SetRetention(retention, state.GetTime())
}

func (c *configurationManager) getAttestationTimeout() time.Duration {
	if effective := c.votes.replicated.content; effective != nil {
		return time.Duration(effective.AttestationTimeout) * time.Microsecond
	}
	// One file alone may prolong the wait, but not shorten it.
	fileTimeout := time.Duration(c.votes.file.content.AttestationTimeout) * time.Microsecond
	return max(fileTimeout, topology.DefaultAttestationTimeout)
}

// getConfiguration returns the configuration in effect, or that of the node's file if the group has none.
func (c *configurationManager) getConfiguration() *enginepb.Configuration {
	return cmp.Or(c.votes.replicated.content, c.votes.file.content)
}
