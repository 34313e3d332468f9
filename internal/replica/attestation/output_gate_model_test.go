package attestation

import (
	"fmt"
	"slices"
	"testing"
)

const modelEntryCount = 4

// gateModel is what the log and the peers of a leader have done, and which outputs have left. Entry i has the hash i.
type gateModel struct {
	appliedIndex, loggedIndex uint64
	// The arrays are indexed by entry.
	isReported, isMisreported              [modelEntryCount + 1]bool
	isAnswered, isPaymentSent, isQuoteSent [modelEntryCount + 1]bool
	uncommitted                            []Confirmation
	isClosed                               bool
}

type modelEvent struct {
	name string
	run  func(*gateModel, *OutputGate)
}

func listModelEvents() []modelEvent {
	events := []modelEvent{
		{"apply", func(m *gateModel, gate *OutputGate) {
			if m.appliedIndex == modelEntryCount {
				return
			}
			m.appliedIndex++
			index := m.appliedIndex
			gate.HandleApplied(index, index)
			gate.RunIfConfirmed(func() { m.isAnswered[index] = true })
			gate.ReleaseRequest(index, false, func() { m.isPaymentSent[index] = true })
			gate.ReleaseRequest(index, true, func() { m.isQuoteSent[index] = true })
		}},
		{"propose", func(m *gateModel, gate *OutputGate) {
			if len(m.uncommitted) < 2 {
				m.uncommitted = append(m.uncommitted, gate.GetUnloggedConfirmation())
				gate.HandleProposed()
			}
		}},
		{"commit", func(m *gateModel, gate *OutputGate) {
			if len(m.uncommitted) > 0 {
				m.loggedIndex = max(m.loggedIndex, m.uncommitted[0].Index)
				gate.HandleCommitted(m.uncommitted[0], modelEntryCount+1)
				m.uncommitted = m.uncommitted[1:]
			}
		}},
		{"close", func(m *gateModel, gate *OutputGate) {
			m.isClosed = true
			gate.Close()
		}},
	}
	for index := uint64(1); index <= modelEntryCount; index++ {
		events = append(events, modelEvent{fmt.Sprint("report ", index), func(m *gateModel, gate *OutputGate) {
			m.isReported[index] = true
			gate.ReceiveConfirmation(index, index)
		}}, modelEvent{fmt.Sprint("misreport ", index), func(m *gateModel, gate *OutputGate) {
			m.isMisreported[index] = true
			gate.ReceiveConfirmation(index, 0)
		}})
	}
	return events
}

// checkOutputs requires each output exactly when its rule allows it, so it also finds a needless wait.
func (m *gateModel) checkOutputs() error {
	matchedIndex := m.appliedIndex
	for matchedIndex > 0 && !m.isReported[matchedIndex] {
		matchedIndex--
	}
	for index := uint64(1); index <= modelEntryCount; index++ {
		isLogged, isMatched := index <= m.loggedIndex, index <= matchedIndex
		if m.isAnswered[index] != isLogged || m.isPaymentSent[index] != isLogged || m.isQuoteSent[index] != isMatched || isLogged && !isMatched {
			return fmt.Errorf("entry %d has the wrong outputs in %+v", index, *m)
		}
	}
	return nil
}

func TestOutputGateFollowsItsModelInEveryOrderOfEvents(t *testing.T) {
	t.Parallel()
	events, isVisited := listModelEvents(), map[string]bool{}
	for schedules := [][]modelEvent{nil}; len(schedules) > 0; schedules = schedules[1:] {
		model, gate := &gateModel{}, NewOutputGate(modelEntryCount, func() uint64 { return 0 })
		gate.RequireLoggedConfirmations()
		var names []string
		for _, event := range schedules[0] {
			event.run(model, gate)
			names = append(names, event.name)
		}
		if err := model.checkOutputs(); err != nil {
			t.Fatalf("after %q: %v", names, err)
		}
		if key := fmt.Sprint(*model, gate.GetUnloggedConfirmation()); !isVisited[key] && !model.isClosed {
			isVisited[key] = true
			for _, event := range events {
				schedules = append(schedules, append(slices.Clip(schedules[0]), event))
			}
		}
	}
	t.Logf("visited %d states", len(isVisited))
}

func TestConfirmationThatNoReplicaComparesReleasesNothing(t *testing.T) {
	gate := NewOutputGate(1, func() uint64 { return 0 })
	gate.RequireLoggedConfirmations()
	gate.HandleApplied(1, 7)
	gate.RunIfConfirmed(func() { t.Error("the output has left") })
	gate.ReceiveConfirmation(1, 7)
	gate.HandleCommitted(gate.GetUnloggedConfirmation(), 1+MaxConfirmationAge)
}
