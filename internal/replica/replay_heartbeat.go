package replica

import "time"

// heartbeatsPerTimeout is the number of heartbeats per attestation timeout.
const heartbeatsPerTimeout = 5

// scheduleReplayHeartbeat repeats a follower's confirmation while it has unfinished replays. The leader extends the
// attestation timeout under load only while confirmations arrive.
func (r *Replica) scheduleReplayHeartbeat() {
	if taskCount, _ := r.replayTasks.GetBacklog(); taskCount == 0 || r.isHeartbeatScheduled || r.IsLeading() {
		return
	}
	r.isHeartbeatScheduled = true
	r.config.Loop.After(max(time.Millisecond, r.configuration.getAttestationTimeout()/heartbeatsPerTimeout), func() {
		r.isHeartbeatScheduled = false
		if taskCount, _ := r.replayTasks.GetBacklog(); taskCount > 0 && !r.isStopped {
			r.sendConfirmation()
		}
	})
}
