package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// addUsage adds the present sizes of group 0, summed over its nodes, to totals. It omits the bytes of the history, which keeps
// each ID for ever.
func (s *scenario) addUsage(totals map[string]int) {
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
		totals[name] += size
	}
}

func hasSeveralSnapshots(node *simulator.Node) bool {
	names := map[string]bool{}
	for _, file := range node.GetDisk().ListFiles() {
		if _, path, isInSnapshot := strings.Cut(file.Path, "/snapshots/"); isInSnapshot {
			name, _, _ := strings.Cut(path, "/")
			names[name] = true
		}
	}
	return len(names) > 1
}

// A period is the default retention, which equals the default TTL. Each day adds transactions and surplus messages.
//
// It compares the sums of the daily samples. Each node's log is a sawtooth with a random phase, so the peak of
// a period would measure how many nodes happened to be at their top.
func TestStateAndFilesLevelOffOverSeveralRetentionPeriods(t *testing.T) {
	const daysPerPeriod, periodCount, dailyCount, maxGrowthPercent = 7, 7, 4, 25
	runSchedule(t, "", rowsOnDisk, func(s *scenario) {
		var totals [periodCount]map[string]int
		for period := range totals {
			totals[period] = map[string]int{}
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
			s.WaitUntil("no node is replacing its snapshot", func() bool { return !slices.ContainsFunc(s.GetGroup(0), hasSeveralSnapshots) })
			if day < periodCount*daysPerPeriod {
				s.addUsage(totals[day/daysPerPeriod])
			}
		}
		s.SkipTime((daysPerPeriod + 1) * 24 * time.Hour)
		s.WaitUntil("all surplus messages have expired", func() bool { return s.Checker.GetState(0).GetUsage().MessageCount == 0 })
		// The first period fills the state. A leak would have more than doubled a size since the next two.
		for name := range totals[periodCount-1] {
			early, late := totals[1][name]+totals[2][name], totals[periodCount-2][name]+totals[periodCount-1][name]
			s.t.Logf("%s: %d, %d", name, early, late)
			s.require(100*late <= (100+maxGrowthPercent)*early, "the sum of %s is %d in the last two periods, expected about the %d of the second and third", name, late, early)
		}
	})
}
