package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// leaseContextPrefix begins the context of a read index that renews the lease. The monotonic time of the request
	// follows. It is longer than the context of a readBatch.
	leaseContextPrefix = "lease at "
	// leaseRoundTrips is the duration of a lease in round trips to a majority, within the limits of the Config.
	leaseRoundTrips = 4
	// roundTripSampleCount renewals span about half a second.
	roundTripSampleCount = 3
)

// leaseState tells a leader when no earlier one has a valid lease; see platform.Lease.IsExclusive.
//
// A lease counts from the request of a read index, and needs its confirmation by a majority. Each heartbeat names the
// longest lease that it can confirm. A node that answers it grants the sender a longer period, from a later moment. Each
// vote reports the remainder of the voter's grants, and the voters of a new leader include a member of that majority. So
// an earlier lease has ended once the longest reported grant to its holder has, or once the holder has responded in the
// new term, which it does only after revoking its lease. Nothing else counts as evidence, in particular no closed connection.
type leaseState struct {
	// own is nil unless this node leads. Each term has a new one.
	own             *platform.Lease
	nextRenewalTime time.Duration
	// renewals holds the unconfirmed requests, the oldest first.
	renewals []leaseRenewal
	// roundTrips are the delays of the last confirmations, the latest first. The shorter of the first two counts for the
	// lease, so a pause extends none.
	roundTrips [roundTripSampleCount]time.Duration
	// grantEndTimes and responseTerms are indexed by slot. The latter holds the highest term of a response.
	grantEndTimes [platform.GroupSize]time.Duration
	responseTerms [platform.GroupSize]uint64
	// holderEndTimes holds, by slot, the end of the longest grant that a voter for this node has reported.
	holderEndTimes [platform.GroupSize]time.Duration
}

type leaseRenewal struct {
	requestTime, duration time.Duration
	wallTime              time.Time
}

func (c *Config) getMinLeaseDuration() time.Duration { return c.ElectionTimeout * 5 / 6 }

// getMaxLeaseDuration is what a restarted node must assume to have granted. Renewals overlap, so such a lease has no gap
// at any round trip below the election timeout, beyond which a new leader fails its first quorum check.
func (c *Config) getMaxLeaseDuration() time.Duration { return 2 * c.getMinLeaseDuration() }

// assumeEarlierGrants accounts for the heartbeats that this node may have answered before it restarted.
func (n *Node) assumeEarlierGrants() {
	for slot := range platform.GroupSize {
		n.grantLease(slot, n.config.getMaxLeaseDuration())
	}
}

// grantLease allows the rates of two monotonic clocks to differ by 10%.
func (n *Node) grantLease(slot int, duration time.Duration) {
	n.lease.grantEndTimes[slot] = max(n.lease.grantEndTimes[slot], n.stage.Now()+duration*11/10)
}

// listGrantRemainders returns RaftMessage.GrantRemainders.
func (n *Node) listGrantRemainders() (remainders []int64) {
	for _, endTime := range n.lease.grantEndTimes {
		remainders = append(remainders, int64(max(0, endTime-n.stage.Now())))
	}
	return remainders
}

// getRequestedDuration returns RaftMessage.LeaseDuration.
func (l *leaseState) getRequestedDuration() (duration time.Duration) {
	for _, renewal := range l.renewals {
		duration = max(duration, renewal.duration)
	}
	return duration
}

// trackLeases is called for each message before Raft sees it.
func (n *Node) trackLeases(slot int, message *consensuspb.RaftMessage) {
	l := &n.lease
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat:
		if message.Term >= n.hardState.term {
			n.grantLease(slot, time.Duration(message.LeaseDuration))
		}
	case raftpb.MsgVoteResp:
		for holder, remainder := range message.GrantRemainders {
			l.holderEndTimes[holder] = max(l.holderEndTimes[holder], n.stage.Now()+time.Duration(remainder))
		}
		fallthrough
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		l.responseTerms[slot] = max(l.responseTerms[slot], message.Term)
	}
}

// replaceLease is called when the term or the leader changes, before any message of the new term is sent.
func (n *Node) replaceLease() {
	l := &n.lease
	if l.own != nil {
		l.own.SetExpiryTime(0, time.Time{})
	}
	l.own, l.nextRenewalTime, l.renewals, l.roundTrips = nil, 0, nil, [roundTripSampleCount]time.Duration{}
	if n.isLeader() {
		l.own = platform.NewLease(n.stage)
	}
}

func (n *Node) hasEarlierLeaseHolder() bool {
	l := &n.lease
	for slot, term := range l.responseTerms {
		if slot != n.config.Self.Slot && term < n.hardState.term && n.stage.Now() < max(l.holderEndTimes[slot], l.grantEndTimes[slot]) {
			return true
		}
	}
	return false
}

// maintainLease ends the wait for earlier leases, and requests the renewal of the own one.
func (n *Node) maintainLease() {
	l := &n.lease
	if l.own == nil {
		return
	}
	if !l.own.IsExclusive() && !n.hasEarlierLeaseHolder() {
		l.own.MarkExclusive()
	}
	if now := n.stage.Now(); now >= l.nextRenewalTime {
		minDuration := n.config.getMinLeaseDuration()
		duration := min(max(minDuration, leaseRoundTrips*slices.Min(l.roundTrips[:2])), n.config.getMaxLeaseDuration())
		l.nextRenewalTime = now + minDuration/4
		l.renewals = append(l.renewals, leaseRenewal{requestTime: now, duration: duration, wallTime: n.stage.WallTime()})
		n.sendReadIndex(binary.LittleEndian.AppendUint64([]byte(leaseContextPrefix), uint64(now)))
	}
}

func (n *Node) confirmLease(states []raft.ReadState) {
	l := &n.lease
	for _, state := range states {
		encodedTime, isRenewal := bytes.CutPrefix(state.RequestCtx, []byte(leaseContextPrefix))
		for isRenewal && len(l.renewals) > 0 && l.renewals[0].requestTime <= time.Duration(binary.LittleEndian.Uint64(encodedTime)) {
			renewal := l.renewals[0]
			copy(l.roundTrips[1:], l.roundTrips[:])
			l.renewals, l.roundTrips[0] = l.renewals[1:], n.stage.Now()-renewal.requestTime
			l.own.SetExpiryTime(renewal.requestTime+renewal.duration, renewal.wallTime.Add(renewal.duration))
		}
	}
}
