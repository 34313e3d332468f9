package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestProgramMessagesStayWithinTheBufferLimit(t *testing.T) {
	// A group refuses every client once its buffer has maxBufferBytes. Each batch of messages has about a quarter of that.
	const memoryBytes, maxBufferBytes, batchCount, batchSize, ttl = 1 << 20, 128 << 10, 20, 64, 10 * time.Second
	label := strings.Repeat("x", 250)
	runSchedule(t, "", simulator.Options{MemoryBytes: memoryBytes}, func(s *scenario) {
		getBufferBytes := func() int { return s.Checker.GetState(0).GetUsage().MessageBytes }
		for batch := range batchCount {
			request := &reprisev1.SubmitRequest{}
			for index := range batchSize {
				message := newMessage(script.JobsChannel, "unused", fmt.Sprint(batch, "-", index))
				message.Sender, message.TtlMs, message.Payload = fmt.Sprint("sender-", batch), ttl.Milliseconds(), simulator.NewPayload(label)
				request.Sends = append(request.Sends, message)
			}
			s.waitForResults(s.submitOnce(s.WaitForLeader(0), request))
			s.World.RunFor(settleTime)
		}
		clientBytes := getBufferBytes()
		s.require(clientBytes > 0 && clientBytes <= 2*maxBufferBytes, "clients have buffered %d bytes, expected 1 to %d", clientBytes, 2*maxBufferBytes)
		s.World.RunFor(ttl + settleTime)
		s.require(getBufferBytes() == 0, "the buffer has %d bytes after the TTL, expected 0", getBufferBytes())

		send := script.Instruction{Kind: script.KindSend, Amount: 1, Duration: ttl, Sources: []script.Source{{Key: "unused", Label: label}}}
		// The programs send one after another, so each but the first few finds the buffer full.
		const interval = 100 * time.Millisecond
		sends := slices.Repeat([]script.Instruction{send}, batchSize)
		for batch := range batchCount {
			s.startScript(0, append([]script.Instruction{newSelect(time.Second+time.Duration(batch)*interval, script.Source{Key: "empty"})}, sends...)...)
		}
		s.World.RunFor(2*time.Second + batchCount*interval)
		programBytes := getBufferBytes()
		s.require(programBytes > 0 && programBytes <= 2*maxBufferBytes,
			"programs have buffered %d bytes and clients %d, expected 1 to %d", programBytes, clientBytes, 2*maxBufferBytes)
		s.WaitUntil("all programs have ended", func() bool { return s.Checker.GetState(0).GetUsage().OpenTransactionCount == 0 })
		s.World.RunFor(ttl)
	})
}
