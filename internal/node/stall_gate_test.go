package node

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/eventloop"
	"github.com/gendry-freight/reprise/internal/replica"
)

func TestCallsEndWhenADeposedLeaderIsStalled(t *testing.T) {
	n, running := &node{}, &instance{loop: eventloop.New(), stalls: newStallGate()}
	n.instance.Store(running)
	stopped := make(chan error)
	go func() { stopped <- running.loop.Run(t.Context(), func() {}) }()
	t.Cleanup(func() { <-stopped })
	call := func(start func(done func(bool, *reprisev1.Error))) error {
		_, err := callReplica(t.Context(), n, outcomeUnknown, func(_ *replica.Replica, done func(bool, *reprisev1.Error)) { start(done) })
		return err
	}
	hasCode := func(err error, code reprisev1.ErrorCode) bool {
		refusal, isRefusal := errors.AsType[*reprisev1.Error](err)
		return isRefusal && refusal.Code == code
	}
	answer := func(done func(bool, *reprisev1.Error)) { done(true, nil) }

	if err := call(func(func(bool, *reprisev1.Error)) { running.stalls.setStalled(true) }); !hasCode(err, outcomeUnknown) {
		t.Errorf("a call in progress ends with %v, expected an unknown outcome", err)
	}
	if err := call(answer); !hasCode(err, notLeader) {
		t.Errorf("a call during the stall ends with %v, expected a refusal", err)
	}
	if status, _ := (backend{n}).GetNodeStatus(t.Context()); status.GetReason() != stallReason {
		t.Errorf("the status during the stall is %v, expected its cause", status)
	}
	running.stalls.setStalled(false)
	if err := call(answer); err != nil {
		t.Errorf("a call after the stall ends with %v", err)
	}
}
