package restoration

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// GetLatestLogTime returns the latest log time at which the timer clock of any group can have shown timerTime, which has passed.
// A clock that has stood still maps the whole downtime to one time.
func (s *State) GetLatestLogTime(timerTime int64) int64 {
	logTime, restorations := timerTime, s.getRestorations()
	for index, r := range restorations {
		isLatest := index == len(restorations)-1
		if timerTime < r.BackupTime-r.TimerLead || !isLatest && (r.ResumptionTime == 0 || timerTime > restorations[index+1].BackupTime) {
			continue
		}
		clock := core.Shared{Root: &enginepb.Root{Restoration: r}}
		logTime = max(logTime, min(s.Root.Time, clock.GetLogTime(max(timerTime, r.BackupTime)+1)-1))
	}
	return logTime
}
