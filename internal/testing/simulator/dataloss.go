package simulator

import (
	"errors"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

// MaxLostDisks is the number of a group's nodes whose data may be lost or wrong at one time.
const MaxLostDisks = platform.GroupSize - platform.Majority

// stateAlteration is a change to the memory of a running replica.
type stateAlteration uint8

const (
	notAltered stateAlteration = iota
	alteredState
)

// dataLoss tracks a node from a fault that loses or changes its data until it has recovered.
type dataLoss struct {
	isUnrecovered bool
	// index was the last committed one at the fault.
	index uint64
	// alteration concerns the running process.
	alteration stateAlteration
	// flippedBytes may still be on the disk, unnoticed.
	flippedBytes []flippedByte
}

type flippedByte struct {
	path   string
	offset int64
	value  byte
}

func (n *Node) recordLoss(event string, attributes ...any) {
	n.loss.isUnrecovered, n.loss.index = true, n.cluster.Checker.GetLastIndex(n.ID.Group)
	n.cluster.logEvent(event, append([]any{"node", n.ID}, attributes...)...)
}

// CountLostDisks returns the number of a group's nodes that have not recovered from a loss of data.
func (c *Cluster) CountLostDisks(group int) (count int) {
	for _, node := range c.groups[group] {
		if node.loss.isUnrecovered {
			count++
		}
	}
	return count
}

// WipeDisk stops the process and empties its disk.
func (n *Node) WipeDisk() {
	n.recordLoss("fault: wiped disk")
	n.GetDisk().Wipe()
}

// RollBackDisk stops the process and replaces its disk by an earlier result of Disk.SaveImage.
func (n *Node) RollBackDisk(image *simulation.Image) {
	n.recordLoss("fault: rolled-back disk")
	n.GetDisk().RestoreImage(image)
}

// CorruptDisk inverts a random byte of a random file, whether or not the process is running.
func (n *Node) CorruptDisk() {
	files := slices.DeleteFunc(n.GetDisk().ListFiles(), func(file simulation.FileInfo) bool { return file.Size == 0 })
	if len(files) == 0 {
		return
	}
	file := drawElement(n.cluster.random, files...)
	flipped := flippedByte{path: file.Path, offset: n.cluster.random.Int64N(file.Size)}
	n.recordLoss("fault: corrupt disk", "path", flipped.path, "offset", flipped.offset)
	if err := n.GetDisk().FlipByte(flipped.path, flipped.offset); err != nil {
		panic(err)
	}
	flipped.value, _ = n.readByte(flipped.path, flipped.offset)
	n.loss.flippedBytes = append(n.loss.flippedBytes, flipped)
}

func (n *Node) readByte(path string, offset int64) (value byte, exists bool) {
	file, err := n.GetFileSystem().OpenReadOnly(path)
	if err != nil {
		return 0, false
	}
	var buffer [1]byte
	_, err = file.ReadAt(buffer[:], offset)
	return buffer[0], errors.Join(err, file.Close()) == nil
}

// AlterState changes an unused account in the memory of the running replica, as a hardware fault might.
// It also empties emptiedAccounts, so that it grants other reservations than its peers.
func (n *Node) AlterState(emptiedAccounts ...string) {
	n.alterAccounts(func() int64 { return 1 + n.cluster.random.Int64N(1<<60) }, emptiedAccounts)
}

// AlterStateBy adds delta to the unused account, so several replicas can differ in the same way.
func (n *Node) AlterStateBy(delta int64) { n.alterAccounts(func() int64 { return delta }, nil) }

func (n *Node) alterAccounts(getDelta func() int64, emptiedAccounts []string) {
	n.recordLoss("fault: altered state")
	n.Post(0, func() {
		if n.data == nil {
			return
		}
		n.recordLoss("state altered", "emptied_accounts", emptiedAccounts)
		n.loss.alteration = alteredState
		change := engine.Change{Address: newAccountAddress("unused"), Delta: getDelta()}
		n.data.Put(change.Address, change.ApplyTo(nil))
		for _, account := range emptiedAccounts {
			n.data.Put(newAccountAddress(account), nil)
		}
	})
}

// endAlteration notes that the state was replaced. What it has written to the history is compared with the next
// entries that have a later time.
func (n *Node) endAlteration() {
	if n.loss.alteration != notAltered {
		n.loss.alteration, n.loss.index = notAltered, n.cluster.Checker.GetLastIndex(n.ID.Group)+1
	}
}

func newAccountAddress(account string) []byte {
	return keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account)
}

// noticeRecovery applies the operator's criterion: the node is a voter again and has its whole history.
func (n *Node) noticeRecovery() {
	loss := &n.loss
	if !loss.isUnrecovered || loss.alteration != notAltered || n.IsPaused() {
		return
	}
	if status := n.GetStatus(); !isHealthy(status) || status.AppliedIndex <= loss.index || n.hasFlippedByte() {
		return
	}
	*loss = dataLoss{}
	n.cluster.logEvent("recovered from data loss", "node", n.ID)
}

// hasFlippedByte also looks at files with the same name elsewhere, which may be renamed or linked copies.
func (n *Node) hasFlippedByte() bool {
	if len(n.loss.flippedBytes) == 0 {
		return false
	}
	for _, file := range n.GetDisk().ListFiles() {
		for _, flipped := range n.loss.flippedBytes {
			if !strings.HasSuffix(file.Path, flipped.path[strings.LastIndexByte(flipped.path, '/'):]) {
				continue
			}
			if value, exists := n.readByte(file.Path, flipped.offset); exists && value == flipped.value {
				return true
			}
		}
	}
	return false
}

// checkRebuild requires that a replica discards its data only after that data was damaged.
func (n *Node) checkRebuild() {
	if !n.loss.isUnrecovered && !n.isRebuildAllowed {
		checker.Fail(checker.CheckDurability, "node %v discards its data, although no fault has damaged it", n.ID)
	}
	n.isRebuildAllowed = false
	n.recordLoss("replica discards its data")
}

// checkStopCause rejects an error after which a real node would exit and wait for an operator.
func (n *Node) checkStopCause(cause error) {
	if errors.Is(cause, platform.ErrUnsupportedFormat) {
		checker.Fail(checker.CheckLiveness, "node %v stops permanently: %v", n.ID, cause)
	}
}

// MarkDiskCurrent stops the process and states, as an operator would, that its disk is current.
func (n *Node) MarkDiskCurrent() error {
	n.cluster.logEvent("disk marked current", "node", n.ID)
	n.Crash()
	return consensus.MarkDiskCurrent(consensus.Config{
		ClusterID: clusterID, Self: n.ID, FileSystem: n.GetFileSystem(), Directory: dataDirectory,
		MarkerFileSystem: n.GetMarkerFileSystem(), MarkerPath: markerPath, BootID: n.GetBootID(),
	})
}
