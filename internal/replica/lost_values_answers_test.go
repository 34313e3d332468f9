package replica

import "testing"

// One replica replays the answers, and another has them in its snapshot. The first must not send its additional chunks
// without a majority, because the second would raise alarmLostState as the next leader.
func TestReplayedAnswersMakeChunkNumbersUncertain(t *testing.T) {
	sender := newClusterAfterReads(t, 11, 200, largeValueBytes).groups[0]
	loaded, replayed := sender.loadReplica(sender.writeDamagedSnapshot()), sender.loadReplica("")
	if failure := sender.replayEntries(replayed, 0, len(sender.log)); failure != nil {
		t.Fatal(failure)
	}
	if !replayed.state.HasUncertainChunkNumbers() || loaded.state.HasUncertainChunkNumbers() {
		t.Errorf("HasUncertainChunkNumbers is %t after the replay and %t after the snapshot, expected true and false",
			replayed.state.HasUncertainChunkNumbers(), loaded.state.HasUncertainChunkNumbers())
	}
	if replayed.state.GetAttestedHash() == loaded.state.GetAttestedHash() {
		t.Error("replicas with different chunk numbers have the same attested hash")
	}
}
