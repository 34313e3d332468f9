package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/checker"
	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// scenario injects faults and ends them. Nodes that it leaves stopped are started afterwards.
type scenario struct {
	name string
	// isShort includes the scenario in the short check.
	isShort bool
	run     func(*injector)
}

// upgradeScenario has to run first, because the nodes start with the previous release if it is selected.
const upgradeScenario = "upgrade"

// listScenarios returns all scenarios. The crashes of pairs come late, so that nodes that were rebuilt
// from snapshots become leaders and have to answer from their copy of the history.
func listScenarios() []scenario {
	scenarios := []scenario{
		{upgradeScenario, false, upgradeCluster},
		{"restart-leaders", true, restartLeaders},
		{"replace-leader", false, replaceLeader},
		{"rotate-keys", false, rotateKeys},
		{"backup", true, func(j *injector) { j.recordMaintenance(j.createBackup) }},
		{"backup-and-hold-timers", false, backUpForHeldTimers},
		{"backup-and-shorten-retention", false, backUpForShortRetention},
		{"backup-while-crashing", false, backUpWhileCrashing},
		{"replace-crashed-leader", false, replaceCrashedLeader},
		{"revoke-while-crashed", true, revokeWhileCrashed},
		{"revoke-while-paused", false, revokeWhilePaused},
		{"revoke-and-restore-two-of-three-holders", false, func(j *injector) { revokeAndLoseTwoOfThreeHolders(j, restore) }},
		{"revoke-and-restore-two-of-three-holders-with-reboot", false, func(j *injector) { revokeAndLoseTwoOfThreeHolders(j, restore, reboot) }},
		{"revoke-and-erase-two-of-three-holders", false, func(j *injector) { revokeAndLoseTwoOfThreeHolders(j, erase) }},
		{"deploy-and-roll-back", false, deployAndRollBack},
		{"migrate-and-pause-while-crashing", false, migrateAndPauseWhileCrashing},
		{"no-fault", false, func(*injector) { time.Sleep(checker.SettlingTime + faultDuration) }},
		{"crash-follower", false, func(j *injector) { j.crashNodes(j.getSlots()[1:2], faultDuration) }},
		{"pause-follower", false, func(j *injector) { j.pauseNodes(j.getSlots()[1:2]) }},
		{"slow-follower", false, slowDownFollower},
		{"crash-leader-and-follower", true, func(j *injector) { j.crashNodes(j.getSlots()[:2], faultDuration) }},
		{"pause-leader", true, func(j *injector) { j.pauseNodes(j.getSlots()[:1]) }},
		{"pause-leader-and-follower", false, func(j *injector) { j.pauseNodes(j.getSlots()[:2]) }},
		{"isolate-leader", false, func(j *injector) { j.isolateMinority(j.getSlots()[:1]) }},
		{"isolate-leader-and-follower", true, func(j *injector) { j.isolateMinority(j.getSlots()[:2]) }},
		{"isolate-two-followers", false, func(j *injector) { j.isolateMinority(j.getSlots()[1:3]) }},
		{"split-without-majority", true, splitWithoutMajority},
		{"split-with-bridge", false, splitWithBridge},
		{"crash-three-followers", false, func(j *injector) { j.crashNodes(j.getSlots()[1:4], faultDuration) }},
		{"pause-leader-and-two-followers", false, func(j *injector) { j.pauseNodes(j.getSlots()[:3]) }},
		{"crash-leaders-repeatedly", false, crashLeadersRepeatedly},
		{"erase-leader-and-follower", true, func(j *injector) { j.crashNodes(j.getSlots()[:2], time.Second, erase) }},
		{"erase-two-of-three-holders", false, func(j *injector) { loseTwoOfThreeHolders(j, erase, reboot) }},
		{"restore-two-of-three-holders", false, func(j *injector) { loseTwoOfThreeHolders(j, restore) }},
		{"restore-two-of-three-holders-with-reboot", true, func(j *injector) { loseTwoOfThreeHolders(j, restore, reboot) }},
		{"corrupt-logs", false, func(j *injector) { corruptFiles(j, "consensus/log/", false) }},
		{"corrupt-snapshots", false, func(j *injector) { corruptFiles(j, "consensus/snapshots/", false) }},
		{"truncate-logs", false, func(j *injector) { corruptFiles(j, "consensus/log/", true) }},
		{"corrupt-all-files", false, func(j *injector) { corruptFiles(j, "", false) }},
		{"corrupt-histories", false, func(j *injector) { corruptFiles(j, "history/", false) }},
		{"corrupt-executables", false, func(j *injector) { corruptFiles(j, "executables/", false) }},
		{"crash-cluster", false, func(j *injector) { crashCluster(j, false) }},
		{"reboot-cluster", true, func(j *injector) { crashCluster(j, true) }},
		{"reboot-group-with-two-old-disks", false, rebootWithTwoOldDisks},
		{"reboot-group-with-two-empty-disks", false, rebootWithTwoEmptyDisks},
		{"backup-of-rebuilt-nodes", false, func(j *injector) { j.recordFault(record.Other, nil, func() {}, j.createBackup) }},
		{"valid-signatures", false, func(j *injector) { j.workload.RecordEndOfAlarms() }},
		{"fill-disks", false, fillDisks},
	}
	for first := range record.GroupSize {
		for second := first + 1; second < record.GroupSize; second++ {
			scenarios = append(scenarios, scenario{fmt.Sprintf("crash-pair-%d-%d", first, second), false, func(j *injector) {
				j.group = 0
				j.crashNodes([]int{first, second}, faultDuration)
			}})
		}
	}
	return append(scenarios,
		scenario{"misbehaving-programs", true, func(j *injector) { j.recordFault(record.Other, nil, func() {}, j.workload.RunMisbehavingPrograms) }},
		scenario{"slow-step-burst", false, func(j *injector) { j.recordFault(record.Other, nil, func() {}, j.workload.RunSlowStepBurst) }},
		scenario{"diverging-replicas", true, func(j *injector) { j.recordFault(record.Other, nil, func() {}, j.workload.RunDivergingPrograms) }},
		scenario{"overload", false, overloadCluster},
	)
}

// slowDownFollower lets a follower run for 20 ms of every 100 ms.
func slowDownFollower(j *injector) {
	slots := j.getSlots()[1:2]
	j.recordFault(record.Slowdown, slots, func() {}, func() {
		for began := time.Now(); time.Since(began) < faultDuration; time.Sleep(20 * time.Millisecond) {
			j.applyToSlots(slots, (*cluster.Node).Pause)
			time.Sleep(80 * time.Millisecond)
			j.applyToSlots(slots, (*cluster.Node).Resume)
		}
	})
}

// splitWithoutMajority splits a group into sides of two, two and one nodes.
func splitWithoutMajority(j *injector) {
	slots := j.getSlots()
	j.cutLinks(record.Silence, allSlots, func(a, b int) bool { return slices.Index(slots, a)/2 != slices.Index(slots, b)/2 })
}

// splitWithBridge separates the leader and a follower from two followers. The fifth node reaches both sides.
func splitWithBridge(j *injector) {
	slots := j.getSlots()
	j.cutLinks(record.Other, slots[:4], func(a, b int) bool { return slices.Contains(slots[:2], a) && slices.Contains(slots[2:4], b) })
}

// crashLeadersRepeatedly kills each new leader shortly after its election, while it takes over.
func crashLeadersRepeatedly(j *injector) {
	j.recordFault(record.Other, nil, func() {}, func() {
		for range 6 {
			j.crashNodes(j.getSlots()[:1], time.Second+time.Duration(j.random.IntN(400))*time.Millisecond)
		}
	})
}

// backUpDisks restarts slots to copy their disks, and lets the group move on.
func backUpDisks(j *injector, slots []int) {
	j.recordFault(record.Other, slots, func() {}, func() { j.crashNodes(slots, 0, (*cluster.Node).BackUpDisk) })
	j.err = errors.Join(j.err, j.waitForRecovery(context.Background()))
}

// loseTwoOfThreeHolders commits on exactly three nodes, applies damage to two of them, and keeps the
// third one down. The other four are a majority that lacks those commits, and must not serve.
func loseTwoOfThreeHolders(j *injector, damage ...action) {
	slots := j.getSlots()
	survivor, damaged, lagging := slots[:1], slots[1:3], slots[3:]
	backUpDisks(j, damaged)
	j.recordFault(record.Other, lagging, func() { j.applyToSlots(lagging, kill) }, sleepFor(2*time.Second))
	j.recordFault(record.Crash, slices.Concat(survivor, damaged), func() { j.applyToSlots(slots[:3], kill) }, func() {
		j.applyToSlots(damaged, damage...)
		j.applyToSlots(slots[1:], start)
		time.Sleep(faultDuration)
	})
}

// corruptFiles damages the files below prefix on two nodes. They are always the same two, because damage
// that a node has not yet noticed counts toward the two bad disks that a group tolerates.
func corruptFiles(j *injector, prefix string, truncate bool) {
	j.group = len(j.cluster.Groups) - 1
	j.crashNodes([]int{0, 1}, 0, func(node *cluster.Node) error {
		fileCount, err := node.CorruptFiles(func(path string) bool { return strings.HasPrefix(path, prefix) }, truncate)
		if err == nil && fileCount == 0 {
			return fmt.Errorf("node %v has no file below %q", node.Node, prefix)
		}
		return err
	})
	j.recordFault(record.Other, nil, func() {}, sleepFor(time.Second))
}

func crashCluster(j *injector, withReboot bool) {
	crashClusterWhile(j, sleepFor(2*time.Second))
	if withReboot {
		j.applyToNodes(j.cluster.GetNodes(), reboot)
	}
}

// crashClusterWhile kills all nodes, and records that no group has a majority during hold.
func crashClusterWhile(j *injector, hold func()) {
	began := record.GetTime()
	j.applyToNodes(j.cluster.GetNodes(), (*cluster.Node).Pause, kill)
	from := record.GetTime()
	hold()
	for group := range j.cluster.Groups {
		j.writer.Append(record.Event{Fault: &record.Fault{
			Name: j.name, Kind: record.Crash, Group: group, Slots: allSlots, Began: began, From: from, To: record.GetTime(),
		}})
	}
}

// rebootWithTwoOldDisks reboots a group in which only one node still has the latest commits, and no
// marker says which.
func rebootWithTwoOldDisks(j *injector) {
	slots := j.getSlots()
	backUpDisks(j, slots[1:3])
	j.recordFault(record.Other, slots[3:], func() { j.applyToSlots(slots[3:], kill) }, sleepFor(2*time.Second))
	j.recordFault(record.Crash, allSlots, func() { j.applyToSlots(slots, kill, reboot) }, sleepFor(faultDuration))
	j.applyToSlots(slots[1:3], restore)
}

// rebootWithTwoEmptyDisks follows the documented procedure: the operator marks the other three as current.
func rebootWithTwoEmptyDisks(j *injector) {
	slots := j.getSlots()
	j.recordFault(record.Crash, allSlots, func() { j.applyToSlots(slots, kill, reboot) }, func() {
		j.applyToSlots(slots[:2], erase)
		j.applyToSlots(slots, start)
		time.Sleep(2 * time.Second)
		j.applyToSlots(slots[2:], kill, (*cluster.Node).MarkDiskCurrent)
	})
}

const fullDiskClaim = "full-disk-named"

// fillDisks moves a group to small file systems, and fills those of the leader and a follower.
func fillDisks(j *injector) {
	var mountErr error
	j.crashNodes(allSlots, 0, func(node *cluster.Node) error {
		mountErr = node.MountDisk()
		if errors.Is(mountErr, fs.ErrPermission) {
			return nil
		}
		return mountErr
	})
	if mountErr != nil {
		fmt.Fprintf(j.output, "skipping %s: cannot mount a tmpfs: %v\n", j.name, mountErr)
		j.optionalClaims = append(j.optionalClaims, fullDiskClaim)
		return
	}
	j.err = errors.Join(j.err, j.waitForRecovery(context.Background()))
	slots := j.getSlots()[:2]
	j.recordFault(record.FullDisk, slots, func() {}, func() {
		for began := time.Now(); time.Since(began) < 2*faultDuration; time.Sleep(10 * time.Millisecond) {
			j.applyToSlots(slots, (*cluster.Node).FillDisk)
		}
	})
	j.applyToSlots(slots, (*cluster.Node).FreeDisk)
}

// overloadCluster restarts the cluster with a low max_backlog, and sends far more concurrent starts than that: once with
// all nodes running, and once while a leader crashes.
func overloadCluster(j *injector) {
	const maxBacklog, clientCount, startsPerClient = 64, 1000, 5
	restartWithSettings := func(settings string) {
		crashClusterWhile(j, func() { j.err = errors.Join(j.err, j.cluster.ReloadSettings(settings)) })
		j.applyToNodes(j.cluster.GetNodes(), start)
		j.err = errors.Join(j.err, j.waitForRecovery(context.Background()))
	}
	restartWithSettings(fmt.Sprint("max_backlog = ", maxBacklog))
	j.recordFault(record.Other, nil, func() {}, func() {
		j.workload.RunStartBurst(clientCount, startsPerClient)
		leader := j.getSlots()[:1]
		var burst sync.WaitGroup
		burst.Go(func() { j.workload.RunStartBurst(clientCount, startsPerClient) })
		time.Sleep(100 * time.Millisecond)
		j.applyToSlots(leader, kill, start)
		burst.Wait()
	})
	j.err = errors.Join(j.err, j.waitForRecovery(context.Background()))
	restartWithSettings("")
}
