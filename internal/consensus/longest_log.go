package consensus

// Raft elects any node whose log is as long as a majority's. A follower with a longer log would then lose its last
// entries, and has to reload its state if it has applied them (client_early.go). So a pre-candidate withholds the grants
// from Raft until it knows that no reachable peer that can lead has a longer log. Pre-votes affect only liveness, and each
// wait is bounded.

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// These are the waits in heartbeat intervals, from the grants of a majority. The first covers the turns of failover.go. A
// peer with a longer log needs up to three to reach its own timeout, and may then wait for a silent peer.
const (
	silentPeerHeartbeats = 1
	longerLogHeartbeats  = 5
)

// preVoteTally is reset when the term or the leader changes.
type preVoteTally struct {
	// responses holds the latest response of each slot, and withheld the grants, of which an alias adds a second one.
	responses [platform.GroupSize]*consensuspb.RaftMessage
	withheld  []*consensuspb.RaftMessage
	// majorityTime is zero until a majority has granted. isWaiting is set from then until the release.
	majorityTime time.Duration
	isWaiting    bool
}

// startCampaign forgets the responses to an earlier campaign, as Raft does, unless they wait for their release.
func (n *Node) startCampaign(r *raft.RawNode) {
	if !n.preVotes.isWaiting {
		n.preVotes = preVoteTally{}
	}
	_ = r.Campaign()
}

// recordPreVoteResponse reports whether response is a grant that only releasePreVotes may pass to Raft.
func (n *Node) recordPreVoteResponse(slot int, response *consensuspb.RaftMessage) (isWithheld bool) {
	tally, isGrant := &n.preVotes, !response.Reject && response.Term == n.hardState.term+1
	hasLongerLog := response.Reject && response.Term <= n.hardState.term
	// Before the first term, no log has an entry to lose.
	if n.hardState.term == 0 || !isGrant && !hasLongerLog || tally.majorityTime != 0 && !tally.isWaiting {
		return false
	}
	tally.responses[slot] = response
	if isGrant {
		tally.withheld = append(tally.withheld, response)
	}
	if tally.majorityTime == 0 && tally.countGrants() >= platform.Majority {
		tally.majorityTime, tally.isWaiting = n.stage.Now(), true
		n.stage.After(silentPeerHeartbeats*n.config.HeartbeatInterval, n.releasePreVotes)
		n.stage.After(longerLogHeartbeats*n.config.HeartbeatInterval, n.releasePreVotes)
	}
	n.releasePreVotes()
	return isGrant
}

// countGrants includes the node's own.
func (t *preVoteTally) countGrants() int {
	grantCount := 1
	for _, response := range t.responses {
		if response != nil && !response.Reject {
			grantCount++
		}
	}
	return grantCount
}

// getPreVoteWait returns for how long the peer in slot may delay the grants of a majority.
func (n *Node) getPreVoteWait(slot int) time.Duration {
	switch response := n.preVotes.responses[slot]; {
	case slot == n.config.Self.Slot || n.peers[slot].isUnreachable:
	case response == nil && slot != n.election.lastLeaderSlot:
		return silentPeerHeartbeats * n.config.HeartbeatInterval
	case response.GetReject() && response.CanLead:
		return longerLogHeartbeats * n.config.HeartbeatInterval
	}
	return 0
}

// releasePreVotes passes the grants of a majority to Raft, unless a peer is still awaited.
func (n *Node) releasePreVotes() {
	tally := &n.preVotes
	if !tally.isWaiting {
		return
	}
	for slot := range platform.GroupSize {
		if n.stage.Now() < tally.majorityTime+n.getPreVoteWait(slot) {
			return
		}
	}
	grants := tally.withheld
	tally.withheld, tally.isWaiting = nil, false
	for _, grant := range grants {
		if !n.failover.ignoresGrant(grant) && n.acceptsVoteResponse(grant) {
			n.stepRaft(decodeRaftMessage(grant, n.identity.RaftId))
		}
	}
}
