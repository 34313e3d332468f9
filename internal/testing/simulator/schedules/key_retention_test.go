package schedules

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestFastClockDoesNotEndTheKeyRetention(t *testing.T) {
	const keyRetention = 20 * time.Second
	const statusOK, statusUnknown = programpb.ChoiceStatus_CHOICE_STATUS_OK, programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
	for name, test := range map[string]struct {
		isInherited, serviceRecovers, nodesReturn bool
		expected                                  programpb.ChoiceStatus
	}{
		"retried":               {serviceRecovers: true, expected: statusOK},
		"expired":               {expected: statusUnknown},
		"inherited and retried": {isInherited: true, serviceRecovers: true, nodesReturn: true, expected: statusOK},
		"inherited and expired": {isInherited: true, serviceRecovers: true, expected: statusUnknown},
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			s.FetchFaults.KeyRetention, s.FetchFaults.HTTPStatus = keyRetention, http.StatusServiceUnavailable
			s.Checker.HasKeyRetention = true
			stopped := s.restartAfterOutage([]time.Duration{0, 0, 2 * time.Hour})
			startTime := s.World.Now()
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
				age := s.World.Now() - startTime
				s.require(stage != simulator.FetchSending || age < keyRetention+100*time.Millisecond, "an attempt starts after %v", age)
			}
			id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
			s.World.RunFor(time.Second)
			if test.isInherited {
				leader := s.WaitForLeader(0)
				stopNodes(leader)
				restartNodes(leader)
				s.World.RunFor(5 * time.Second)
			}
			if test.serviceRecovers {
				s.FetchFaults.HTTPStatus = 0
			}
			if test.nodesReturn {
				restartNodes(stopped...)
			} else {
				defer restartNodes(stopped...)
			}
			status := s.waitForFirstChoice(id).Status
			age := s.World.Now() - startTime
			s.require(status == test.expected && (status == statusOK || age >= keyRetention), "the fetch ends with %v after %v", status, age)
		})
	}
}

func TestSharedRefusalDoesNotStartTheKeyRetention(t *testing.T) {
	const keyRetention = 20 * time.Second
	for name, sharedStatus := range map[string]int{"own connection": 0, "shared connection": http.StatusUnauthorized} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			s.Checker.HasKeyRetention = true
			s.FetchFaults = simulator.FetchFaults{KeyRetention: keyRetention, HTTPStatus: http.StatusUnauthorized}
			s.FetchFaults.SurplusHTTPStatus = sharedStatus // It equals the service's own reply.
			id := s.startIdempotentFetch(0)
			s.World.RunFor(2 * keyRetention)
			s.FetchFaults = simulator.FetchFaults{KeyRetention: keyRetention}
			status := s.waitForFirstChoice(id).Status
			s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v after only 401 replies, expected OK", status)
		})
	}
}
