package intentmodel

// archivePoint records the present state of a group.
func (m *model) archivePoint(group int) {
	m.points[group] = append(m.points[group], cloneState(m.leaders[group].state))
}

// restoreCluster replaces all groups by the latest consistent cut of their points.
func (m *model) restoreCluster() {
	m.checkReads()
	previousCommits := m.listAllCommits()
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for group := range groupCount {
			for m.hasMissingDependency(group) {
				m.points[group], hasChanged = m.points[group][:len(m.points[group])-1], true
			}
		}
	}
	m.events, m.reads, m.deposedLeaders = nil, nil, [groupCount]*leader{}
	for group := range groupCount {
		state := cloneState(m.getLastPoint(group))
		m.beginTerm(state)
		m.points[group] = []*groupState{cloneState(state)}
	}
	m.undoneCommits |= previousCommits &^ m.listAllCommits()
	m.statistics.restoreCount++
}

func (m *model) listAllCommits() (commits transactionSet) {
	for key := range keyCount {
		commits |= m.listCommitsOn(key)
	}
	return commits
}

func (m *model) getLastPoint(group int) *groupState { return m.points[group][len(m.points[group])-1] }

func (m *model) hasMissingDependency(group int) bool {
	for peer, own := range m.getLastPoint(group).streams {
		other := m.getLastPoint(peer)
		if own.receivedCount > len(other.streams[group].outbox) || own.acknowledgedCount > other.streams[group].receivedCount ||
			own.requiredIndex > other.logIndex && !m.mutates(cutIgnoresIntents) {
			return true
		}
	}
	return false
}
