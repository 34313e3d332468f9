package schedules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestPublicationRefusedByFullBufferReachesRemoteWaiterAfterRetry(t *testing.T) {
	// A group refuses every sender once its buffer has an eighth of memoryBytes.
	const memoryBytes, messageCount, ttl = 1 << 20, 8, 5 * time.Second
	runSchedule(t, "", simulator.Options{GroupCount: 2, MemoryBytes: memoryBytes}, func(s *scenario) {
		source := script.Source{IsTopic: true, Key: s.newName("topic", 1)}
		receiver := s.startSuspended(0, newSelect(0, source), newSelect(waitTimeout, source))
		s.World.RunFor(settleTime)
		for index := range messageCount {
			message := newMessage(script.JobsChannel, s.newName("unused", 1), "buffered")
			message.Sender, message.TtlMs = fmt.Sprint("sender-", index), ttl.Milliseconds()
			message.Payload = simulator.NewPayload(strings.Repeat("x", memoryBytes/8/messageCount))
			result := s.WaitForResult(s.Send(message))
			s.require(result.Error == nil, "message %d is refused with {%v}", index, result.Error)
		}

		publication := newMessage(script.NewsTopic, source.Key, "retried")
		request := &reprisev1.SubmitRequest{Publications: []*reprisev1.MessageRequest{publication}}
		result := s.waitForResults(s.submitOnce(s.WaitForLeader(1), request))[0]
		s.require(result.Error.GetCode() == overloaded && strings.Contains(result.Error.Message, "buffered"),
			"the first attempt has the result {%v}, expected a refusal for buffered messages", result)

		s.World.RunFor(ttl + settleTime)
		result = s.waitForResults(s.submitOnce(s.WaitForLeader(1), request))[0]
		s.require(result.Error == nil && !result.Duplicate, "the retry has the result {%v}, expected its acceptance", result)
		receipts := s.requireReport(receiver).Receipts
		s.require(len(receipts) == 1 && receipts[0].ID == publication.Id, "%s has received %v, expected only %q", receiver, receipts, publication.Id)
	})
}
