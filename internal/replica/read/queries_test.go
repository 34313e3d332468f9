package read

import (
	"bytes"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
)

// newPreparedFixture has a transaction of the home that is prepared in the owner.
func newPreparedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.owner.prepareTransaction()
	return f
}

func TestReadAddsTheUnappliedCommitsOfAHomeAtOrBelowItsTimestamp(t *testing.T) {
	f := newPreparedFixture(t)
	f.home.sendCommit(5, 15, true)
	f.startRead(accounts, 5*messageDelay/2)
	f.home.sendCommit(7, presentTimestamp, true)
	f.home.sendCommit(1000, presentTimestamp+1, true)
	f.expectSnapshot(presentTimestamp, 112, 100)
	if count := f.home.readIndexCount + f.owner.readIndexCount; count != 0 {
		t.Errorf("the read has used %d read indexes, expected 0", count)
	}
}

func TestReadCountsACommitOnceWheneverItsChunkArrives(t *testing.T) {
	for delay := messageDelay / 2; delay < 6*messageDelay; delay += messageDelay {
		f := newPreparedFixture(t)
		f.home.sendCommit(5, 15, true)
		f.startRead(accounts, delay)
		f.owner.receiveCommit(5, 15)
		f.expectSnapshot(presentTimestamp, 105, 100)
	}
}

func TestReadRaisesTheClockOfAHomeThatHasNotDecided(t *testing.T) {
	f := newPreparedFixture(t)
	f.startRead(accounts[:1], 0)
	f.expectSnapshot(presentTimestamp, 100)
	if f.home.clock != presentTimestamp {
		t.Errorf("the clock of the home is %d, expected %d", f.home.clock, presentTimestamp)
	}
}

func TestReadAsksTheHomeOfAPrepareThatFollowsItsSample(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, sampleDelay)
	f.owner.prepareTransaction()
	f.home.sendCommit(5, 15, true)
	f.expectSnapshot(presentTimestamp, 105, 100)
}

func TestReadIncludesAnEarlierCommitOfAHomeWhoseClockIsAhead(t *testing.T) {
	for name, decideCommit := range map[string]func(*fixture){
		"in the outbox": func(f *fixture) {
			f.home.sendCommit(5, 50, true)
			f.startRead(accounts, 0)
		},
		"acknowledged after the sample": func(f *fixture) {
			f.home.sendCommit(5, 50, true)
			f.startRead(accounts, sampleDelay)
			f.owner.receiveCommit(5, 50)
			f.home.stream.LastAcknowledged = 1
		},
		"not yet applied by the home's leader": func(f *fixture) {
			f.home.commitIndex = 1
			f.startRead(accounts, 5*messageDelay/2)
			f.home.sendCommit(5, 50, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPreparedFixture(t)
			decideCommit(f)
			f.expectSnapshot(50, 105, 100)
		})
	}
}

func TestSecondPassAsksAHomeAgainWhoseClockWasLower(t *testing.T) {
	f := newPreparedFixture(t)
	f.groups[1].commitChange(1, 50)
	f.startRead(accounts, 9*messageDelay/2)
	f.home.sendCommit(5, 45, true)
	f.expectSnapshot(50, 105, 101)
}

func TestReadWaitsForAChunkThatTheAnswerDoesNotExplain(t *testing.T) {
	for name, sendCommit := range map[string]func(home *fakeGroup){
		"no preview": func(home *fakeGroup) { home.sendCommit(5, 15, false) },
		"too large": func(home *fakeGroup) {
			home.sendCommit(5, 15, true)
			home.chunks[0] = append(home.chunks[0], bytes.Repeat([]byte(" "), maxAnswerBytes)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPreparedFixture(t)
			sendCommit(f.home)
			f.home.sendCommit(7, 16, true)
			f.startRead(accounts, 0)
			f.requireWaiting()
			f.owner.receiveCommit(5, 15)
			f.expectSnapshot(presentTimestamp, 112, 100)
		})
	}
}

func TestReadWaitsForACommitThatTheOwnerHasDeferred(t *testing.T) {
	for _, isInInbox := range []bool{false, true} {
		f := newPreparedFixture(t)
		f.home.sendCommit(5, 15, true)
		f.startRead(accounts, sampleDelay)
		f.owner.stream.LastReceived, f.owner.isStreamDeferred, f.owner.hasDeferredCommit = 1, isInInbox, !isInInbox
		f.requireWaiting()
		f.owner.isStreamDeferred, f.owner.hasDeferredCommit = false, false
		f.owner.commitChange(5, 15)
		f.expectSnapshot(presentTimestamp, 105, 100)
	}
}

func TestDeposedOrUnconfirmedHomeDoesNotAnswer(t *testing.T) {
	for _, damageHome := range []func(*fakeGroup){
		func(home *fakeGroup) { home.isDeposed = true },
		func(home *fakeGroup) { home.isDeposed, home.clock = true, presentTimestamp },
		func(home *fakeGroup) { home.server.config.AwaitConfirmation = func(done func(bool)) { done(false) } },
	} {
		f := newPreparedFixture(t)
		damageHome(f.home)
		f.startRead(accounts, 0)
		f.requireWaiting()
	}
}

func TestReadIgnoresTheAnswersToQueriesThatPrecedeIt(t *testing.T) {
	f := newPreparedFixture(t)
	f.holdsAnswers = true
	for index := range 2 {
		f.coordinator.Read(accounts[:1], func(*Snapshot, *request.Error) {})
		f.world.RunFor(5 * messageDelay)
		if index == 0 {
			f.owner.server = NewServer(f.owner.server.config)
		}
	}
	f.home.sendCommit(5, 50, true)
	f.startRead(accounts[:1], sampleDelay)
	f.releaseAnswers()
	f.expectSnapshot(50, 105)
}

func TestConcurrentReadsShareTheirQueries(t *testing.T) {
	const readCount = 100
	f, snapshotCount := newPreparedFixture(t), 0
	for range readCount {
		f.coordinator.Read(accounts, func(snapshot *Snapshot, _ *request.Error) {
			if snapshot != nil {
				snapshotCount++
			}
		})
		f.world.RunFor(minRoundInterval / readCount)
	}
	f.world.RunFor(time.Second)
	if snapshotCount != readCount || f.home.queryCount > 2 {
		t.Errorf("%d reads have ended after %d queries, expected %d after at most 2", snapshotCount, f.home.queryCount, readCount)
	}
}

func TestSilentHomeGetsFewQueries(t *testing.T) {
	const readCount = 400
	f := newPreparedFixture(t)
	f.home.isSilent = true
	for range readCount {
		f.startRead(accounts[:1], time.Millisecond)
	}
	if limit := maxUnansweredQueries + int(readCount*time.Millisecond/silenceTimeout); f.home.queryCount > limit {
		t.Errorf("the home has got %d queries, expected at most %d", f.home.queryCount, limit)
	}
}

func TestTickRepeatsALostQuery(t *testing.T) {
	f := newPreparedFixture(t)
	f.home.isSilent = true
	f.startRead(accounts, 0)
	f.requireWaiting()
	f.home.isSilent = false
	f.owner.server.HandleTick(f.loop.Now())
	f.expectSnapshot(presentTimestamp, 100, 100)
}

func TestReadNeedsNoAnswerOfAHomeWhoseCommitHasArrived(t *testing.T) {
	f := newPreparedFixture(t)
	f.home.isSilent = true
	f.startRead(accounts, sampleDelay+silenceTimeout)
	f.owner.server.HandleTick(f.loop.Now())
	f.requireWaiting()
	f.owner.receiveCommit(5, 50)
	f.owner.server.HandleTick(f.loop.Now())
	f.expectSnapshot(50, 105, 100)
}

func TestQueryIsRepeatedAtTheProbeOfANewLeader(t *testing.T) {
	f := newPreparedFixture(t)
	f.home.isSilent = true
	f.startRead(accounts, 0)
	f.requireWaiting()
	f.home.isSilent = false
	f.owner.server.ReceiveFrame(platform.NodeID{Group: homeGroup}, &peerpb.Frame{Probe: true})
	f.expectSnapshot(presentTimestamp, 100, 100)
}

func TestWaitingSessionKeepsAnAnswerUntilItsChunksAreApplied(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		f := newPreparedFixture(t)
		f.home.sendCommit(5, 15, true)
		f.groups[1].isSilent = true
		f.startRead(accounts, 2*silenceTimeout)
		if isApplied {
			f.owner.receiveCommit(5, 15)
		}
		f.owner.server.HandleTick(f.loop.Now())
		if waitCount := len(f.owner.server.byAge.Peek().waits); (waitCount == 0) != isApplied {
			t.Fatalf("the session has %d waits with isApplied %t", waitCount, isApplied)
		}
		f.groups[1].isSilent, f.groups[1].clock = false, 50
		f.world.RunFor(readResendInterval)
		f.expectSnapshot(50, 105, 100)
	}
}

// The answer of the previous home says nothing about a commit in the next one.
func TestChangeOfTheShardMapRestartsAReadThatAwaitsAHome(t *testing.T) {
	f := newPreparedFixture(t)
	f.holdsAnswers = true
	f.startRead(accounts[:1], 5*messageDelay)
	f.owner.shardMap = keyspace.NewInitialShardMap(1)
	f.owner.applyEntry()
	f.owner.prepareTimestamp = 0
	f.owner.commitChange(5, 50)
	f.releaseAnswers()
	f.expectSnapshot(50, 105)
}

func TestExpiredSessionNamesTheSilentHome(t *testing.T) {
	f := newPreparedFixture(t)
	f.home.isSilent = true
	const tickInterval = 200 * time.Millisecond
	f.startRead(accounts, sessionTimeout+sampleDelay+tickInterval)
	f.owner.server.HandleTick(f.loop.Now())
	f.expectUnavailable("the verdict of group 2")
	if server := f.owner.server; server.itemCount != 0 || server.queries.homes[homeGroup].waits.Len() != 0 {
		t.Errorf("the server keeps %d items and %d waits, expected none", server.itemCount, server.queries.homes[homeGroup].waits.Len())
	}
}
