package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// receiveUncertainMessage applies message in group 0, as a chunk of group 1 with MayRepeat.
func (c *cluster) receiveUncertainMessage(message *enginepb.GroupMessage) {
	c.next[0].Chunks = append(c.next[0].Chunks, &enginepb.Chunk{
		Group: 1, Sequence: c.states[0].GetStream(1).LastReceived + 1, MayRepeat: true,
		Content: wire.Encode(&enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{message}}),
	})
	c.applyNext(0)
}

func TestReplyOfParticipantThatIsNotAwaitedIsSkipped(t *testing.T) {
	c := newCluster(t, 2)
	c.withholdDecisions = true
	id := c.findKey("deposit", 0)
	c.startTransaction(id, settlement.DepositProgram, settlement.Deposit{Account: c.findKey("account", 1), Amount: 1}, 0)
	c.runUntilIdle()
	number, _ := c.states[0].FindTransactionNumber(id)
	for _, message := range []*enginepb.GroupMessage{
		{Kind: kindPrepared, Transaction: number, Failure: &enginepb.Failure{Code: abortcode.Overflow}},
		{Kind: kindAborted, Transaction: number},
	} {
		c.receiveUncertainMessage(message)
		if transaction := c.states[0].FindTransaction(number); transaction == nil || !transaction.NeedsDecision() {
			t.Fatalf("%v has ended the transaction", message.Kind)
		}
	}
}

func TestUnsubscribeIsSkippedOnlyForEarlierGeneration(t *testing.T) {
	c := newCluster(t, 2)
	address := keyspace.NewAddress(keyspace.Topic, "arrivals", "voyage")
	for c.states[0].getOwner(address) != 0 {
		address = keyspace.NewAddress(keyspace.Topic, "arrivals", string(address))
	}
	for _, step := range []struct {
		kind          enginepb.GroupMessageKind
		generation    uint64
		expectedCount int
	}{{kindSubscribe, 2, 1}, {kindUnsubscribe, 1, 1}, {kindSubscribe, 2, 1}, {kindUnsubscribe, 2, 0}} {
		c.receiveUncertainMessage(&enginepb.GroupMessage{Kind: step.kind, Topic: &enginepb.TopicMessage{
			Generation: step.generation, Content: &enginepb.MessageContent{Address: address},
		}})
		var list enginepb.Subscribers
		loadRecord(&c.states[0].subscribers, address, &list)
		if len(list.Subscribers) != step.expectedCount {
			t.Fatalf("after %+v the topic has %d subscribers", step, len(list.Subscribers))
		}
	}
}
