package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/topology"
)

// newFileConfiguration returns the parts of a topology file that affect results. The other settings only decide when
// a node works and when it refuses a write that may be repeated.
func newFileConfiguration(
	endpoints []*enginepb.EndpointDeclaration, settings topology.Settings,
) *enginepb.Configuration {
	return &enginepb.Configuration{
		Endpoints:          endpoints,
		Retention:          cmp.Or(settings.Retention.GetMicroseconds(), history.DefaultRetention.Microseconds()),
		AttestationTimeout: cmp.Or(settings.AttestationTimeout.GetMicroseconds(), DefaultAttestationTimeout.Microseconds()),
	}
}

// SetFileConfiguration takes the endpoints and the replicated settings of a reloaded file. They take effect once a
// majority of the group has them.
func (r *Replica) SetFileConfiguration(endpoints map[string]topology.Endpoint, settings topology.Settings) {
	r.prepareConfigurationHandover() // A difference begins now, not at the last tick.
	votes := &r.configurationVotes
	votes.file = newDigestedConfiguration(newFileConfiguration(topology.DeclareEndpoints(endpoints), settings))
	votes.inlineSecretsHash = topology.HashInlineSecrets(endpoints)
	r.updateConfiguration()
	// Nodes that are reloaded together must not take themselves for a minority until the next regular status.
	for slot := range platform.GroupSize {
		if slot != r.config.Self.Slot && !r.stopped {
			r.monitor.sendStatus(slot)
		}
	}
}

// updateConfiguration counts the votes. It runs at each tick, and before a new leader's first entry.
func (r *Replica) updateConfiguration() {
	var statuses []*peerpb.Status
	for slot := range platform.GroupSize {
		if status := r.monitor.getStatus(slot); status != nil {
			statuses = append(statuses, status)
		}
	}
	votes := &r.configurationVotes
	votes.countVotes(statuses)
	if r.leader != nil && votes.agreed.content != nil {
		r.leader.SetConfiguration(votes.agreed.content)
	}
	r.followConfiguration()
	r.prepareConfigurationHandover()
}

// configurationHandover is the progress of a leader that gives way to a peer with a better file.
type configurationHandover struct {
	// leader is the one to which the other fields refer.
	leader *leader.Leader
	// lastSuitableTime is when it last had no reason to give way.
	lastSuitableTime time.Duration
	// reason is final for the term, because DrainFetches is.
	reason    string
	isDrained bool
}

// prepareConfigurationHandover logs the replies to claimed requests, which a change of leader would turn into unknown
// outcomes. It first waits for one status interval, in which peers that are reloaded with the leader report their files.
func (r *Replica) prepareConfigurationHandover() {
	handover, now := &r.configurationHandover, r.config.Loop.Now()
	reason := r.configurationVotes.findReasonNotToLead()
	if r.leader == nil || handover.leader != r.leader || (reason == "" && handover.reason == "") {
		*handover = configurationHandover{leader: r.leader, lastSuitableTime: now}
		return
	}
	if now-handover.lastSuitableTime >= statusInterval {
		handover.reason, handover.isDrained = cmp.Or(handover.reason, reason), r.leader.DrainFetches()
	}
}

// findConfigurationReason returns why this node's file keeps it from leading, or "".
func (r *Replica) findConfigurationReason() string {
	switch {
	case r.leader == nil:
		return r.configurationVotes.findReasonNotToLead()
	case r.configurationHandover.isDrained:
		return r.configurationHandover.reason
	}
	return ""
}

// followConfiguration passes on the settings in effect. It must follow each change of the state before the history
// learns of that change, which would otherwise expire results by an outdated retention.
func (r *Replica) followConfiguration() {
	if r.state == nil {
		return
	}
	votes := &r.configurationVotes
	votes.setReplicated(r.state.GetConfiguration(), r.state.GetFormatVersion() >= formatversion.Configuration)
	retention := history.UnlimitedRetention
	if effective := votes.getEffective().content; effective != nil {
		retention = time.Duration(effective.Retention) * time.Microsecond
	}
	r.history.LimitExpiryTime(r.state.GetDeduplicationTimeLimit())
	r.history.SetRetention(retention, r.state.GetTime())
	if r.leader != nil {
		r.leader.GetAttestationCollector().SetAttestationTimeout(r.getAttestationTimeout())
	}
}

func (r *Replica) getAttestationTimeout() time.Duration {
	votes := &r.configurationVotes
	if effective := votes.getEffective().content; effective != nil {
		return time.Duration(effective.AttestationTimeout) * time.Microsecond
	}
	// One file alone may prolong the wait, but not shorten it.
	return max(time.Duration(votes.file.content.AttestationTimeout)*time.Microsecond, DefaultAttestationTimeout)
}

// GetConfiguration returns the configuration in effect, or that of the node's file if the group has none. The caller
// must not modify it.
func (r *Replica) GetConfiguration() *enginepb.Configuration {
	return cmp.Or(r.configurationVotes.getEffective().content, r.configurationVotes.file.content)
}

// GetConfigurationHash identifies the replicated configuration. It is empty if the group has none.
func (r *Replica) GetConfigurationHash() string {
	if replicated := r.configurationVotes.replicated; replicated.content != nil {
		return fmt.Sprintf("%016x", replicated.digest)
	}
	return ""
}
