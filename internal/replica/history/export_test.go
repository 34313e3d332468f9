package history

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/platform"
)

// The source has tombstones, and blocks after the cut. The import fills its index several times.
func TestImportedStoreEqualsTheExportedPrefix(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = 48 * time.Hour
	g.addBlocks(50)
	source := g.startSyncedReplica(0)
	source.advanceBlockTime(49)
	for range 100 {
		g.addBlock(200)
	}
	lastSequence := g.getLastSequence()
	g.addBlocks(5)
	source.applyBlocks()

	partCount := importHistory(g, source, lastSequence)
	target := g.startReplica(1, lastSequence)
	target.restartAt(lastSequence)
	if partCount < 2 || target.store.known.getPrefixLength() != lastSequence {
		t.Fatalf("after %d parts and a power loss the store has the blocks %v, expected several parts and 1 to %d", partCount, target.store.known, lastSequence)
	}
	target.checkContents(g.getExpiredBlocks()[:lastSequence])
}

// A source that holds its timers after a restore keeps receipts beyond their expiry time.
func TestImportKeepsExpiredReceipts(t *testing.T) {
	g := newGroup(t, 1)
	receipt := g.addBlock(1).Messages[0]
	backupTime := g.time
	receipt.ExpiryTime = backupTime + 1
	source := g.startSyncedReplica(0)
	source.store.LimitExpiryTime(backupTime)
	source.advanceBlockTime(72)
	for range 100 {
		g.addBlock(200)
	}
	source.applyBlocks()
	importHistory(g, source, g.getLastSequence())
	target := g.startReplica(1, g.getLastSequence())
	target.store.LimitExpiryTime(backupTime)
	exists, err := target.lookUpKeys(nil, [][16]byte{[16]byte(receipt.Digest)}, backupTime)
	if err != nil || !exists[0] {
		t.Fatalf("Lookup at the time of the backup returns %v, %v; expected the receipt", exists, err)
	}
}

// importHistory copies the blocks of source up to lastSequence to the machine of slot 1.
func importHistory(g *group, source *replica, lastSequence uint64) (partCount int) {
	var exported []byte
	for sequence := uint64(1); sequence <= lastSequence; partCount++ {
		data, err := waitForResult(source, func(done func([]byte, error)) {
			source.store.ExportBlocks(sequence, lastSequence, func(data []byte, nextSequence uint64, err error) {
				sequence = nextSequence
				done(data, err)
			})
		})
		g.checkError(err)
		exported = append(exported, data...)
	}
	fileSystem := g.world.GetMachine(platform.NodeID{Group: 3, Slot: 1}).GetFileSystem()
	config := Config{FileSystem: fileSystem, Directory: "/node/history", MaxUnflushedEntryCount: 200, Retention: g.retention}
	g.checkError(Import(config, func(add func([]byte) error) (err error) {
		for len(exported) > 0 && err == nil {
			encoded, length := protowire.ConsumeBytes(exported)
			exported, err = exported[length:], add(encoded)
		}
		return err
	}))
	return partCount
}
