package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// The link transmits each value in valueDuration, which models 50 kB at 2 MB/s, so the reads need half its bandwidth. A
// reset loses the frames that have not arrived completely, and the next handshake takes one round trip.
func TestRepeatedReadsDoNotCongestASlowLink(t *testing.T) {
	const linkDelay, valueDuration = 30 * time.Millisecond, 25 * time.Millisecond
	const readInterval, readCount = 50 * time.Millisecond, 160
	for _, period := range []time.Duration{time.Hour, 330 * time.Millisecond} {
		runSchedule(t, period.String(), simulator.Options{GroupCount: 2}, func(s *scenario) {
			account, coordinator := s.createAccount(1, 100), s.WaitForLeader(0)
			leaders, startTime := listIDs(coordinator, s.WaitForLeader(1)), s.World.Now()
			for index := range time.Duration(50) {
				s.World.After(index*period, func() { s.World.RecordDisconnect(leaders[0], leaders[1]) })
			}
			transmissionEndTimes := map[platform.NodeID]time.Duration{}
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				if !slices.Contains(leaders, message.From) || !slices.Contains(leaders, message.To) {
					return true
				}
				now := s.World.Now()
				connectTime := now - (now-startTime)%period
				endTime := max(now, connectTime+2*linkDelay, transmissionEndTimes[message.From])
				for _, reply := range decodeFrame(message).ReadReplies {
					endTime += time.Duration(len(reply.Values)) * valueDuration
				}
				transmissionEndTimes[message.From] = min(endTime, connectTime+period)
				if endTime+linkDelay < connectTime+period {
					s.World.After(endTime+linkDelay-now, func() { s.World.Deliver(message) })
				}
				return false
			})
			defer s.World.SetMessageFilter(nil)
			var results []*read
			for range readCount {
				s.World.RunFor(readInterval)
				results = append(results, s.readOnce(coordinator, account))
			}
			failures := slices.DeleteFunc(results, func(result *read) bool { return s.waitForRead(result).err == nil })
			if len(failures) > 0 {
				s.t.Fatalf("%d of %d reads failed, the first with: %v", len(failures), readCount, failures[0].err)
			}
		})
	}
}
