package consensus

// A disk that was initialized again looks like that of a node which has missed its group's first election. Only a peer
// that has seen entries in that slot can tell them apart, so each node stores the slots in which it has.

import (
	"errors"
	"io/fs"
	"math/bits"
	"path"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	usedSlotsPath    = consensusDirectory + "/used_slots"
	usedSlotsVersion = 1
	// maxInitialIndex is that of the snapshot of InitializeFromSnapshot.
	maxInitialIndex = 1
)

// usedSlots has the bit 1<<slot for each peer whose log has been beyond maxInitialIndex.
type usedSlots struct {
	known, stored uint8
	isWriting     bool
}

// loadUsedSlots treats a damaged file as empty, which only makes isReinitialized miss a case. The file precedes the
// first log entry, so a log without it comes from an earlier release, under which any peer may have been used.
func (n *Node) loadUsedSlots() {
	payload, _, err := disk.ReadChecksummedFile(n.config.FileSystem, path.Join(n.config.Directory, usedSlotsPath), usedSlotsVersion)
	switch {
	case err == nil && len(payload) == 1:
		n.usedSlots = usedSlots{known: payload[0], stored: payload[0]}
	case !errors.Is(err, fs.ErrNotExist):
	case n.writer.durableLast.index > maxInitialIndex:
		n.usedSlots.known = (1<<platform.GroupSize - 1) &^ (1 << n.config.Self.Slot)
	default:
		if err := n.writeUsedSlots(0); err != nil {
			n.logger.Warn("cannot create the file of the used slots", "error", err)
		}
	}
}

func (n *Node) writeUsedSlots(known uint8) error {
	return disk.WriteChecksummedFile(n.config.FileSystem, path.Join(n.config.Directory, usedSlotsPath), usedSlotsVersion, []byte{known})
}

func (n *Node) recordUsedSlot(slot int, reply *consensuspb.ProbeReply) {
	if reply.LastIndex > maxInitialIndex {
		n.usedSlots.known |= 1 << slot
	}
}

// tickUsedSlots probes the peers until all are known to be used.
func (n *Node) tickUsedSlots() {
	u := &n.usedSlots
	if n.tickCount%n.electionTicks != 0 {
		return
	}
	if n.softState.Lead != raft.None && bits.OnesCount8(u.known) < platform.GroupSize-1 {
		n.broadcastProbe(&consensuspb.Probe{})
	}
	if known := u.known; known != u.stored && !u.isWriting {
		u.isWriting = true
		n.stage.Submit(platform.QueueMaintenance, func() func() {
			err := n.writeUsedSlots(known)
			return func() {
				u.isWriting = false
				if err == nil {
					u.stored = known
				}
			}
		})
	}
}

// isReinitialized reports whether this disk is newly initialized, and a complete round proves the loss of three disks.
func (n *Node) isReinitialized() bool {
	initial := getSnapshotPosition(n.snapshots.latest)
	if n.diskState != diskUnverified || initial.index > maxInitialIndex || n.writer.durableLast != initial {
		return false
	}
	var knownSlots, lostSlots uint8
	initialSlots := uint8(1) << n.config.Self.Slot
	for slot, reply := range n.recovery.round.replies {
		knownSlots |= uint8(reply.GetUsedSlots())
		switch {
		case reply == nil:
		case reply.DiskState < diskUnverified:
			lostSlots |= 1 << slot
		case reply.LastIndex <= initial.index:
			initialSlots |= 1 << slot
		}
	}
	return bits.OnesCount8(lostSlots|initialSlots&knownSlots) >= platform.Majority
}
