package consensus

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Raft keeps running while another stage is stalled, so the Node polls the stages. These are the numbers of election
// timeouts without an answer after which it acts. A follower withdraws well before a leader looks for a successor, so
// an entry that takes long on all replicas causes no transfer while it lasts.
const (
	// followerStallTimeouts keeps a node from campaigning.
	followerStallTimeouts = 1
	// leaderStallTimeouts makes a leader transfer its leadership to a peer that can lead.
	leaderStallTimeouts = 2
	// mandatoryStallTimeouts makes it accept any active voter.
	mandatoryStallTimeouts = 30
)

// stallReasons holds the Status.Reason for each stalled stage.
var stallReasons = [platform.StageCount]string{
	platform.StageState:      "applying the committed entries has stalled",
	platform.StageScheduling: "the scheduling stage has stalled",
}

// readinessReport is the Application's answer to a poll.
type readinessReport struct {
	canLead, canVote, needsPreload, hasValidState bool
	// cannotLeadCause may be nil although canLead is false.
	cannotLeadCause error
	appliedIndex    uint64
	applyDuration   time.Duration
}

// readinessState is what the Node knows about the other stages.
type readinessState struct {
	readinessReport
	// pollTicks holds, for each stage, the tick of its unanswered poll, or 0.
	pollTicks [platform.StageCount]int
	// isStalledLeader is the last argument of Config.ReportStalledLeader.
	isStalledLeader bool
}

func (n *Node) pollStages() {
	r := &n.readiness
	if n.isLoaded && r.pollTicks[platform.StageState] == 0 {
		r.pollTicks[platform.StageState] = n.tickCount
		// The poll waits behind the committed entries, so it also detects a stage that is responsive and applies none.
		n.deliverCallback((*Client).reportReadiness)
	}
	// Each poll wakes a thread, and this one needs no more precision.
	if n.tickCount%(2*heartbeatTicks) == 0 && r.pollTicks[platform.StageScheduling] == 0 {
		r.pollTicks[platform.StageScheduling] = n.tickCount
		scheduling := n.config.Stages[platform.StageScheduling]
		n.stage.PostTo(platform.StageScheduling, func() {
			scheduling.PostTo(platform.StageLog, func() { r.pollTicks[platform.StageScheduling] = 0 })
		})
	}
}

func (n *Node) receiveReadiness(report readinessReport) {
	n.readiness.readinessReport, n.readiness.pollTicks[platform.StageState] = report, 0
	n.reportStalledLeader(false)
	n.updateReadiness()
}

func (n *Node) reportStalledLeader(isStalled bool) {
	if n.readiness.isStalledLeader != isStalled && n.config.ReportStalledLeader != nil {
		n.config.ReportStalledLeader(isStalled)
	}
	n.readiness.isStalledLeader = isStalled
}

// isStageStalled reports whether the poll of stage has been unanswered for timeoutCount election timeouts.
func (n *Node) isStageStalled(stage platform.StageID, timeoutCount int) bool {
	pollTick := n.readiness.pollTicks[stage]
	return pollTick != 0 && n.tickCount-pollTick >= timeoutCount*n.electionTicks
}

// getStallReason is empty unless isStageStalled holds for a stage.
func (n *Node) getStallReason(timeoutCount int) string {
	for stage := range platform.StageCount {
		if n.isStageStalled(stage, timeoutCount) {
			return stallReasons[stage]
		}
	}
	return ""
}

func (n *Node) hasStalledStage() bool {
	if n.isLeader() {
		return n.getStallReason(leaderStallTimeouts) != ""
	}
	return n.getStallReason(followerStallTimeouts) != ""
}
