package read

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestReadOfSeveralGroupsTakesOneRoundTripAndOneEntry(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, 7*messageDelay/2)
	if f.snapshot == nil {
		t.Errorf("the read has no snapshot after %v", 7*messageDelay/2)
	}
	f.expectSnapshot(presentTimestamp, 100, 100)
	for index := range accounts {
		if g := &f.groups[index]; g.clock != presentTimestamp || g.readIndexCount+len(g.server.sessions)+g.server.itemCount > 0 {
			t.Errorf("group %d has the clock %d, %d read indexes, %d sessions and %d items, expected %d and none",
				index, g.clock, g.readIndexCount, len(g.server.sessions), g.server.itemCount, presentTimestamp)
		}
	}
}

func TestReadOfOneGroupWithoutHomesNeedsNoEntry(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts[1:], 0)
	f.expectSnapshot(20, 100)
	if g := &f.groups[1]; g.clock != 20 || g.readIndexCount != 1 {
		t.Errorf("the group has the clock %d and %d read indexes, expected 20 and 1", g.clock, g.readIndexCount)
	}
}

func TestReadAddsOnlyTheChangesAtOrBelowItsTimestamp(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, sampleDelay)
	f.groups[0].commitChange(-5, presentTimestamp)
	f.groups[1].commitChange(1, presentTimestamp+1)
	f.expectSnapshot(presentTimestamp, 95, 100)
}

// The first sample of group 0 serves the second pass, although the group has gone beyond its timestamp too.
func TestReadIsRepeatedAtTheTimestampOfTheLatestSample(t *testing.T) {
	f := newFixture(t)
	f.groups[1].commitChange(1, 50)
	f.startRead(accounts, sampleDelay)
	f.owner.commitChange(5, 45)
	f.owner.commitChange(1000, 51)
	f.expectSnapshot(50, 105, 101)
}

func TestReadIncludesAnEntryThatHadCommittedButWasNotApplied(t *testing.T) {
	f := newFixture(t)
	f.owner.commitIndex = f.owner.appliedIndex + 1
	f.startRead(accounts, sampleDelay)
	f.owner.commitChange(5, 50)
	f.owner.commitChange(1000, 51)
	f.expectSnapshot(50, 105, 100)
}

func TestClockOfCoordinatorRaisesNoOwnerFarAhead(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		f := newFixture(t)
		f.coordinatorOffset = offset.Microseconds()
		f.startRead(accounts, 0)
		f.expectSnapshot(max(20, f.getTime()+min(offset, maxCoordinatorLead).Microseconds()), 100, 100)
	}
}

func TestDeposedOrUnconfirmedOwnerReturnsNoValue(t *testing.T) {
	for _, addresses := range [][][]byte{accounts[:1], accounts} {
		f := newFixture(t)
		f.owner.isDeposed = true
		f.startRead(addresses, readTimeout)
		f.expectUnavailable("cannot reach a majority")

		f = newFixture(t)
		f.owner.server.config.AwaitConfirmation = func(done func(bool)) { f.loop.After(5*messageDelay, func() { done(false) }) }
		f.startRead(addresses, readTimeout)
		f.expectUnavailable(leaderChangeFailure)
	}
}

func TestReadRestartsAfterALeaderChange(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, sampleDelay)
	f.groups[0].server.Close()
	f.groups[0].server = NewServer(f.groups[0].server.config)
	f.groups[0].commitChange(5, 40)
	f.expectSnapshot(40, 105, 100)
}

func TestReadProbesAGroupWithoutLeader(t *testing.T) {
	f := newFixture(t)
	f.groups[1].hasLeader = false
	f.startRead(accounts, readTimeout)
	f.expectUnavailable("group 1 cannot serve the read: it has no reachable leader")
	if f.groups[0].probeCount != 0 || f.groups[1].probeCount == 0 {
		t.Errorf("the groups got %d and %d probes, expected them only for group 1",
			f.groups[0].probeCount, f.groups[1].probeCount)
	}
}

func TestReadProbesAGroupWhosePresumedLeaderRefuses(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, 0)
	id := slices.Collect(maps.Keys(f.coordinator.attempts))[0]
	f.coordinator.ReceiveReply(1, &peerpb.ReadReply{Id: id, Failure: ErrNoLeader.Error()})
	f.expectSnapshot(presentTimestamp, 100, 100)
	if f.groups[1].probeCount != 1 {
		t.Errorf("group 1 got %d probes, expected 1", f.groups[1].probeCount)
	}
}

func TestReadOfValuesThatGrowAfterTheSampleIsLimited(t *testing.T) {
	const valueBytes = 64 << 10
	address := keyspace.NewAddress(keyspace.Map, "values", "0")
	for _, copyCount := range []int{limits.MaxRequestBytes / valueBytes, limits.MaxRequestBytes/valueBytes + 1} {
		f := newFixture(t)
		f.startRead(append(slices.Repeat([][]byte{address}, copyCount), accounts[1]), sampleDelay)
		f.owner.applyEntry(engine.Change{Address: address, Value: make([]byte, valueBytes), Timestamp: 15})
		f.world.RunFor(time.Second)
		if copyCount*valueBytes > limits.MaxRequestBytes {
			if f.err.GetCode() != request.InvalidArgument {
				t.Errorf("%d copies give the error %v, expected InvalidArgument", copyCount, f.err)
			}
		} else if f.snapshot == nil || len(f.snapshot.Values[0].Stored) != valueBytes {
			t.Errorf("%d copies give no value of %d bytes, and the error %v", copyCount, valueBytes, f.err)
		}
	}
}

func TestRefusedReadClosesItsOtherSessions(t *testing.T) {
	f := newFixture(t)
	address := keyspace.NewAddress(keyspace.Map, "values", "0")
	f.groups[0].data.Put(address, make([]byte, limits.MaxPayloadBytes))
	f.startRead(append(slices.Repeat([][]byte{address}, 200), accounts[1]), time.Second)
	if sessionCount := len(f.groups[1].server.sessions); f.err.GetCode() != request.InvalidArgument || sessionCount > 0 {
		t.Errorf("the error is %v with %d open sessions, expected InvalidArgument with none", f.err, sessionCount)
	}
}
