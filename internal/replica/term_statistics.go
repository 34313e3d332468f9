package replica

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/phases"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// beginTermStatistics returns the Tracer for a new Leader, or nil without Config.Statistics.
func (r *Replica) beginTermStatistics() *phases.Tracer {
	if s := r.config.Statistics; s != nil {
		r.sampler, r.tracer = phases.Sampler{}, phases.NewTracer(&s.Phases, r.config.Stages[platform.StageScheduling].Now, s.recordOutcomeLatency)
	}
	return r.tracer
}

// prepareOwnEntry returns the argument observeEntry of Leader.HandleApplied.
func (r *Replica) prepareOwnEntry(index uint64, entry *enginepb.Entry, result *engine.Result) func(*enginepb.Entry, time.Duration) {
	statistics, tracer := r.config.Statistics, r.tracer
	if statistics == nil {
		return nil
	}
	applied := r.sampler.DescribeEntry(stateview.NewReader(r.machine.state), index, entry, result, r.consensus.GetEntryTimes(), r.config.Loop.Now())
	events := newEntryEvents(entry, result)
	return func(proposed *enginepb.Entry, commitDelay time.Duration) {
		statistics.recordOwnEntry(events, commitDelay)
		tracer.HandleApplied(proposed, applied)
	}
}
