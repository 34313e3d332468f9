package endtoend

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/client"
)

func TestMoveGivesNoStageTheMessageOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 2)
	// The contracts and their keys are in all combinations of the groups.
	ids := slices.Concat(listIDsInGroup("contract", 0, 2), listIDsInGroup("contract", 1, 2))
	firstKeys, secondKeys := listIDsInGroup("key", 0, 2), listIDsInGroup("key", 1, 2)
	keys := []string{firstKeys[0], secondKeys[0], firstKeys[1], secondKeys[1]}
	for index, id := range ids {
		c.programs.sendAll(client.Message{ID: "first", Name: "proofs", Key: keys[index : index+1], Consumers: 3})
		c.startTransaction(id, "receive-twice", keys[index])
		c.waitForState(id, "has continued", func(found client.Transaction) bool { return found.Stage == 2 })
		c.waitForDescription(id, keys[index])
	}
	_, err := c.cluster.Resize(c.ctx, 1)
	c.requireNoError(err)
	for index, id := range ids {
		c.programs.sendAll(client.Message{ID: "second", Name: "proofs", Key: keys[index : index+1]})
		c.requireResult(id, `"second"`)
	}
}
