package replica

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// headerBatchInterval is how long the state stage may not know of a frame that the dispatcher has handled. A leader
// gets thousands of those per second, and each would wake a thread.
const headerBatchInterval = 10 * time.Millisecond

type receivedFrame struct {
	from  platform.NodeID
	frame *peerpb.Frame
}

// Receive handles a message from another node. It is called on the stage of channel.
func (r *Replica) Receive(from platform.NodeID, channel platform.Channel, payload []byte) {
	switch {
	case channel == platform.ChannelReplica:
		if !r.isStopped {
			r.receiveFrame(from, channel, payload, r.receiveStateFrame)
		}
	case channel == platform.ChannelScheduling:
		r.receiveFrame(from, channel, payload, r.receiveSchedulingFrame)
	case channel == platform.ChannelDisconnect:
		r.relays.HandleDisconnect(r.config.Stages[platform.StageState], from)
	case channel.GetStage() == platform.StageLog:
		r.consensus.Receive(from, channel, payload)
	case channel == platform.ChannelTransfer:
		r.transfer.Receive(from, payload)
	case from.Group != r.config.Self.Group:
	case channel == platform.ChannelHistory:
		r.history.Receive(from, payload)
	}
}

// ReportUnreachable is consensus.Client.ReportUnreachable. isRefused means that no process listens at the peer's address.
// It is called on the log stage.
func (r *Replica) ReportUnreachable(peer platform.NodeID, isRefused bool) {
	r.consensus.ReportUnreachable(peer)
	if isRefused {
		r.config.Stages[platform.StageLog].PostTo(platform.StageScheduling, func() { r.scheduling.GetLedgerArchive().RecordRefusal(peer.Slot) })
		r.config.Stages[platform.StageLog].PostTo(platform.StageState, func() { r.statuses.recordRefusal(peer.Slot) })
	}
}

// receiveFrame decodes payload, and passes the frames that it makes deliverable to handleFrame.
func (r *Replica) receiveFrame(
	from platform.NodeID, channel platform.Channel, payload []byte, handleFrame func(platform.NodeID, *peerpb.Frame),
) {
	frame := &peerpb.Frame{}
	if err := frame.UnmarshalVTUnsafe(payload); err != nil {
		r.config.Logger.Warn("dropping a frame that does not decode", "from", from, "error", err)
	} else if frame.Packet != nil {
		r.relays.Receive(r.config.Stages[channel.GetStage()], channel, frame, payload, handleFrame)
	} else {
		handleFrame(from, frame)
	}
}

// receiveSchedulingFrame runs on the scheduling stage.
func (r *Replica) receiveSchedulingFrame(from platform.NodeID, frame *peerpb.Frame) {
	isForeign := r.shardMap.isForeign(frame)
	isHandled := !isForeign && r.scheduling.Receive(from, frame)
	if !isForeign && from.Group == r.config.Self.Group {
		return
	}
	r.unpostedFrames = append(r.unpostedFrames, receivedFrame{from, frame})
	if !isHandled {
		r.postFrameHeaders()
	} else if len(r.unpostedFrames) == 1 {
		r.config.Stages[platform.StageScheduling].After(headerBatchInterval, r.postFrameHeaders)
	}
}

// postFrameHeaders passes unpostedFrames from the scheduling stage to acceptHeader.
func (r *Replica) postFrameHeaders() {
	frames := r.unpostedFrames
	r.unpostedFrames = nil
	r.config.Stages[platform.StageScheduling].PostTo(platform.StageState, func() {
		for _, received := range frames {
			r.acceptHeader(received.from, received.frame)
		}
	})
}

func (r *Replica) receiveStateFrame(from platform.NodeID, frame *peerpb.Frame) {
	isAccepted, leaderChanged := r.acceptHeader(from, frame)
	if !isAccepted {
		return
	}
	r.shardMap.refuseReads(from, frame, r.IsLeading())
	if frame.Status != nil && from.Group == r.config.Self.Group {
		r.receiveStatus(from.Slot, frame.Status)
	} else {
		r.archive.receiveSeal(frame.Status.GetArchiveSuccessor())
	}
	if len(frame.FetchReplayRequests) > 0 && from.Group == r.config.Self.Group {
		r.replayer.ReplayRequestedFetches(r.appliedIndex, frame.FetchReplayRequests)
	}
	if from.Group == r.config.Self.Group {
		for _, check := range frame.TaskChecks {
			r.replayer.CheckTask(check)
		}
	}
	if (len(frame.AttemptQueries) > 0 || frame.QueriesAttemptCounts) && from.Group == r.config.Self.Group {
		r.reportAttempts(frame.AttemptQueries)
	}
	if len(frame.ArchivePoints) > 0 {
		r.archive.receivePoints(from.Group, frame)
	}
	for _, reply := range frame.ReadReplies {
		r.readCoordinator.ReceiveReply(from.Group, reply)
	}
	// The Leader comes last, because the calls above can start or stop it.
	if r.IsLeading() {
		r.leadership.leader.Receive(from, frame, leaderChanged)
	}
}

// reportAttempts sends the leader what the scheduling stage knows about attempts.
func (r *Replica) reportAttempts(attempts []*peerpb.AttemptReference) {
	r.config.Stages[platform.StageState].PostTo(platform.StageScheduling, func() {
		answer := &peerpb.Frame{AttemptReports: r.scheduling.ReportAttempts(attempts), AttemptCounts: r.scheduling.ReportAttemptCounts()}
		r.config.Stages[platform.StageScheduling].PostTo(platform.StageState, func() {
			r.peers.SendToScheduler(r.config.Self.Group, answer)
		})
	})
}

// acceptHeader handles what a frame for either stage says about its sender. No part of the frame may take effect
// unless isAccepted is set.
func (r *Replica) acceptHeader(from platform.NodeID, frame *peerpb.Frame) (isAccepted, leaderChanged bool) {
	if r.isStopped {
		return false, false
	}
	mayUnblockLeader, err := r.shardMap.checkFrame(from, frame)
	if err != nil {
		r.alarms.raiseAlarm(alarmShardMap, statusTimeout, err.Error())
		return false, false
	}
	if mayUnblockLeader {
		r.updateLeadership()
	}
	leaderChanged = r.peers.LearnLeader(from, frame)
	if frame.Probe || (!r.IsLeading() && len(frame.Chunks)+len(frame.IntentRequests) > 0) {
		r.peers.Send(from, r.lostState.newProbeReply(from.Group, !r.isStopped && !r.divergence.isDiverged))
	}
	r.lostState.observeFrame(from, frame)
	return true, leaderChanged
}
