package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/formatversion"
	"github.com/gendry-freight/reprise/internal/history"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// newFileConfiguration returns the parts of a topology file that affect results. The other settings only decide when
// a node works and when it refuses a write that may be repeated.
func newFileConfiguration(endpoints []*enginepb.EndpointDeclaration, settings topology.Settings) *enginepb.Configuration {
	return &enginepb.Configuration{
		Endpoints:       endpoints,
		Retention:       cmp.Or(settings.Retention.GetMicroseconds(), history.DefaultRetention.Microseconds()),
		AttestationWait: cmp.Or(settings.AttestationWait.GetMicroseconds(), DefaultAttestationWait.Microseconds()),
	}
}

// SetFileConfiguration replaces Config.Endpoints and the replicated ones of Config.Settings after a reload. They take
// effect once a majority of the group has them.
func (r *Replica) SetFileConfiguration(endpoints []*enginepb.EndpointDeclaration, settings topology.Settings) {
	r.configurationVotes.file = newDigestedConfiguration(newFileConfiguration(endpoints, settings))
	r.updateConfiguration()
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
	r.history.SetRetention(retention, r.state.GetTime())
	if r.leader != nil {
		r.leader.SetAttestationWait(r.getAttestationWait())
	}
}

func (r *Replica) getAttestationWait() time.Duration {
	votes := &r.configurationVotes
	if effective := votes.getEffective().content; effective != nil {
		return time.Duration(effective.AttestationWait) * time.Microsecond
	}
	// One file alone may prolong the wait, but not shorten it.
	return max(time.Duration(votes.file.content.AttestationWait)*time.Microsecond, DefaultAttestationWait)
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
