package leader

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// configurationWriter puts the shard map and each new configuration into the log.
type configurationWriter struct {
	// agreed is the last configuration that a majority has reported in this term, and proposed the last one in an entry.
	agreed, proposed    *enginepb.Configuration
	hasProposedShardMap bool
}

// SetConfiguration replicates agreed, which a majority of the group has in its topology files. Under an earlier
// format version it is kept for the entry that raises the version. The caller must not modify it.
func (l *Leader) SetConfiguration(agreed *enginepb.Configuration) {
	w := &l.proposer.configuration
	w.agreed = agreed
	if l.FormatVersion >= formatversion.Configuration && w.hasChange(l.State) {
		l.proposer.reserveBytes(agreed.SizeVT())
	}
}

// SetAttestationWait replaces Settings.AttestationTimeout.
func (l *Leader) SetAttestationWait(wait time.Duration) {
	l.Settings.AttestationTimeout, l.decisions.attesters.attestationTimeout = wait, wait
}

func (w *configurationWriter) hasChange(state *engine.State) bool {
	latest := w.proposed
	if latest == nil {
		latest = state.GetConfiguration()
	}
	return w.agreed != nil && w.agreed != latest && !proto.Equal(w.agreed, latest)
}

func (w *configurationWriter) fillEntry(entry *enginepb.Entry, state *engine.State) {
	// An entry whose proposal has failed is filled again.
	entry.ShardMap, entry.Configuration = nil, nil
	if entry.FormatVersion < formatversion.Configuration {
		return
	}
	if !w.hasProposedShardMap && !state.IsShardMapReplicated() {
		entry.ShardMap = state.EncodeShardMap()
	}
	if w.hasChange(state) {
		entry.Configuration = w.agreed
	}
}

func (w *configurationWriter) handleProposed(entry *enginepb.Entry) {
	w.hasProposedShardMap = w.hasProposedShardMap || entry.ShardMap != nil
	if entry.FormatVersion >= formatversion.Configuration && w.agreed != nil {
		w.proposed = w.agreed
	}
}
