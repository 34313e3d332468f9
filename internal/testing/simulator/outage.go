package simulator

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// outageFaultKinds make leaders write margins, and change leaders and clocks while timers with margins run.
var outageFaultKinds = []weighted[func(*faultInjector, *Node)]{
	{(*faultInjector).jumpClock, 3}, {(*faultInjector).transferLeadership, 3}, {(*faultInjector).crashNode, 1},
	{(*faultInjector).pauseNode, 1}, {(*faultInjector).partitionGroups, 1}, {(*faultInjector).degradeNetwork, 1},
}

// isOutageSeed selects one seed in ten. It leaves out the 600 fixed seeds, which must reach the rare events of the other kinds.
func isOutageSeed(seed uint64) bool { return seed > 600 && seed%10 == 3 }

// hasLargeMargins selects every second outage seed. Its fast clocks exceed the default deadline and the default TTL.
func hasLargeMargins(seed uint64) bool { return isOutageSeed(seed) && seed/10%2 == 1 }

// scheduleOutages gives one group an outage in the first third of the faults, and each other group with probability 0.5.
func (f *faultInjector) scheduleOutages() {
	for position, group := range f.random.Perm(len(f.groups)) {
		if position == 0 || f.drawChance(0.5) {
			f.runAfter(f.drawDuration(0, (f.endTime-f.World.Now())/3), func() { f.restartWithWrongClocks(group) })
		}
	}
}

// restartWithWrongClocks crashes a group. At first only three or four nodes return, with up to two wrong clocks among
// them, so that the leader cannot tell slow clocks from fast ones.
func (f *faultInjector) restartWithWrongClocks(group int) {
	downtime := f.drawDuration(0, 3*time.Second)
	f.logEvent("fault: outage with wrong clocks", "group", group, "downtime", downtime)
	order := slices.Clone(f.wrongClocks[group])
	fastOffset := 2 * time.Hour
	if hasLargeMargins(f.options.Seed) {
		fastOffset = 400 * time.Hour
	}
	for _, node := range order {
		// A clock that is slow by less than the downtime plus slowClockMargin is not behind the log.
		slowOffset := -f.drawDuration(time.Second, downtime+slowClockMargin)
		node.SetClockOffset(drawElement(f.random, 0, slowOffset, slowOffset, 3*time.Second, fastOffset, -2*time.Hour))
	}
	for _, slot := range f.random.Perm(platform.GroupSize) {
		if node := f.groups[group][slot]; !slices.Contains(order, node) {
			order = append(order, node)
		}
	}
	for position, node := range order {
		node.HoldDown(downtime)
		if position >= platform.Majority {
			node.HoldDown(downtime + f.drawDuration(0, 12*time.Second))
		}
		node.Crash()
	}
}
