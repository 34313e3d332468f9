package consensus

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// leaseContextPrefix begins the context of a read index that renews the lease. The monotonic time and the wall
	// time of the request follow. It is longer than the context of a readBatch.
	leaseContextPrefix = "lease at "
	allSlotBits        = 1<<platform.GroupSize - 1
)

// leaseState makes sure that no leader serves while an earlier one has a valid lease.
//
// A lease counts from the request of a read index, and needs its confirmation by a majority. A node that answers a
// heartbeat grants the sender a longer period, from a later moment. Each vote reports the voter's unexpired grants, and
// the voters of a new leader include a member of that majority. The new leader waits until each holder of such a grant
// has responded in the new term, which it does only after revoking its lease, or until any grant has expired.
//
// Grants are shorter than the election timeout, and a leader that transfers its leadership responds at once, so
// neither a failover nor a handover usually waits.
type leaseState struct {
	// own is nil unless this node leads. Each term has a new one.
	own             *platform.Lease
	nextRenewalTime time.Duration
	// grantEndTimes and responseTerms are indexed by slot. The latter holds the highest term of a response.
	grantEndTimes [platform.GroupSize]time.Duration
	responseTerms [platform.GroupSize]uint64
	// holderSlots has the bit 1<<slot for each node that may have a lease of an earlier term until holderEndTime.
	holderSlots   uint32
	holderEndTime time.Duration
}

func (c *Config) getLeaseDuration() time.Duration { return c.ElectionTimeout * 5 / 6 }

// getGrantDuration allows the rates of two monotonic clocks to differ by 10%.
func (c *Config) getGrantDuration() time.Duration { return c.getLeaseDuration() * 11 / 10 }

// assumeEarlierGrants accounts for the heartbeats that this node may have answered before it restarted.
func (n *Node) assumeEarlierGrants() {
	for slot := range platform.GroupSize {
		n.grantLease(slot)
	}
}

func (n *Node) grantLease(slot int) {
	n.lease.grantEndTimes[slot] = n.stage.Now() + n.config.getGrantDuration()
}

func (n *Node) getExpiredGrantSlots() (slots uint32) {
	for slot, endTime := range n.lease.grantEndTimes {
		if n.stage.Now() >= endTime {
			slots |= 1 << slot
		}
	}
	return slots
}

// trackLeases is called for each message before Raft sees it.
func (n *Node) trackLeases(slot int, message *consensuspb.RaftMessage) {
	switch messageType := raftpb.MessageType(message.Type); messageType {
	case raftpb.MsgHeartbeat:
		if message.Term >= n.hardState.term {
			n.grantLease(slot)
		}
	case raftpb.MsgVoteResp, raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		n.lease.responseTerms[slot] = max(n.lease.responseTerms[slot], message.Term)
		if messageType == raftpb.MsgVoteResp && !message.Reject && !n.isLeader() {
			n.lease.holderSlots |= allSlotBits &^ message.ExpiredGrantSlots
		}
	}
}

// replaceLease is called when the term or the leader changes, before any message of the new term is sent.
func (n *Node) replaceLease() {
	l := &n.lease
	if l.own != nil {
		l.own.SetExpiryTime(0, time.Time{})
	}
	if !n.isLeader() {
		l.own, l.holderSlots = nil, 0
		return
	}
	l.own, l.nextRenewalTime = platform.NewLease(n.stage), 0
	l.holderSlots |= allSlotBits &^ n.getExpiredGrantSlots()
	l.holderSlots &^= 1 << n.config.Self.Slot
	l.holderEndTime = n.stage.Now() + n.config.getGrantDuration()
}

func (n *Node) hasEarlierLeaseHolder() bool {
	for slot, term := range n.lease.responseTerms {
		if n.lease.holderSlots&(1<<slot) != 0 && term < n.hardState.term {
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
	now := n.stage.Now()
	if now >= l.holderEndTime {
		l.holderSlots = 0
	}
	if now >= l.nextRenewalTime {
		l.nextRenewalTime = now + n.config.getLeaseDuration()/4
		context := binary.LittleEndian.AppendUint64([]byte(leaseContextPrefix), uint64(now))
		n.sendReadIndex(binary.LittleEndian.AppendUint64(context, uint64(n.stage.WallTime().UnixMicro())))
	}
}

func (n *Node) confirmLease(states []raft.ReadState) {
	for _, state := range states {
		encodedTime, isRenewal := bytes.CutPrefix(state.RequestCtx, []byte(leaseContextPrefix))
		if isRenewal && n.lease.own != nil {
			requestTime := time.Duration(binary.LittleEndian.Uint64(encodedTime))
			wallTime := time.UnixMicro(int64(binary.LittleEndian.Uint64(encodedTime[8:])))
			duration := n.config.getLeaseDuration()
			n.lease.own.SetExpiryTime(requestTime+duration, wallTime.Add(duration))
		}
	}
}
