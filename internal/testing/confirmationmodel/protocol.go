package confirmationmodel

const (
	groupSize  = 5
	majority   = 3
	leaderSlot = 0
)

// hash is a state hash after the entry. The zero value is none.
type hash uint8

const (
	correctHash hash = iota + 1
	damagedHash
	defectiveReplayHash
)

// protocol is a rule for releasing an output. A count of zero omits its condition.
type protocol struct {
	// logsLeaderHash makes the leader apply the entry first, and write its own hash into it.
	logsLeaderHash bool
	// A later entry may confirm a hash of the leader and confirmingPeerCount followers, or of confirmingFollowerCount followers.
	logsConfirmation                             bool
	confirmingPeerCount, confirmingFollowerCount int
	// storesHash makes each follower store its hash with the entry. With logsLeaderHash it stores only a mark that the two are equal.
	storesHash bool
	// usesSeparateFile puts that into a file whose damage leaves the log usable.
	usesSeparateFile bool

	// An output waits for these numbers of disks with the entry, of followers with the leader's hash, and of disks that have that
	// hash in a confirmation or as a follower's stored hash.
	entryCopyCount, equalPeerCount, confirmationCopyCount, storedHashCount int
}

// replica has the progress of one node. All fields but hasApplied are on its disk.
type replica struct {
	hasApplied, hasEntry, hasConfirmation bool
	storedHash                            hash
}

type state struct {
	replicas [groupSize]replica
	// hashes has the result of each replica's first application.
	hashes [groupSize]hash
	// confirmedHash is that of the proposed confirmation.
	confirmedHash hash
	hasOutput     bool
}

func (s *state) countReplicas(matches func(slot int, r replica) bool) (count int) {
	for slot, r := range s.replicas {
		if matches(slot, r) {
			count++
		}
	}
	return count
}

func (s *state) countFollowersWith(expected hash) int {
	return s.countReplicas(func(slot int, r replica) bool {
		return slot != leaderSlot && r.hasApplied && s.hashes[slot] == expected
	})
}

// listSuccessors returns the states that one step of a replica can lead to.
func (p *protocol) listSuccessors(s state) (successors []state) {
	addSuccessor := func(isEnabled bool, change func(*state)) {
		if isEnabled {
			next := s
			change(&next)
			successors = append(successors, next)
		}
	}
	leaderHash, hasLeaderApplied := s.hashes[leaderSlot], s.replicas[leaderSlot].hasApplied
	isProposed := hasLeaderApplied || !p.logsLeaderHash
	for slot, r := range s.replicas {
		addSuccessor(isProposed || slot == leaderSlot, func(next *state) { next.replicas[slot].hasApplied = true })
		addSuccessor(isProposed, func(next *state) { next.replicas[slot].hasEntry = true })
		addSuccessor(r.hasEntry && s.confirmedHash != 0, func(next *state) { next.replicas[slot].hasConfirmation = true })
		mayStore := p.storesHash && slot != leaderSlot && r.hasApplied && r.hasEntry && (!p.logsLeaderHash || s.hashes[slot] == leaderHash)
		addSuccessor(mayStore, func(next *state) { next.replicas[slot].storedHash = s.hashes[slot] })
	}
	for _, candidate := range []hash{correctHash, damagedHash} {
		followerCount := s.countFollowersWith(candidate)
		hasWitnesses := followerCount >= p.confirmingFollowerCount || hasLeaderApplied && candidate == leaderHash && followerCount >= p.confirmingPeerCount
		addSuccessor(p.logsConfirmation && s.confirmedHash == 0 && hasWitnesses, func(next *state) { next.confirmedHash = candidate })
	}
	addSuccessor(hasLeaderApplied && p.mayRelease(&s), func(next *state) { next.hasOutput = true })
	return successors
}

func (p *protocol) mayRelease(s *state) bool {
	leaderHash := s.hashes[leaderSlot]
	return s.countReplicas(func(_ int, r replica) bool { return r.hasEntry }) >= p.entryCopyCount &&
		s.countFollowersWith(leaderHash) >= p.equalPeerCount &&
		s.countReplicas(func(_ int, r replica) bool { return r.hasConfirmation && s.confirmedHash == leaderHash }) >= p.confirmationCopyCount &&
		s.countReplicas(func(_ int, r replica) bool { return r.storedHash == leaderHash }) >= p.storedHashCount
}

// listStates returns all states that p can reach with the given hashes, those with the fewest steps first.
func (p *protocol) listStates(hashes [groupSize]hash) []state {
	states := []state{{hashes: hashes}}
	isListed := map[state]bool{states[0]: true}
	for index := 0; index < len(states); index++ {
		for _, next := range p.listSuccessors(states[index]) {
			if !isListed[next] {
				isListed[next], states = true, append(states, next)
			}
		}
	}
	return states
}
