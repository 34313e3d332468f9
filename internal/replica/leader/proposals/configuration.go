package proposals

import (
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// ConfigurationWriter puts the shard map and each new configuration into the log.
type ConfigurationWriter struct {
	state     *stateview.Summary
	proposals *Queue
	// agreed is the last configuration that a majority has reported in this term. proposed is the last in an entry.
	agreed, proposed *enginepb.Configuration
	// shardMap is nil once it is in the log.
	shardMap *enginepb.ShardMap
}

// NewConfigurationWriter takes a nil shardMap if the log has one.
func NewConfigurationWriter(
	state *stateview.Summary, proposals *Queue, shardMap *enginepb.ShardMap,
) *ConfigurationWriter {
	return &ConfigurationWriter{state: state, proposals: proposals, shardMap: shardMap}
}

// SetConfiguration requests an entry if agreed differs from the logged configuration.
func (w *ConfigurationWriter) SetConfiguration(agreed *enginepb.Configuration) {
	w.agreed = agreed
	if w.hasChange() {
		w.proposals.ReserveEntry(agreed.SizeVT())
	}
}

func (w *ConfigurationWriter) hasChange() bool {
	latest := w.proposed
	if latest == nil {
		latest = w.state.Configuration
	}
	return w.agreed != nil && w.agreed != latest && !proto.Equal(w.agreed, latest)
}

func (w *ConfigurationWriter) fillEntry(entry *enginepb.Entry) {
	// An entry whose proposal has failed is filled again.
	entry.ShardMap, entry.Configuration = w.shardMap, nil
	if w.hasChange() {
		entry.Configuration = w.agreed
	}
}

func (w *ConfigurationWriter) handleProposed() { w.shardMap, w.proposed = nil, w.agreed }
