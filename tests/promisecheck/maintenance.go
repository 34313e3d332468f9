package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// endpointTimeout is the default timeout of an endpoint.
const endpointTimeout = 10 * time.Second

// recordCommand records run. The checker evaluates its result, and the scenario continues.
func (j *injector) recordCommand(kind record.CommandKind, subject string, expected record.Expectation, run func() error) {
	_ = j.writer.RecordCommand(kind, j.name+": "+subject, expected, run)
}

// runCommand records a reprise command that calls the cluster.
func (j *injector) runCommand(kind record.CommandKind, expected record.Expectation, arguments ...string) {
	j.recordCommand(kind, fmt.Sprint(arguments), expected, func() error { return j.cluster.Operator.RunCommand(arguments...) })
}

// waitUntil calls check until it succeeds, or returns its error after recoveryTimeout.
func waitUntil(check func() error) error {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil || time.Since(began) > recoveryTimeout {
			return err
		}
	}
}

// recordMaintenance records procedure as maintenance of every group. The cluster must be healthy afterwards.
func (j *injector) recordMaintenance(procedure func()) {
	began := record.GetTime()
	procedure()
	j.recordCommand(record.WaitForHealth, "cluster status", record.Success, func() error { return waitUntil(j.workload.CheckHealth) })
	for group := range j.cluster.Groups {
		j.writer.Append(record.Event{Fault: &record.Fault{
			Name: j.name, Kind: record.Maintenance, Group: group, Began: began, From: began, To: record.GetTime(),
		}})
	}
}

func (j *injector) waitForEndpoint(node *cluster.Node, path string) {
	j.recordCommand(record.WaitForHealth, node.Node.String()+path, record.Success, func() error {
		return waitUntil(func() error {
			_, err := j.cluster.Operator.CallPath(node.ClientAddress, "", path, nil)
			return err
		})
	})
}

func (j *injector) stopGracefully(node *cluster.Node) {
	j.waitForEndpoint(node, "/safe-to-stop")
	j.recordCommand(record.Stop, node.Node.String(), record.Success, node.Stop)
}

// restartGracefully restarts one node of every group at the same time, as monitoring.md prescribes.
func (j *injector) restartGracefully(getSlot func(group int) int) {
	var restarts sync.WaitGroup
	startErrors := make([]error, len(j.cluster.Groups))
	for group, nodes := range j.cluster.Groups {
		restarts.Go(func() {
			node := nodes[getSlot(group)]
			j.stopGracefully(node)
			startErrors[group] = node.Start()
			j.waitForEndpoint(node, "/readyz")
		})
	}
	restarts.Wait()
	j.err = errors.Join(j.err, errors.Join(startErrors...))
}

// restartLeaders sends SIGTERM to the leaders of all groups, five times in a row.
func restartLeaders(j *injector) {
	j.recordMaintenance(func() {
		for range 5 {
			j.restartGracefully(j.workload.GetLeaderSlot)
			time.Sleep(500 * time.Millisecond)
		}
	})
}

// upgradeCluster moves a cluster of the previous release to the present one, after a node that was started too early
// has gone back, and migrates to a program of the present SDK. Afterwards the previous release must refuse to run on a
// node's data, and leave that data usable.
func upgradeCluster(j *injector) {
	present, previous := j.cluster.Operator.Binary, j.cluster.Groups[0][0].Binary
	setBinary := func(binary string) action {
		return func(node *cluster.Node) error {
			node.Binary = binary
			return nil
		}
	}
	earlySlots := j.getSlots()[1:2]
	startEarly := func() { j.applyToSlots(earlySlots, kill, setBinary(present), start) }
	j.recordFault(record.Other, earlySlots, startEarly, func() {
		time.Sleep(faultDuration)
		j.applyToSlots(earlySlots, kill, setBinary(previous), start)
		j.waitForEndpoint(j.cluster.Groups[j.group][earlySlots[0]], "/readyz")
	})

	crashClusterWhile(j, sleepFor(time.Second))
	j.recordCommand(record.RaiseVersion, "start the present release", record.Success, func() error {
		j.applyToNodes(j.cluster.GetNodes(), setBinary(present), start)
		if err := j.waitForRecovery(context.Background()); err != nil {
			return err
		}
		// The conversion restarts every node and changes the leaders, so a node may repeat a write that it forwards.
		var err error
		j.recordFault(record.Other, nil, func() {}, func() {
			err = j.cluster.Operator.RunCommand("cluster", "upgrade", "--to", fmt.Sprint(formatversion.Latest))
		})
		return err
	})
	// The outage is no maintenance without aborts: the starts that it has delayed then contend for the same locks.
	time.Sleep(faultDuration)
	j.err = errors.Join(j.err, j.workload.WaitForIncrements())
	j.recordMaintenance(func() {
		deployment, err := j.workload.AddDeployment(j.programPath)
		j.err = errors.Join(j.err, err)
		j.runDeploymentCommand(record.Activate, deployment, "deploy", j.programPath)
		j.runDeploymentCommand(record.Migrate, deployment, "deployment", "migrate", deployment)
		j.workload.MarkUpgraded()

		node := j.cluster.Groups[j.group][j.getSlots()[1]]
		j.stopGracefully(node)
		node.Binary = previous
		j.recordCommand(record.Upgrade, "the previous release exits", record.Success, func() error {
			if err := node.Start(); err != nil {
				return err
			}
			return node.WaitForExit(1)
		})
		node.Binary = present
		j.applyToNodes([]*cluster.Node{node}, start)
	})
}

// replaceMachine moves the stopped node in slot of the current group to a new address with an empty disk.
func (j *injector) replaceMachine(slot int) {
	node, arguments, err := j.cluster.ReplaceMachine(j.cluster.Groups[j.group][slot])
	j.err = errors.Join(j.err, err)
	if err != nil {
		return
	}
	j.runCommand(record.Replace, record.Success, append(slices.Clone(arguments), "--no-wait")...)
	j.applyToNodes([]*cluster.Node{node}, start)
	j.runCommand(record.Replace, record.Success, arguments...)
}

// replaceLeader replaces the leader's machine as operations.md prescribes, and then lets the old machine return.
func replaceLeader(j *injector) {
	old := j.cluster.Groups[j.group][j.getSlots()[0]]
	j.recordMaintenance(func() {
		j.stopGracefully(old)
		j.replaceMachine(old.Slot)
		j.applyToNodes([]*cluster.Node{old}, start)
		j.workload.ProbeReplacedMachine(old.ClientAddress, faultDuration)
		j.applyToNodes([]*cluster.Node{old}, kill)
	})
}

// replaceCrashedLeader replaces a machine while a follower is down, which has to learn the address when it returns.
func replaceCrashedLeader(j *injector) {
	slots := j.getSlots()
	j.recordFault(record.Other, slots[:2], func() { j.applyToSlots(slots[:2], kill) }, func() { j.replaceMachine(slots[0]) })
}

// waitForReplicas records whether isExpected comes to hold for the monitoring state of each of nodes.
func (j *injector) waitForReplicas(subject string, nodes []*cluster.Node, isExpected func(record.Node, *reprisev1.ReplicaState) bool) {
	j.recordCommand(record.Reload, subject, record.Success, func() error {
		return waitUntil(func() error {
			states, err := j.workload.GetReplicaStates()
			for _, node := range nodes {
				if err == nil && !isExpected(node.Node, states[node.Node]) {
					err = fmt.Errorf("node %v has the state %v", node.Node, states[node.Node])
				}
			}
			return err
		})
	})
}

func (j *injector) reloadEndpoints(keyIndexes ...int) {
	before, err := j.workload.GetReplicaStates()
	j.err = errors.Join(j.err, err, j.cluster.ReloadEndpoints(keyIndexes...))
	j.waitForReplicas(fmt.Sprint("all nodes load the keys ", keyIndexes), j.cluster.GetNodes(), func(node record.Node, state *reprisev1.ReplicaState) bool {
		return state.EndpointsHash != before[node].GetEndpointsHash()
	})
}

// rotateKeys rotates the feed's key as operations.md prescribes. While it waits for the endpoints' timeout, it renews
// all certificates and makes a leader reload an invalid file.
func rotateKeys(j *injector) {
	j.recordMaintenance(func() {
		j.reloadEndpoints(feed.FirstKey, feed.SecondKey)
		j.recordCommand(record.Reload, "renew certificates", record.Success, func() error {
			_, err := operator.RunExecutable(j.cluster.Operator.Binary, "credentials", "renew",
				"--topology", j.cluster.TopologyPath, "--credentials", j.cluster.Operator.CredentialsDirectory)
			return err
		})
		slot := j.getSlots()[0]
		leader := j.cluster.Groups[j.group][slot : slot+1]
		j.applyToNodes(leader, (*cluster.Node).ReloadInvalidTopology)
		j.waitForReplicas("an invalid file raises an alarm", leader, func(_ record.Node, state *reprisev1.ReplicaState) bool {
			return slices.ContainsFunc(state.Alarms, func(alarm *reprisev1.ReplicaAlarm) bool { return alarm.Kind == "configuration" })
		})
		time.Sleep(endpointTimeout)
		j.feed.SwitchKey()
		j.reloadEndpoints(feed.SecondKey)
		j.feed.RetireFirstKey()
		time.Sleep(2 * time.Second)
	})
}

// revokeDuringFault revokes a new token while inject keeps slots away, and returns that token.
func (j *injector) revokeDuringFault(kind record.FaultKind, slots []int, inject func()) operator.Token {
	token, err := j.workload.CreateCarrierToken()
	j.err = errors.Join(j.err, err)
	j.probeNodes(token, 100*time.Millisecond)
	j.recordFault(kind, slots, inject, func() {
		time.Sleep(2 * deliveryMargin)
		j.workload.RevokeToken(token, record.Success)
	})
	return token
}

// probeNodes uses token at every node of the current group.
func (j *injector) probeNodes(token operator.Token, duration time.Duration) {
	var nodes []record.Node
	for _, node := range j.cluster.Groups[j.group] {
		nodes = append(nodes, node.Node)
	}
	j.workload.ProbeNodes(nodes, token, duration)
}

// revokeWhileCrashed lets the leader miss a revocation and return with its disk, and a follower with an empty one.
func revokeWhileCrashed(j *injector) {
	slots := j.getSlots()[:2]
	token := j.revokeDuringFault(record.Crash, slots, func() { j.applyToSlots(slots, kill) })
	j.recordFault(record.Other, slots, func() {
		j.applyToSlots(slots[1:], erase, reboot)
		j.applyToSlots(slots, start)
	}, func() { j.probeNodes(token, 2*time.Second) })
}

// revokeWhilePaused sends requests with a revoked token to two paused nodes, which find them when they resume.
func revokeWhilePaused(j *injector) {
	slots := j.getSlots()[:2]
	token := j.revokeDuringFault(record.Silence, slots, func() { j.applyToSlots(slots, (*cluster.Node).Pause) })
	var probes sync.WaitGroup
	probes.Go(func() { j.probeNodes(token, 2*time.Second) })
	j.recordFault(record.Other, slots, sleepFor(500*time.Millisecond), func() { j.applyToSlots(slots, (*cluster.Node).Resume) })
	probes.Wait()
}

// revokeAndLoseTwoOfThreeHolders revokes on exactly three nodes of a group, applies damage to two of them, and keeps the
// third one and all other groups down. The four running nodes are a majority that has never seen the revocation.
func revokeAndLoseTwoOfThreeHolders(j *injector, damage ...action) {
	slots := j.getSlots()
	damaged, lagging := slots[1:3], slots[3:]
	backUpDisks(j, damaged)
	token := j.revokeDuringFault(record.Crash, lagging, func() { j.applyToSlots(lagging, kill) })
	crashClusterWhile(j, func() {
		j.applyToSlots(damaged, damage...)
		j.applyToSlots(slots[1:], start)
		j.probeNodes(token, faultDuration)
	})
}

// createBackup creates a backup for runLocalCluster to restore.
func (j *injector) createBackup() {
	if backup, err := j.workload.CreateBackup(j.directory, record.Success); err == nil {
		j.backups = append(j.backups, backup)
	}
}

// backUpWhileCrashing kills a follower before a backup, and all leaders once it has created its directory.
func backUpWhileCrashing(j *injector) {
	follower := j.getSlots()[1:2]
	j.recordFault(record.Other, nil, func() { j.applyToSlots(follower, kill) }, func() {
		entries, _ := os.ReadDir(j.directory)
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			defer cancel()
			j.createBackup()
		}()
		for present := entries; len(present) == len(entries) && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			present, _ = os.ReadDir(j.directory)
		}
		time.Sleep(time.Duration(j.random.IntN(50)) * time.Millisecond)
		for group, nodes := range j.cluster.Groups {
			j.err = errors.Join(j.err, nodes[j.workload.GetLeaderSlot(group)].Kill())
		}
		<-ctx.Done()
	})
}

// backUpForHeldTimers creates a backup with pending timers, whose restored cluster gets proofs before its timers run.
func backUpForHeldTimers(j *injector) {
	j.recordMaintenance(func() {
		if backup, err := j.workload.CreateBackupWithPendingTimers(j.directory); err == nil {
			j.backups = append(j.backups, backup)
		}
	})
}

// backUpForShortRetention creates a backup in whose restored cluster all outcomes expire. The source cluster has to keep
// its results and audits for the other claims.
func backUpForShortRetention(j *injector) {
	j.recordMaintenance(func() {
		if backup, err := j.workload.CreateBackup(j.directory, record.Success); err == nil {
			backup.ShortensRetention = true
			j.backups = append(j.backups, backup)
		}
	})
}
