package catalog

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A release or a rollback may replace the program of a child while its parent is open. If the newest deployment refuses
// the start, the child starts on its fallback: the deployment that had the child's program when the parent started. If
// both programs are released together, that is the parent's own deployment, which also follows a migration. The code of
// a migration's target may need the child's release of that time, or still the earlier one, so each adds a fallback.

// RetainedActivationCount is the number of past activations that a group keeps without an open parent, for those that move to it.
// The root holds them, and is hashed with each entry.
const RetainedActivationCount = 64

// ListFallbackSequences returns the sequences of the start and the migrations of the transaction with the given number, in
// ascending order. A later stage, a follow-up and a moved transaction have that of the start among migrationSequences.
func ListFallbackSequences(number uint64, migrationSequences []uint64) []uint64 {
	if len(migrationSequences) > 0 && migrationSequences[0] <= number {
		return slices.Clone(migrationSequences)
	}
	return append([]uint64{number}, migrationSequences...)
}

// HasOtherActivation reports whether any deployment but the given one has been activated from minSequence on.
func (s *State) HasOtherActivation(deployment *enginepb.Deployment, minSequence uint64) bool {
	return slices.ContainsFunc(s.activations, func(a *enginepb.Activation) bool {
		return a.Sequence >= minSequence && !bytes.Equal(a.Digest, deployment.Digest)
	})
}

// SelectFallbacks returns distinct digests for a child of t. sequences has those of its start and its migrations, and the
// result begins with the last. It omits removed deployments, because the child's group would wait for their copy.
func (s *State) SelectFallbacks(t *enginepb.Transaction, sequences []uint64, childProgram string) (digests [][]byte) {
	for _, sequence := range slices.Backward(sequences) {
		digest := selectFallback(s.GetDeployment(t.Deployment), t.Program, childProgram, s.findEarlierRoute(childProgram, sequence))
		if s.FindDeployment(digest) != 0 && !slices.ContainsFunc(digests, func(other []byte) bool { return bytes.Equal(other, digest) }) {
			digests = append(digests, digest)
		}
	}
	return digests
}

// selectFallback returns the digest of the fallback of a child, or nil. route had childProgram at the start of the
// parent, which runs on own. It may be nil.
func selectFallback(own *enginepb.Deployment, parentProgram, childProgram string, route *enginepb.Activation) []byte {
	replacesOnlyChild := route.GetSequence() > own.GetActivation() && !slices.Contains(route.Programs, parentProgram)
	if slices.Contains(own.GetManifest().GetPrograms(), childProgram) && !replacesOnlyChild {
		return own.Digest
	}
	return route.GetDigest()
}

func newActivation(deployment *enginepb.Deployment, sequence uint64, time int64) *enginepb.Activation {
	return &enginepb.Activation{Sequence: sequence, Time: time, Digest: deployment.Digest, Programs: deployment.Manifest.Programs}
}

// listActivations returns every activation that an open transaction may have started under, in ascending order.
func (s *State) listActivations() []*enginepb.Activation {
	activations := slices.Clone(s.Root.PastActivations)
	for _, d := range s.Root.Deployments {
		// A converted state knows only the first and the last activation of each deployment.
		activations = append(activations, newActivation(d, d.FirstActivation, d.FirstActivationTime), newActivation(d, d.Activation, d.ActivationTime))
	}
	activations = slices.DeleteFunc(activations, func(a *enginepb.Activation) bool { return a.Sequence == 0 })
	slices.SortFunc(activations, func(a, b *enginepb.Activation) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return activations
}

// findEarlierRoute returns the last activation with program before sequence, or nil.
func (s *State) findEarlierRoute(program string, sequence uint64) *enginepb.Activation {
	for _, a := range slices.Backward(s.activations) {
		if a.Sequence < sequence && slices.Contains(a.Programs, program) {
			return a
		}
	}
	return nil
}

// keepActivation precedes the replacement or removal of the last activation of deployment.
func (s *State) keepActivation(deployment *enginepb.Deployment) {
	if deployment.Activation != 0 {
		past := append(slices.Clone(s.Root.PastActivations), newActivation(deployment, deployment.Activation, deployment.ActivationTime))
		olderCount := max(0, len(past)-RetainedActivationCount)
		s.Root.PastActivations = append(slices.DeleteFunc(past[:olderCount], func(a *enginepb.Activation) bool {
			return !s.hasOpenParent(a, func(*enginepb.Deployment, string) bool { return true })
		}), past[olderCount:]...)
	}
}

// MayBeFallback reports whether a child of an open transaction of another deployment may need deployment.
func (s *State) MayBeFallback(deployment *enginepb.Deployment) bool {
	return slices.ContainsFunc(s.activations, func(a *enginepb.Activation) bool {
		return bytes.Equal(a.Digest, deployment.Digest) && s.hasOpenParent(a, func(own *enginepb.Deployment, childProgram string) bool {
			return slices.ContainsFunc(own.Manifest.Programs, func(parentProgram string) bool {
				return bytes.Equal(selectFallback(own, parentProgram, childProgram, a), a.Digest)
			})
		})
	})
}

// hasOpenParent reports whether matches holds for a program of a, and for a deployment with an open transaction that
// may have started before that program was replaced.
func (s *State) hasOpenParent(a *enginepb.Activation, matches func(own *enginepb.Deployment, childProgram string) bool) bool {
	return slices.ContainsFunc(a.Programs, func(program string) bool {
		replacementTime := int64(math.MaxInt64)
		for _, later := range s.activations {
			if later.Sequence > a.Sequence && slices.Contains(later.Programs, program) {
				replacementTime = min(replacementTime, later.Time+1)
			}
		}
		return slices.ContainsFunc(s.Root.Deployments, func(own *enginepb.Deployment) bool {
			return s.starts.hasStartBefore(own.Number, replacementTime) && matches(own, program)
		})
	})
}
