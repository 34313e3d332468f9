package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

func listPreparedHomes(state *State, address []byte, timestamp int64) (homes []int) {
	state.VisitPreparedHomes(address, timestamp, func(home int) { homes = append(homes, home) })
	slices.Sort(homes)
	return homes
}

func TestPreparedHomesAreListedOnceFromTheirTimestampOn(t *testing.T) {
	c := newCluster(t, 3)
	c.withholdDecisions = true
	account := c.findKey("account", 0)
	var clocks []int64
	for index, home := range []int{2, 2, 1} {
		c.startTransaction(c.findKey(index, home), settlement.DepositProgram, settlement.Deposit{Account: account, Amount: 1}, 0)
		c.runUntilIdle()
		clocks = append(clocks, c.states[0].GetClock())
	}
	for _, address := range [][]byte{keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account), nil} {
		for timestamp, expected := range map[int64][]int{1: nil, clocks[1]: {2}, math.MaxInt64: {1, 2}} {
			if homes := listPreparedHomes(c.states[0], address, timestamp); !slices.Equal(homes, expected) {
				t.Errorf("%q has the homes %v at %d, expected %v", address, homes, timestamp, expected)
			}
		}
	}
}

func TestPreviewOfACommitNeedsItsPrepare(t *testing.T) {
	c := newCluster(t, 2)
	c.withholdDecisions = true
	id := c.findKey("deposit", 1)
	c.startTransaction(id, settlement.DepositProgram, settlement.Deposit{Account: c.findKey("account", 0), Amount: 7}, 0)
	c.runUntilIdle()
	number, _ := c.states[1].FindTransactionNumber(id)
	requirePreview := func(expectsComplete bool, precedingKind enginepb.GroupMessageKind) {
		t.Helper()
		var total int64
		lastTimestamp, isComplete := c.states[0].PreviewChunk(1, wire.Append(nil, &enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{
			{Kind: precedingKind, Transaction: number, Timestamp: 99}, {Kind: exchange.KindCommit, Transaction: number, Timestamp: 50},
		}}), func(change Change) { total += change.Delta })
		if lastTimestamp != 50 || isComplete != expectsComplete || isComplete && total != 7 {
			t.Errorf("after %v, the preview adds %d at %d with isComplete %t, expected 7 at 50 with %t",
				precedingKind, total, lastTimestamp, isComplete, expectsComplete)
		}
	}
	requirePreview(true, exchange.KindExpire)
	requirePreview(false, exchange.KindUnprepare)
	requirePreview(false, exchange.KindHandover)
	c.certifyTransaction(id)
	requirePreview(false, exchange.KindExpire)
}

func TestDeferredCommitIsFoundByHomeAndTimestamp(t *testing.T) {
	state := New(0, 3)
	for _, outcome := range []exchange.Message{
		{Kind: exchange.KindAbort}, {Kind: exchange.KindCommit, Timestamp: 60}, {Kind: exchange.KindCommit, Timestamp: 50},
	} {
		continuation := tasks.NewContinuation(tasks.RemoteOutcome, outcome.EncodeStored())
		continuation.Group = 2
		state.tasks.DeferContinuation(continuation)
	}
	actual := []bool{state.HasDeferredCommit(1, 50), state.HasDeferredCommit(2, 49), state.HasDeferredCommit(2, 50)}
	if expected := []bool{false, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("HasDeferredCommit returns %v, expected %v", actual, expected)
	}
}
