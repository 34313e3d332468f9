package endtoend

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestOperatorListsAndDeletesBufferedMessages(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	keys := []string{h.findName("key", 0), h.findName("key", 1)}
	var surplus []client.Message
	for index := range 2500 {
		message := newProofFrom("surplus", keys[index%2])
		message.ID = fmt.Sprint("surplus-", index)
		surplus = append(surplus, message)
	}
	h.programs.sendAll(surplus...)
	h.programs.sendAll(newProofFrom("carrier", keys[0]), newProofFrom("carrier", keys[1]))

	var listedIDs []string
	request := &reprisev1.ListMessagesRequest{Filter: &reprisev1.MessageFilter{Sender: "surplus"}, PageSize: 300}
	for hasMore := true; hasMore; hasMore = request.Cursor != "" {
		page, err := h.client.ListMessages(t.Context(), request)
		h.requireNoError(err)
		for _, message := range page.Messages {
			listedIDs = append(listedIDs, message.Id)
		}
		request.Cursor = page.Cursor
	}
	slices.Sort(listedIDs)
	if count := len(listedIDs); count != len(surplus) || len(slices.Compact(listedIDs)) != count {
		t.Fatalf("the pages have %d messages, expected %d different ones", count, len(surplus))
	}
	if err := h.client.DeleteMessages(t.Context(), &reprisev1.DeleteMessagesRequest{Group: 2}); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("a deletion in an unknown group returned %v", err)
	}

	h.requireCommand(true, "the TTL", "message", "list", "--id", "surplus-7")
	h.requireCommand(true, "Listed messages: 1251,", "message", "list", "--key", keys[1], "--limit", "0")
	h.requireCommand(true, "Listed messages: 1,", "message", "list", "--group", "0", "--sender", "carrier")
	h.requireCommand(false, "channel", "message", "delete")
	h.requireCommand(false, "--sender must not be empty", "message", "delete", "--channel", "proofs", "--sender", "")
	h.requireCommand(true, "Deleted messages: 0,", "message", "delete", "--channel", "proofs", "--older-than", "1h")
	h.requireCommand(true, "Deleted messages: 0,", "message", "delete", "--topic", "proofs")
	h.requireCommand(true, "Deleted messages: 2500,", "message", "delete", "--channel", "proofs", "--sender", "surplus")

	h.changeGroup(1, h.cluster.Kill)
	h.requireNoError(h.cluster.Recover())
	h.programs.sendAll(surplus[:2]...) // They are duplicates.
	h.requireCommand(true, "Listed messages: 2,", "message", "list")
	receiver := newWaiter("receiver", "receive", 0, keys...)
	h.programs.startAll(receiver)
	h.requireResults("carrier,carrier", receiver)
}

func TestDeletionOfMovedMessagesFails(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	key := h.findName("key", 0)
	h.programs.sendAll(newProofFrom("surplus", key))
	page, err := h.client.ListMessages(h.ctx, &reprisev1.ListMessagesRequest{})
	h.requireNoError(err)
	h.requireCommand(true, "", "cluster", "move", fmt.Sprint(keyspace.GetTransactionShard(key)), "1")
	deletion := &reprisev1.DeleteMessagesRequest{Sequences: []uint64{page.Messages[0].Sequence}, ShardMapEpoch: &page.ShardMapEpoch}
	if err := h.client.DeleteMessages(h.ctx, deletion); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the deletion of a moved message returned %v, expected %v", err, client.ErrOutcomeUnknown)
	}
	h.requireCommand(true, "Deleted messages: 1,", "message", "delete", "--channel", "proofs")
}
