package replica

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// manualLoop is a platform.Loop that has only a clock.
type manualLoop struct {
	platform.Loop
	now time.Duration
}

func (l *manualLoop) Now() time.Duration { return l.now }

// newTestEnvironment returns the environment of slot 1.
func newTestEnvironment() (environment, *manualLoop) {
	loop := &manualLoop{now: time.Hour}
	return environment{platform.NodeID{Slot: 1}, loop, slog.New(slog.DiscardHandler)}, loop
}

func TestPeerStatusExpires(t *testing.T) {
	env, loop := newTestEnvironment()
	statuses := newPeerStatuses(env)
	statuses.recordStatus(0, &peerpb.Status{
		Voter: true, EchoedMonotonicTime: int64(loop.now - 5*time.Millisecond), EchoDelay: int64(time.Millisecond),
	}, 0)
	sample := attestation.RoundTripSample{SendTime: loop.now - 5*time.Millisecond, Duration: 4 * time.Millisecond}
	loop.now += statusTimeout
	if member := statuses.describeMember(0); member != (attestation.Member{RoundTrip: sample.Duration, LatestSample: sample}) {
		t.Errorf("the member is %+v, expected a healthy one with a round trip of 4 ms", member)
	}
	loop.now++
	if member := statuses.describeMember(0); member.SkipReason != attestation.SkipDown {
		t.Errorf("after statusTimeout the member is %+v, expected SkipDown", member)
	}
}

func TestDivergenceSelectsRebuildOrReload(t *testing.T) {
	const index, ownHash, otherHash = 10, 1, 2
	for name, test := range map[string]struct {
		// peerHashes are those of the slots 0, 2, 3 and 4.
		peerHashes                                 []uint64
		isSlot0Diverged                            bool
		expectsStop, expectsRebuild, expectsReload bool
	}{
		"one peer differs":    {peerHashes: []uint64{otherHash, ownHash, ownHash}},
		"two of three differ": {peerHashes: []uint64{otherHash, otherHash}, expectsReload: true},
		"the majority differs": {
			peerHashes: []uint64{otherHash, otherHash, otherHash}, expectsStop: true, expectsRebuild: true,
		},
		"a lower slot is rebuilt first": {
			peerHashes: []uint64{3, otherHash, otherHash, otherHash}, isSlot0Diverged: true, expectsStop: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			env, loop := newTestEnvironment()
			statuses, hasStopped := newPeerStatuses(env), false
			detector := newDivergenceDetector(env, statuses, newAlarmSet(env), func() { hasStopped = true })
			detector.recordOwnHash(index, ownHash)
			loop.now += reloadTimeout
			for i, hash := range test.peerHashes {
				slot := []int{0, 2, 3, 4}[i]
				statuses.recordStatus(slot, &peerpb.Status{
					Voter: true, HistoryComplete: true, EchoedMonotonicTime: int64(loop.now),
					Diverged: slot == 0 && test.isSlot0Diverged, AppliedIndex: new(uint64(index)),
				}, index)
				detector.recordPeerHashes(slot, []*peerpb.StateHash{{Index: index, Hash: hash}})
			}
			err := detector.handleTick()
			isRebuild := errors.Is(err, platform.ErrCorrupt)
			isReload := err != nil && !isRebuild
			if hasStopped != test.expectsStop || isRebuild != test.expectsRebuild || isReload != test.expectsReload {
				t.Errorf("handleTick returned %v with hasStopped = %t, expected %+v", err, hasStopped, test)
			}
		})
	}
}

func TestOnlyAHashThatCoversASnapshotConfirmsIt(t *testing.T) {
	const correctHash, damagedHash = 7, 8
	for _, test := range []struct {
		name                    string
		snapshotHash, peerIndex uint64
		isReceivingSnapshot     bool
		expected                []error
	}{
		{"same index", correctHash, 1, false, []error{nil}},
		{"later index", correctHash, 2, false, []error{nil}},
		{"damage after the audit", damagedHash, 2, false, []error{snapshot.ErrCanceled}},
		{"other hash", damagedHash, 1, false, nil},
		{"incoming snapshot", correctHash, 0, true, []error{snapshot.ErrCanceled}},
	} {
		confirmation := newSnapshotConfirmation(func(index, hash uint64) bool {
			return index == test.peerIndex && hash == correctHash
		})
		var results []error
		confirmation.awaitFullAudit(func(error) {
			confirmation.awaitConfirmation(1, test.snapshotHash, func(err error) { results = append(results, err) })
		})
		confirmation.recordFullAudit(1, correctHash)
		confirmation.recordFullAudit(2, correctHash)
		confirmation.checkConfirmation(test.isReceivingSnapshot)
		if !slices.Equal(results, test.expected) {
			t.Errorf("%s: the snapshot ended with %v, expected %v", test.name, results, test.expected)
		}
	}
}

// followerConsensus is the consensusReader of a follower of slot 3.
type followerConsensus struct{ consensusReader }

func (followerConsensus) GetStatus() consensus.Status { return consensus.Status{LeaderSlot: 3} }

func TestFollowerNamesTheLeaderUnlessStateIsLost(t *testing.T) {
	env, _ := newTestEnvironment()
	alarms := newAlarmSet(env)
	follower := newLeadership(env, followerConsensus{}, nil, &shardMapGuard{}, alarms, nil)
	if err := follower.checkServing(); err.GetCode() != request.NotLeader || *err.LeaderSlot != 3 {
		t.Errorf("checkServing returned %+v, expected NotLeader with slot 3", err)
	}
	alarms.raiseAlarm(alarmLostState, permanentAlarmDuration, "lost state")
	if err := follower.checkServing(); err.Message != "lost state" || err.LeaderSlot != nil {
		t.Errorf("checkServing returned %+v, expected the alarm without a slot", err)
	}
}
