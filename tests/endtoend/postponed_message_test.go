package endtoend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
)

// 3 MB of messages that only the later release accepts reach the branches before one step. A valid one follows each.
func TestMessagesOfALaterReleaseDoNotOverflowTheRecordOfManyBranches(t *testing.T) {
	t.Parallel()
	const branchCount, invalidCount = 56, 50
	h := startOrderingCluster(t, getNodeExecutable(), buildLaterOrderingProgram(t))
	var keys []string
	var invalid, valid []client.Message
	for index := range branchCount {
		key := fmt.Sprint("key-", index)
		keys, valid = append(keys, key), append(valid, newProofFrom("valid", key))
		if index < invalidCount {
			message := newProofFrom("invalid", key)
			message.Payload = map[string]string{"Currency": "USD", "Document": strings.Repeat("x", 60000)}
			invalid = append(invalid, message)
		}
	}
	h.programs.sendAll(invalid...)
	h.programs.sendAll(valid...)
	h.requireCommand(true, "", "deploy", buildOrderingProgram(t))
	request := newWaiter("gatherer", "gather", orderingDeadline, keys...)
	h.programs.startAll(request)
	h.requireResults(strings.Repeat(",valid", branchCount)[1:], request)
}
