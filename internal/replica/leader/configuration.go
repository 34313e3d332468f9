package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// configurationWriter puts the shard map and each new configuration into the log.
type configurationWriter struct {
	state     *stateview.Summary
	proposals *proposalQueue
	// agreed is the last configuration that a majority has reported in this term. proposed is the last in an entry.
	agreed, proposed *enginepb.Configuration
	// shardMap is nil once it is in the log.
	shardMap *enginepb.ShardMap
}

func newConfigurationWriter(
	state *stateview.Summary, proposals *proposalQueue, shardMap *enginepb.ShardMap,
) *configurationWriter {
	return &configurationWriter{state: state, proposals: proposals, shardMap: shardMap}
}

func (w *configurationWriter) setConfiguration(agreed *enginepb.Configuration) {
	w.agreed = agreed
	if w.hasChange() {
		w.proposals.reserveEntry(agreed.SizeVT())
	}
}

func (w *configurationWriter) hasChange() bool {
	latest := w.proposed
	if latest == nil {
		latest = w.state.Configuration
	}
	return w.agreed != nil && w.agreed != latest && !proto.Equal(w.agreed, latest)
}

func (w *configurationWriter) fillEntry(entry *enginepb.Entry) {
	// An entry whose proposal has failed is filled again.
	entry.ShardMap, entry.Configuration = w.shardMap, nil
	if w.hasChange() {
		entry.Configuration = w.agreed
	}
}

func (w *configurationWriter) handleProposed() { w.shardMap, w.proposed = nil, w.agreed }
