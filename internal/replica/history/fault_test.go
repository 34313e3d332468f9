package history

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestFailedReadIsReportedForALimitedTime(t *testing.T) {
	g := newGroup(t, 1)
	r := g.startReplica(0, 0)
	g.addBlocks(10)
	r.applyBlocks()
	g.checkError(r.syncStore())
	r.restartAt(g.getLastSequence())
	r.machine.GetDisk().SetAccessCheck(func(operation, _ string) error {
		if operation == "read" {
			return syscall.EIO
		}
		return nil
	})
	var ids []string
	for _, block := range g.blocks {
		for _, outcome := range block.Outcomes {
			ids = append(ids, outcome.Id)
		}
	}
	r.machine.Call(func() { r.store.FindOutcomes(ids, false, func([]Entry, error) {}) })
	g.waitUntil("the fault is reported", func() bool { return errors.Is(r.store.GetFault(), syscall.EIO) })
	r.machine.GetDisk().SetAccessCheck(nil)
	g.world.RunFor(faultDuration)
	g.checkError(r.store.GetFault())
}

func TestFailedSyncIsReportedUntilASyncSucceeds(t *testing.T) {
	g := newGroup(t, 1)
	r := g.startReplica(0, 0)
	appendBlocks := func() {
		g.addBlocks(1)
		r.applyBlocks()
		g.world.RunFor(5 * time.Second)
	}
	appendBlocks()
	r.machine.GetDisk().SetAccessCheck(func(operation, _ string) error {
		if operation == "sync" {
			return syscall.EIO
		}
		return nil
	})
	if err := r.syncStore(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returns %v, expected EIO", err)
	}
	appendBlocks()
	if err := r.store.GetFault(); !errors.Is(err, syscall.EIO) {
		t.Errorf("the fault after a buffered write is %v, expected EIO", err)
	}
	r.machine.GetDisk().SetAccessCheck(nil)
	g.waitUntil("the fault ends without a call of Sync", func() bool { return r.store.GetFault() == nil })
}
