package confirmationmodel

import (
	"errors"
	"testing"
)

var (
	// loggedConfirmation is the protocol of package attestation.
	loggedConfirmation = protocol{
		logsConfirmation: true, confirmingPeerCount: 1, confirmingFollowerCount: majority, entryCopyCount: majority, confirmationCopyCount: majority,
	}
	peerHash     = protocol{entryCopyCount: majority, equalPeerCount: 1}
	leaderHash   = protocol{logsLeaderHash: true, entryCopyCount: majority, equalPeerCount: 1}
	storedHashes = protocol{storesHash: true, usesSeparateFile: true, entryCopyCount: majority, storedHashCount: majority}
	markedEntry  = protocol{logsLeaderHash: true, storesHash: true, entryCopyCount: majority, storedHashCount: majority}
)

func mutateProtocol(p protocol, mutate func(*protocol)) protocol {
	mutate(&p)
	return p
}

func TestProtocolsAgainstTheirObligations(t *testing.T) {
	for name, test := range map[string]struct {
		protocol protocol
		faults   faults
		expected error
	}{
		"logged confirmation":              {loggedConfirmation, allFaults, nil},
		"confirmation without a peer":      {mutateProtocol(loggedConfirmation, func(p *protocol) { p.confirmingPeerCount = 0 }), allFaults, errDamagedOutput},
		"confirmation by two followers":    {mutateProtocol(loggedConfirmation, func(p *protocol) { p.confirmingFollowerCount = 2 }), allFaults, errIndistinguishable},
		"confirmation on two disks":        {mutateProtocol(loggedConfirmation, func(p *protocol) { p.confirmationCopyCount = 2 }), allFaults, errIndistinguishable},
		"peer hash":                        {peerHash, faults{}, errIndistinguishable},
		"leader hash":                      {leaderHash, faults{damagesLeader: true}, errIndistinguishable},
		"leader hash and all peers":        {mutateProtocol(leaderHash, func(p *protocol) { p.entryCopyCount, p.equalPeerCount = groupSize, groupSize-1 }), faults{damagesLeader: true}, errIndistinguishable},
		"leader hash without a peer":       {mutateProtocol(leaderHash, func(p *protocol) { p.equalPeerCount = 0 }), faults{damagesLeader: true}, errDamagedOutput},
		"leader hash before the commit":    {mutateProtocol(leaderHash, func(p *protocol) { p.entryCopyCount = 2 }), faults{maxAbsentCount: 2}, errLostEntry},
		"stored hashes, damaged follower":  {storedHashes, faults{damagesFollower: true, maxAbsentCount: 2}, errIndistinguishable},
		"stored hashes, damaged file":      {storedHashes, faults{damagesFile: true, maxAbsentCount: 2}, errIndistinguishable},
		"marked entry":                     {markedEntry, allFaults, nil},
		"marks of the committing majority": {mutateProtocol(markedEntry, func(p *protocol) { p.storedHashCount = majority - 1 }), allFaults, errIndistinguishable},
		"marks in a separate file":         {mutateProtocol(markedEntry, func(p *protocol) { p.usesSeparateFile = true }), allFaults, errIndistinguishable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := test.protocol.checkObligations(test.faults)
			t.Log(err)
			if !errors.Is(err, test.expected) {
				t.Errorf("the result differs from the expected %v", test.expected)
			}
		})
	}
}

// A replay that differs from the leader's hash then shows a defect, but the simplest rule does not rely on a single witness.
func TestLeaderHashWouldSufficeIfLeadersHadNoDamage(t *testing.T) {
	withoutLeader := allFaults
	withoutLeader.damagesLeader = false
	if err := leaderHash.checkObligations(withoutLeader); !errors.Is(err, errWrongRecovery) {
		t.Errorf("the result is %v, expected only that %v", err, errWrongRecovery)
	}
}
