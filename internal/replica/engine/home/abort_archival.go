package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A client that learns of an abort may start a replacement. If a restore undid that abort, both transactions could pay. So an
// abort is reported only once the archive's cut has it, and its follow-up, whose effects would show it, takes no step before.
// The leader ends that wait if the archive lags.

func (t *Transaction) getArchivalTimer() timers.Timer {
	return timers.New(t.Ending.ReleaseTimeoutTime-ReleaseTimeout.Microseconds(), timers.Archival, 0, t.Number)
}

// awaitArchive is called when t aborts.
func (s *State) awaitArchive(t *Transaction) {
	configuration, hasEffects := s.catalog.GetConfiguration(), func(endpoint *enginepb.EndpointDeclaration) bool { return !endpoint.ReadOnly }
	if configuration.GetArchiveUrl() != "" && slices.ContainsFunc(configuration.Endpoints, hasEffects) {
		s.timers.Insert(t.getArchivalTimer())
	}
}

// HandleArchivedAbort is called when a timers.Archival has fired.
func (s *State) HandleArchivedAbort(number uint64) {
	t := s.transactions.ModifyRecord(number)
	s.resumeFollowUp(t)
	if len(t.Ending.Awaited) == 0 {
		s.ExpireRelease(number)
	}
}

// resumeFollowUp is called when the abort of parent no longer waits for the archive, and when it is reported.
func (s *State) resumeFollowUp(parent *Transaction) {
	if t := s.modifyFollowUp(parent); t != nil && t.AwaitsArchivedAbort {
		t.AwaitsArchivedAbort = false
		if t.IsRunnable() {
			s.reportRunnable(t)
		}
	}
}
