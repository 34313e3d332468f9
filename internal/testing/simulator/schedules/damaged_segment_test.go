package schedules

import "testing"

// Nothing reads the segment between the damage and the snapshot. Without AllowRebuild, a rebuild fails the run.
func TestDamagedSegmentEntersNoSnapshot(t *testing.T) {
	runSchedule(t, "", rowsOnDisk, func(s *scenario) {
		id, leader := s.startOnDisk(), s.WaitForLeader(0)
		path, offset := findDocument(leader, "/data/rows/")
		err := leader.GetDisk().FlipByte(path, int64(offset))
		s.require(err == nil, "FlipByte has failed: %v", err)
		s.writeSnapshots(leader)
		_, offset = findDocument(leader, "/snapshots/")
		s.require(offset >= 0, "the snapshot of the leader lacks the intact document")
		s.requireResumption(id)
	})
}
