package schedules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// recordPeakUsage raises the elements of peaks to the present sizes of group 0, summed over its nodes. It omits the bytes
// of the history, which keeps each ID for ever.
func (s *scenario) recordPeakUsage(peaks map[string]int) {
	usage := s.Checker.GetState(0).GetUsage()
	sizes := map[string]int{"messages": usage.MessageCount, "bytes of rows": usage.RecordBytes}
	for _, node := range s.GetGroup(0) {
		for _, file := range node.GetDisk().ListFiles() {
			for _, directory := range [...]string{"/data/rows/", "/log/", "/snapshots/", "/history/"} {
				if strings.Contains(file.Path, directory) {
					sizes["files in "+directory]++
					sizes["bytes in "+directory] += int(file.Size)
				}
			}
		}
	}
	delete(sizes, "bytes in /history/")
	for name, size := range sizes {
		peaks[name] = max(peaks[name], size)
	}
}

// A period is the default retention, which equals the default TTL. Each day adds transactions and surplus messages.
func TestStateAndFilesLevelOffOverSeveralRetentionPeriods(t *testing.T) {
	const daysPerPeriod, periodCount, dailyCount, maxGrowthPercent = 7, 5, 4, 25
	runSchedule(t, "", rowsOnDisk, func(s *scenario) {
		var peaks [periodCount]map[string]int
		for period := range peaks {
			peaks[period] = map[string]int{}
		}
		padding := script.Instruction{Kind: script.KindNow, Destination: newIncompressibleText(4000)}
		var ids []string
		for day := range periodCount*daysPerPeriod + 1 {
			s.SkipTime(24 * time.Hour)
			for index := max(0, day-1) * dailyCount; index < len(ids); index++ {
				s.Send(newMessage(script.JobsChannel, fmt.Sprint("key-", index), "proof"))
				s.requireOutcome(ids[index], committed)
			}
			for i := 0; i < dailyCount && day < periodCount*daysPerPeriod; i++ {
				s.WaitForResult(s.Send(newMessage(script.JobsChannel, fmt.Sprint("unused-", len(ids)), "surplus")))
				ids = append(ids, s.startScript(0, padding, newReceive(fmt.Sprint("key-", len(ids)))))
			}
			s.World.RunFor(time.Second)
			s.recordPeakUsage(peaks[min(day/daysPerPeriod, periodCount-1)])
		}
		s.SkipTime((daysPerPeriod + 1) * 24 * time.Hour)
		s.WaitUntil("all surplus messages have expired", func() bool { return s.Checker.GetState(0).GetUsage().MessageCount == 0 })
		// A leak would have more than doubled a size since the second period.
		for name, size := range peaks[periodCount-1] {
			s.t.Logf("%s: %d, %d, %d, %d, %d", name, peaks[0][name], peaks[1][name], peaks[2][name], peaks[3][name], size)
			s.require(100*size <= (100+maxGrowthPercent)*peaks[1][name], "the peak of %s is %d in the last period, expected about the %d of the second", name, size, peaks[1][name])
		}
	})
}
