package history

import (
	"errors"
	"syscall"
	"testing"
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
