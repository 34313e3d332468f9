package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// configurationWriter puts the shard map and each new configuration into the log.
type configurationWriter struct {
	term      *term
	state     *stateview.Summary
	proposals *proposalQueue
	// agreed is the last configuration that a majority has reported in this term. proposed is the last in an entry.
	agreed, proposed *enginepb.Configuration
	// shardMap is nil once it is in the log.
	shardMap *enginepb.ShardMap
}

func newConfigurationWriter(
	term *term, state *stateview.Summary, proposals *proposalQueue, shardMap *enginepb.ShardMap,
) *configurationWriter {
	return &configurationWriter{term: term, state: state, proposals: proposals, shardMap: shardMap}
}

func (w *configurationWriter) setConfiguration(agreed *enginepb.Configuration) {
	w.agreed = agreed
	if w.term.getFormatVersion() >= formatversion.Configuration && w.hasChange() {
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
	entry.ShardMap, entry.Configuration = nil, nil
	if entry.FormatVersion < formatversion.Configuration {
		return
	}
	entry.ShardMap = w.shardMap
	if w.hasChange() {
		entry.Configuration = w.agreed
	}
}

func (w *configurationWriter) handleProposed(entry *enginepb.Entry) {
	if entry.ShardMap != nil {
		w.shardMap = nil
	}
	if entry.FormatVersion >= formatversion.Configuration && w.agreed != nil {
		w.proposed = w.agreed
	}
}
