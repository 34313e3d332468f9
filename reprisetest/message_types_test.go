package reprisetest_test

import (
	"runtime"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

var (
	bidsOfVersion1    = reprise.NewChannel[map[string]int]("retyped-bids")
	bidsOfVersion2    = reprise.NewChannel[[]int]("retyped-bids")
	noticesOfVersion1 = reprise.NewTopic[string]("retyped-notices")
	noticesOfVersion2 = reprise.NewTopic[order]("retyped-notices")
)

const payloadRefusal = "the message is refused: payload:"

func newReceivingProgram[T any](name string, receiver reprise.Receiver[T]) reprise.Program {
	return reprise.NewProgram(name, func(tx *reprise.Tx, _ struct{}) (T, error) { return receiver.Receive(tx).Value, nil })
}

func TestMessagesAreValidatedWithTheTypeOfTheLatestVersion(t *testing.T) {
	oldKey, newKey := bidsOfVersion1.Key("port"), bidsOfVersion2.Key("port")
	oldBids := map[string]int{"a": 1}
	c := reprisetest.New(t, newReceivingProgram("p", oldKey.Receiver))
	reprisetest.Send(c, oldKey, oldBids)
	c.Start("first", "p", nil).RequireCommit(oldBids)
	requireText(t, reprisetest.TrySend(c, newKey, []int{1}), payloadRefusal)

	oldReceiver := c.Start("old", "p", nil)
	c.Deploy(newReceivingProgram("p", newKey.Receiver))
	reprisetest.Send(c, newKey, []int{1})
	reprisetest.Send(c, newKey, []int{2}) // The old version has executed a step since the deployment.
	oldReceiver.RequireOpen()
	c.Start("new", "p", nil).RequireCommit([]int{1})
	requireText(t, reprisetest.TrySend(c, oldKey, oldBids), payloadRefusal)

	c.Deploy(newReceivingProgram("p", oldKey.Receiver))
	reprisetest.Send(c, oldKey, oldBids)
	oldReceiver.RequireCommit(oldBids)
}

func TestPublicationsAreValidatedWithTheTypeOfTheLatestVersion(t *testing.T) {
	oldKey, newKey := noticesOfVersion1.Key("port"), noticesOfVersion2.Key("port")
	c := reprisetest.New(t, newReceivingProgram("p", oldKey.Receiver))
	c.Deploy(newReceivingProgram("p", newKey.Receiver))
	requireText(t, reprisetest.TryPublish(c, newKey, order{-1}), "quantity: is negative")
	reprisetest.Publish(c, newKey, order{1})
	c.Start("t", "p", nil).RequireCommit(order{1})
	requireText(t, reprisetest.TryPublish(c, oldKey, "closed"), payloadRefusal)
}

func TestMessageMustBeValidAsEachTypeOfOneVersion(t *testing.T) {
	mapKey, sliceKey := bidsOfVersion1.Key("port"), bidsOfVersion2.Key("port")
	c := reprisetest.New(t, newReceivingProgram("map", mapKey.Receiver), newReceivingProgram("slice", sliceKey.Receiver))
	c.Start("1", "map", nil)
	c.Start("2", "slice", nil)
	requireText(t, reprisetest.TrySend(c, mapKey, map[string]int{"a": 1}), payloadRefusal)
	requireText(t, reprisetest.TrySend(c, sliceKey, []int{1}), payloadRefusal)
}

// The Tx of an ended execution has no runtime in which to record a message type.
func TestSendWithEndedTxCausesNoRuntimeError(t *testing.T) {
	var endedTx *reprise.Tx
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		endedTx = tx
		return 0, nil
	})
	c.Start("t", "p", order{}).RequireCommit(0)
	defer func() {
		if err, isRuntimeError := recover().(runtime.Error); isRuntimeError {
			t.Errorf("Send panics with %v, expected it to unwind", err)
		}
	}()
	orders.Key("port").Send(endedTx, order{})
}
