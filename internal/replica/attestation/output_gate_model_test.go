package attestation

import (
	"fmt"
	"slices"
	"testing"
)

const modelEntryCount = 3

// gateModel is what the log and the peers of a leader have done, and which outputs have left. Entry i has the hash i.
type gateModel struct {
	appliedIndex uint64
	// The arrays are indexed by entry.
	isReported [modelEntryCount + 1]bool
	// votes is what followers have sent to CountFollowerHash, and loggedHashes what has committed.
	votes                                  [modelEntryCount + 1]modelVote
	loggedHashes                           [modelEntryCount + 1]uint64
	isAnswered, isPaymentSent, isQuoteSent [modelEntryCount + 1]bool
	uncommitted                            []Confirmation
	isClosed                               bool
}

type modelVote struct {
	followerCount int
	hash          uint64
}

const wrongHash = 99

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
				m.loggedHashes[m.uncommitted[0].Index] = m.uncommitted[0].Hash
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
			gate.ReceiveConfirmation(index, wrongHash)
		}})
		for _, vote := range []modelVote{{2, wrongHash}, {3, wrongHash}, {3, index}} {
			events = append(events, modelEvent{fmt.Sprint("vote ", index, vote), func(m *gateModel, gate *OutputGate) {
				if m.votes[index].followerCount == 0 && index > m.appliedIndex {
					m.votes[index] = vote
					for message := range 2 * vote.followerCount {
						gate.CountFollowerHash(message/2, index, vote.hash)
					}
				}
			}})
		}
	}
	return events
}

// checkOutputs requires each output exactly when its rule allows it, so it also finds a needless wait.
func (m *gateModel) checkOutputs() error {
	matchedIndex, loggedIndex := m.appliedIndex, m.appliedIndex
	for m.loggedHashes[loggedIndex] != loggedIndex {
		loggedIndex--
	}
	for matchedIndex > 0 && !m.isReported[matchedIndex] {
		matchedIndex--
	}
	for index := uint64(1); index <= modelEntryCount; index++ {
		if hash := m.loggedHashes[index]; hash != 0 && m.votes[index] != (modelVote{3, hash}) && (hash != index || !m.isReported[index]) {
			return fmt.Errorf("the logged hash of entry %d has too few replicas in %+v", index, *m)
		}
		isLogged, isMatched := index <= loggedIndex, index <= max(matchedIndex, loggedIndex)
		if m.isAnswered[index] != isLogged || m.isPaymentSent[index] != isLogged || m.isQuoteSent[index] != isMatched {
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
		if key := fmt.Sprint(*model, gate.GetUnloggedConfirmation().Index); !isVisited[key] && !model.isClosed {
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
