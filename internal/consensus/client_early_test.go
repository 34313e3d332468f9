package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// earlyModel is a follower. A log is the list of its entries' terms, and its first entry has index 1.
type earlyModel struct {
	// leaderLog is the complete log of the present leader, and log the follower's.
	leaderLog, log []uint64
	// state lists the entries that the application has applied, of which commitCount are committed.
	state       []uint64
	commitCount int
	early       earlyEntries
}

const modelLogLength, modelTermCount = 6, 3

func (m earlyModel) getCommitted() logPosition {
	return logPosition{term: m.leaderLog[m.commitCount-1], index: uint64(m.commitCount)}
}

func (m earlyModel) listSuccessors() (successors []earlyModel) {
	addSuccessor := func(change func(*earlyModel)) {
		next := m
		next.log, next.state, next.early.waiting = slices.Clone(m.log), slices.Clone(m.state), slices.Clone(m.early.waiting)
		change(&next)
		successors = append(successors, next)
	}
	matchCount := 0
	for matchCount < len(m.log) && m.log[matchCount] == m.leaderLog[matchCount] {
		matchCount++
	}
	// A new leader keeps any prefix with the committed entries, of its predecessor's log or of the follower's.
	for _, source := range [][]uint64{m.leaderLog, m.log} {
		term := m.leaderLog[modelLogLength-1] + 1
		for count := m.commitCount; term <= modelTermCount && count <= min(len(source), modelLogLength-1); count++ {
			addSuccessor(func(next *earlyModel) {
				next.leaderLog = slices.Concat(source[:count], slices.Repeat([]uint64{term}, modelLogLength-count))
			})
		}
	}
	for _, isAnnounced := range []bool{true, false} {
		addSuccessor(func(next *earlyModel) {
			next.log = slices.Clone(m.leaderLog[:min(matchCount+1, modelLogLength)])
			if isAnnounced && matchCount < modelLogLength {
				next.early.addEntry(entry{logPosition: logPosition{term: m.leaderLog[matchCount], index: uint64(matchCount + 1)}})
			}
		})
	}
	addSuccessor(func(next *earlyModel) {
		if appended, exists := next.early.findNext(m.getCommitted()); exists {
			next.early.last, next.state = appended.logPosition, append(next.state, appended.term)
		}
	})
	if m.commitCount < matchCount {
		addSuccessor(func(next *earlyModel) {
			next.commitCount++
			if committed := next.getCommitted(); next.early.isContradictedBy(committed) {
				next.state, next.early = slices.Clone(m.log[:next.commitCount]), earlyEntries{}
			} else if len(m.state) < next.commitCount {
				next.state = append(next.state, committed.term)
			}
		})
	}
	return successors
}

func TestEarlyEntriesKeepTheCommittedStateInEveryOrderOfEvents(t *testing.T) {
	t.Parallel()
	initial := earlyModel{leaderLog: slices.Repeat([]uint64{1}, modelLogLength), log: []uint64{1}, state: []uint64{1}, commitCount: 1}
	isVisited, maxEarlyCount := map[string]bool{}, 0
	for models := []earlyModel{initial}; len(models) > 0; models = models[1:] {
		m := models[0]
		if !slices.Equal(m.state[:m.commitCount], m.leaderLog[:m.commitCount]) {
			t.Fatalf("the state contradicts the committed entries in %+v", m)
		}
		// The leader counts the hash of a state whose last entry has its own term.
		if m.state[len(m.state)-1] == m.leaderLog[modelLogLength-1] && !slices.Equal(m.state, m.leaderLog[:len(m.state)]) {
			t.Fatalf("the leader would count the hash of another log in %+v", m)
		}
		maxEarlyCount = max(maxEarlyCount, len(m.state)-m.commitCount)
		if key := fmt.Sprint(m); !isVisited[key] {
			isVisited[key] = true
			models = append(models, m.listSuccessors()...)
		}
	}
	if maxEarlyCount != modelLogLength-1 {
		t.Errorf("at most %d entries were applied early in %d states, expected %d", maxEarlyCount, len(isVisited), modelLogLength-1)
	}
}
