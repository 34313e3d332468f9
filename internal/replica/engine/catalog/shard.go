package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/mapschema"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// DescribeCatalog returns what the target of a move needs to run this group's transactions. Its past activations are all.
func (s *State) DescribeCatalog() *exportpb.Header {
	header := &exportpb.Header{MapFields: s.Root.MapFields}
	for _, d := range s.Root.Deployments {
		if d.Activation != 0 || d.OpenTransactionCount > 0 || s.mayHaveRetainedOutcome(d) || s.MayBeFallback(d) || d.Paused {
			header.Deployments = append(header.Deployments, &exportpb.Deployment{
				Number: d.Number, Digest: d.Digest, IsPaused: d.Paused, LastOutcomeTime: d.LastOutcomeTime,
			})
		}
	}
	for _, a := range s.activations {
		header.PastActivations = append(header.PastActivations, &exportpb.Activation{Sequence: a.Sequence, Time: a.Time, Digest: a.Digest})
	}
	return header
}

// AdoptCatalog repeats the activations of source, a result of DescribeCatalog, that this group has missed. It must have each
// deployment. A group without shards may have been added after any of them. A group that has missed a pause takes it over.
func (s *State) AdoptCatalog(source *exportpb.Header) {
	hasShards := s.ShardMap.CountShards(s.Group) > 0
	for _, a := range s.listMissedActivations(source, hasShards) {
		if deployment := s.GetDeployment(s.FindDeployment(a.Digest)); deployment != nil {
			s.activateDeployment(deployment, a.Time)
			s.recordChange(deployment)
		}
	}
	s.Root.MapFields = mapschema.AddFields(s.Root.MapFields, source.MapFields)
	for _, row := range source.Deployments {
		deployment := s.GetDeployment(s.FindDeployment(row.Digest))
		deployment.LastOutcomeTime = max(deployment.LastOutcomeTime, row.LastOutcomeTime)
		if !deployment.HasPauseCommand && deployment.Paused != row.IsPaused {
			deployment.Paused = row.IsPaused
			s.recordChange(deployment)
		}
	}
}

// listMissedActivations compares times, because sequences differ between groups.
func (s *State) listMissedActivations(source *exportpb.Header, hasShards bool) []*exportpb.Activation {
	missed := slices.Clone(source.PastActivations)
	if hasShards {
		// A deployment in progress reaches the groups in any order, so only a new digest proves that this group is behind.
		return slices.DeleteFunc(missed, func(a *exportpb.Activation) bool {
			return slices.ContainsFunc(s.activations, func(own *enginepb.Activation) bool { return own.Time >= a.Time || bytes.Equal(own.Digest, a.Digest) })
		})
	}
	for _, own := range s.activations {
		missed = append(missed, &exportpb.Activation{Time: own.Time, Digest: own.Digest})
	}
	slices.SortStableFunc(missed, func(a, b *exportpb.Activation) int { return cmp.Compare(a.Time, b.Time) })
	return missed
}

// TranslateFallbackSequences returns Transaction.migration_sequences for a transaction that moves here, and gets the given
// number. sequences are those of its start and its migrations in the group with the catalog source.
func (s *State) TranslateFallbackSequences(source *exportpb.Header, sequences []uint64, number uint64) (translated []uint64) {
	for _, sequence := range sequences {
		own := number
		if len(s.activations) > 0 {
			own = max(own, s.activations[len(s.activations)-1].Sequence+1)
		}
		if index := slices.IndexFunc(source.PastActivations, func(a *exportpb.Activation) bool { return a.Sequence >= sequence }); index >= 0 {
			own = cmp.Or(s.findOwnActivation(source.PastActivations[index]).GetSequence(), own)
		}
		translated = append(translated, own)
	}
	slices.Sort(translated)
	translated = slices.Compact(translated)
	if slices.Equal(translated, []uint64{number}) {
		return nil
	}
	return translated
}

// findOwnActivation returns this group's activation of the same deployment that is closest in time to foreign. Without one,
// it returns the first that follows foreign, or nil.
func (s *State) findOwnActivation(foreign *exportpb.Activation) (found *enginepb.Activation) {
	getDistance := func(a *enginepb.Activation) int64 { return max(a.Time-foreign.Time, foreign.Time-a.Time) }
	for _, a := range s.activations {
		if bytes.Equal(a.Digest, foreign.Digest) && (found == nil || getDistance(a) < getDistance(found)) {
			found = a
		}
	}
	if index := slices.IndexFunc(s.activations, func(a *enginepb.Activation) bool { return a.Time > foreign.Time }); found == nil && index >= 0 {
		return s.activations[index]
	}
	return found
}
