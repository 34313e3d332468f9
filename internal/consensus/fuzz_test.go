package consensus

import (
	"errors"
	"path"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// FuzzIdentityAndMarker starts a node on arbitrary payloads with valid checksums.
func FuzzIdentityAndMarker(f *testing.F) {
	for _, raftID := range []uint64{raft.None, getOriginalID(0), getOriginalID(1), getOriginalID(platform.GroupSize), raft.LocalAppendThread} {
		for _, kind := range []markerKind{markerAbsent, markerCurrent, markerStale, markerStale + 1} {
			record := append([]byte{byte(kind), byte(raftID), byte(raftID >> 8)}, make([]byte, 38)...)
			f.Add(wire.Encode(newIdentity(testClusterID, getNodeID(0), raftID)), record)
		}
	}
	f.Fuzz(func(t *testing.T, identityPayload, record []byte) {
		c := newStoppedCluster(t, 1)
		config := c.buildConfig(0)
		empty, err := readMarker(&config)
		c.requireNoError(err)
		c.requireNoError(empty.replaceFile(disk.EncodeChecksummed(markerVersion, append(empty.scope[:], record...))))
		c.requireNoError(disk.WriteChecksummedFile(config.FileSystem, path.Join(testDirectory, identityPath), identityVersion, identityPayload))
		if err := c.tryStart(0); errors.Is(err, platform.ErrUnsupportedFormat) {
			return
		} else if err != nil {
			t.Fatalf("Open returned %v, expected nil or ErrUnsupportedFormat", err)
		}
		c.world.RunFor(2 * time.Second)
		if raftID := c.getRaftID(0); raftID != raft.None && getSlot(raftID) != 0 {
			t.Fatalf("slot 0 runs with Raft ID %x of slot %d", raftID, getSlot(raftID))
		}
	})
}

// FuzzDecodeMembership checks that raft accepts every membership that decodeMembership does.
func FuzzDecodeMembership(f *testing.F) {
	const newID = 1 << 62
	for _, raftIDs := range [][2]uint64{{}, {newID, newID + 1}, {newID, newID}, {getOriginalID(0), 0}, {0, getOriginalID(0)}} {
		sample := getInitialMembership()
		sample.learnerIDs[0], sample.outgoingID = raftIDs[0], raftIDs[1]
		f.Add(wire.Encode(sample.encodeMembership()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := new(consensuspb.Membership)
		if encoded.UnmarshalVT(data) != nil {
			return
		}
		decoded, err := decodeMembership(encoded)
		if errors.Is(err, platform.ErrCorrupt) {
			return
		}
		c := newStoppedCluster(t, 1)
		c.requireNoError(err)
		c.markDisksCurrent(0)
		c.callOnLoop(0, func(p *testProcess) { p.node.membership = decoded })
		c.waitUntil("raft starts", time.Second, func() bool { return c.getProcess(0).node.raft != nil })
	})
}
