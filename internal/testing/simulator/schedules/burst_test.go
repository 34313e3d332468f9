package schedules

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const burstKey = "arrival"

var burstSubscription = script.Instruction{
	Kind: script.KindSelect, Sources: []script.Source{{IsTopic: true, Key: burstKey}},
}

// startBurst starts count transactions in group 0, and returns once all are acknowledged.
func (s *scenario) startBurst(count int, instructions ...script.Instruction) (ids []string) {
	var stream startStream
	for len(ids) < count {
		var starts []*reprisev1.StartRequest
		for range min(1000, count-len(ids)) {
			ids = append(ids, s.newName("burst", 0))
			starts = append(starts, newStart(ids[len(ids)-1], 0, instructions...))
		}
		s.offerStarts(&stream, nil, starts...)
		s.runUntil("the starts are acknowledged", func() bool { return len(stream.acknowledged) == len(ids) })
	}
	return ids
}

func newCancelRequests(ids []string) (requests []*reprisev1.CancelRequest) {
	for _, id := range ids {
		requests = append(requests, &reprisev1.CancelRequest{Id: id})
	}
	return requests
}

func (s *scenario) cancelBurst(ids []string) {
	for part := range slices.Chunk(ids, 1000) {
		s.waitForResults(s.submitOnce(s.FindLeader(0), &reprisev1.SubmitRequest{Cancellations: newCancelRequests(part)}))
	}
}

func (s *scenario) terminateBurst(ids []string) {
	for part := range slices.Chunk(ids, 1000) {
		s.waitForResults(s.submitOnce(s.FindLeader(0), &reprisev1.SubmitRequest{Terminations: newCancelRequests(part)}))
	}
}

func (s *scenario) setTaskDuration(duration time.Duration) {
	for _, node := range s.ListNodes() {
		node.TaskDuration, node.ExecutedTaskCount = duration, 0
	}
}

func TestBurstDrainsAtTheSpeedOfTheWorkers(t *testing.T) {
	const totalDuration = 30 * time.Second
	for name, injectFault := range map[string]func(*scenario){
		"no fault":     func(*scenario) {},
		"leader crash": func(s *scenario) { s.failGroup(0, false) },
		"restart": func(s *scenario) {
			stopNodes(s.ListNodes()...)
			restartNodes(s.ListNodes()...)
		},
	} {
		for _, count := range []int{30, 600} {
			runSchedule(t, fmt.Sprint(name, " ", count), simulator.Options{}, func(s *scenario) {
				ids := s.startBurst(count, burstSubscription)
				// The leader is faster, so that the whole burst waits for the followers.
				s.setTaskDuration(totalDuration / time.Duration(count))
				s.FindLeader(0).TaskDuration /= 20
				s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
				s.World.RunFor(5 * time.Second)
				injectFault(s)
				s.World.RunUntil(func() bool { return s.Checker.GetOutcomeCount(0) == count }, totalDuration+5*time.Second)
				s.require(s.Checker.GetOutcomeCount(0) == count, "%d of %d have ended", s.Checker.GetOutcomeCount(0), count)
				for _, node := range s.ListNodes() {
					// Each of at most two processes executes a transaction once. The rest are validations.
					s.require(node.ExecutedTaskCount <= 2*count+5, "node %v has run %d tasks", node.ID, node.ExecutedTaskCount)
				}
				s.setTaskDuration(0)
				for _, id := range ids {
					s.requireOutcome(id, committed)
				}
			})
		}
	}
}

func TestCommitsResumeBeforeInheritedWorkIsLoaded(t *testing.T) {
	const count, taskDuration, maxOutage = 8000, 500 * time.Microsecond, 3 * time.Second
	for name, createBacklog := range map[string]func(*scenario) []string{
		"fetches": func(s *scenario) []string {
			s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
			return s.startBurst(count, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		},
		"steps": func(s *scenario) []string {
			ids := s.startBurst(count, burstSubscription)
			s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
			s.FindLeader(0).TaskDuration = time.Second
			s.runUntil("all are runnable", func() bool { return !s.Checker.GetState(0).HasBacklog() })
			return ids
		},
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			ids := createBacklog(s)
			s.setTaskDuration(taskDuration)
			crashTime := s.World.Now()
			s.failGroup(0, false)
			s.commitTransactions(0, 1)
			outage := s.World.Now() - crashTime
			s.require(outage <= maxOutage, "a new transaction commits after %v, expected at most %v", outage, maxOutage)
			// The cancellations shorten the test. The last transaction is in the last slice.
			s.setTaskDuration(0)
			s.cancelBurst(ids[:count-1])
			s.FetchFaults.HTTPStatus = 0
			s.requireOutcome(ids[count-1], committed)
		})
	}
}

func TestTransactionInFlightPrecedesTheInheritedBacklog(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		ids := s.startBurst(8000, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		s.World.RunFor(time.Second)
		id := s.startScript(0, s.newTallyCredit(0))
		s.runUntil("the start is committed", func() bool { return s.findOpen(0, id) != nil })
		s.setTaskDuration(500 * time.Microsecond)
		crashTime := s.World.Now()
		s.failGroup(0, false)
		s.requireOutcome(id, committed)
		s.require(s.World.Now()-crashTime <= 3*time.Second, "it commits %v after the crash", s.World.Now()-crashTime)
		s.setTaskDuration(0)
		s.cancelBurst(ids)
	})
}

func TestGroupWithoutProgressRaisesAlarm(t *testing.T) {
	for name, instruction := range map[string]script.Instruction{
		"decision": {Kind: script.KindNow},
		"fetch":    {Kind: script.KindFetch, Key: script.IdempotentEndpoint},
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			isStalled := func() bool {
				return slices.ContainsFunc(s.FindLeader(0).GetReplica().GetReport().Alarms, func(alarm replica.Alarm) bool {
					return alarm.Kind == "stalled"
				})
			}
			s.World.RunFor(20 * time.Second)
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				frame := decodeFrame(message)
				return len(frame.Attestations)+len(frame.FetchAttestations) == 0
			})
			id := s.startScript(0, instruction)
			s.World.RunFor(5 * time.Second)
			s.require(!isStalled(), "the idle time has counted towards the alarm")
			s.World.RunFor(10 * time.Second)
			s.require(isStalled(), "the leader has no alarm")
			s.World.SetMessageFilter(nil)
			s.requireOutcome(id, committed)
			s.World.RunFor(time.Second)
			s.require(!isStalled(), "the alarm outlasts the stall")
		})
	}
}
