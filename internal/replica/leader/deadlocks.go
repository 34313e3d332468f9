package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deadlock"
)

// victimBytes is the maximum size of an encoded element of Entry.deadlock_victims.
const victimBytes = 20

func (l *Leader) newDeadlockDetector() *deadlock.Detector {
	c := &l.config
	return deadlock.NewDetector(deadlock.Config{
		Self: c.Self.Group, State: c.State, Loop: c.Stage, FindLeader: c.Peers.ProbeGroup, ProposeVictims: l.proposeVictims,
		GetGroupCount: c.State.GetStreamCount,
		IsEmptyGroup:  func(group int) bool { return c.State.GetShardMap().CountShards(group) == 0 },
		SendQuery: func(group int, query *peerpb.DeadlockQuery) {
			c.Peers.SendToLeader(group, &peerpb.Frame{DeadlockQueries: []*peerpb.DeadlockQuery{query}})
		},
		ConfirmLeadership: func(done func()) {
			c.ReadIndex(func(err error) {
				if err == nil {
					done()
				}
			})
		},
	})
}

func (l *Leader) proposeVictims(victims []*enginepb.DeadlockVictim, done func()) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		// One query bounds the work of an entry.
		if len(d.proposals.GetOpenEntry().GetDeadlockVictims()) > 0 {
			d.proposals.SealEntry()
		}
		d.proposals.ReserveEntryWithCallback(len(victims)*victimBytes, answer).DeadlockVictims = victims
	}, func(isApplied bool) {
		if isApplied && !l.isClosed {
			done()
		}
	})
}

func (l *Leader) receiveDeadlockMessages(from platform.NodeID, frame *peerpb.Frame) {
	for _, reply := range frame.DeadlockReplies {
		l.deadlocks.ReceiveReply(from.Group, reply)
	}
	for _, query := range frame.DeadlockQueries {
		l.deadlocks.ReceiveQuery(from.Group, query, func(reply *peerpb.DeadlockReply) {
			l.outputs.AwaitConfirmation(func(isConfirmed bool) {
				if isConfirmed {
					l.config.Peers.Send(from, &peerpb.Frame{DeadlockReplies: []*peerpb.DeadlockReply{reply}})
				}
			})
		})
	}
}
