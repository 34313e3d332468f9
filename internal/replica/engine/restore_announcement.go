package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// The command that starts the timers may reach only some groups. Their waits would then time out behind the transactions
// that sleep in the others. So each group announces that start, and the leaders of the others repeat it.
//
// A group that is paused or has other decisions does not follow, because it lacks the decisions of that command.

// announceResumption sends nothing below format version 4, because a restore that sets ChecksKeys also raises the version.
func (s *State) announceResumption() {
	if !s.root.Restoration.ChecksKeys {
		return
	}
	message := s.newGroupMessage(kindResumed, 0)
	message.timestamp, message.restoreNumber = s.hashDecisions(), s.getRestoreNumber()
	for group := range s.root.Streams {
		if group != s.group {
			s.sendMessage(group, message)
		}
	}
}

// handleResumed ignores a message that was in its sender's outbox at the backup.
func (s *State) handleResumed(message *groupMessage) {
	if restoration := s.root.Restoration; s.AreTimersStopped() && !restoration.IsPaused &&
		message.restoreNumber == s.getRestoreNumber() && message.timestamp == s.hashDecisions() {
		restoration.IsResumptionDue = true
	}
}

// hashDecisions covers everything that a Resumption sets, except HoldsTimers. The result is part of the format.
func (s *State) hashDecisions() int64 {
	restoration := s.root.Restoration
	var policies []string
	for _, decision := range restoration.EndpointPolicies {
		policies = append(policies, fmt.Sprintf("%x=%d", decision.Endpoint, decision.Policy))
	}
	slices.Sort(policies)
	digest := sha256.Sum256(fmt.Appendf(nil, "%t %t %d %s",
		restoration.RepeatsRequests, restoration.PredatesFetchIds, restoration.UncertainKeyPolicy, policies))
	return int64(binary.BigEndian.Uint64(digest[:]) >> 1)
}
