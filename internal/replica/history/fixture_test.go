package history

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	hour        = int64(time.Hour / time.Microsecond)
	testTimeout = 5 * time.Minute
)

// group is a simulated group and the chain of blocks that its state machines produce.
type group struct {
	testing.TB
	world        *simulation.World
	usesRealDisk bool
	retention    time.Duration
	// blocks[i] has sequence i+1.
	blocks []*historypb.Block
	time   int64
}

func newGroup(t testing.TB, seed uint64) *group {
	return &group{TB: t, world: simulation.NewWorld(seed), time: simulation.StartTime.UnixMicro()}
}

// runOnEachDisk runs test on the simulated disk, and on the real one with the simulated loop and network.
func runOnEachDisk(t *testing.T, test func(*group)) {
	for name, usesRealDisk := range map[string]bool{"simulated": false, "real": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1)
			g.usesRealDisk = usesRealDisk
			test(g)
		})
	}
}

func (g *group) checkError(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *group) waitUntil(description string, condition func() bool) {
	g.Helper()
	if !g.world.RunUntil(condition, testTimeout) {
		g.Fatalf("timeout while waiting until %s", description)
	}
}

func (g *group) getLastSequence() uint64 { return uint64(len(g.blocks)) }

func (g *group) getHash(sequence uint64) uint64 {
	if sequence == 0 {
		return 0
	}
	return historyhash.HashBlock(g.blocks[sequence-1])
}

func encodeProto(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func newDigest(name string) (digest [16]byte) {
	copy(digest[:], name)
	return digest
}

// addBlock extends the chain by a block with contractCount outcomes and receipts.
func (g *group) addBlock(contractCount int) *historypb.Block {
	g.time += 1000
	block := &historypb.Block{Sequence: g.getLastSequence() + 1, Time: g.time, PreviousHash: g.getHash(g.getLastSequence())}
	for index := range contractCount {
		id := fmt.Sprintf("c-%d-%d", block.Sequence, index)
		outcome := &historypb.Outcome{Id: id, Timestamp: g.time, Result: []byte("result of " + id)}
		if index%3 == 2 {
			outcome = &historypb.Outcome{Id: id, ErrorCode: "deadline", ErrorMessage: "message of " + id, ReleasePending: true,
				SideEffects: []byte("details of " + id)}
		}
		if index%2 == 0 {
			outcome.Annotations = annotations.EncodeLabels(annotations.SortLabels(map[string]string{"shipper": id}))
		}
		digest := newDigest(id)
		block.Outcomes = append(block.Outcomes, outcome)
		block.Audits = append(block.Audits, encodeProto(&historypb.Audit{Program: "settle", Input: []byte(id)}))
		block.Messages = append(block.Messages, &historypb.MessageReceipt{Digest: digest[:], ExpiryTime: g.time + hour})
	}
	g.blocks = append(g.blocks, block)
	return block
}

func (g *group) addBlocks(blockCount int) {
	for range blockCount {
		g.addBlock(g.world.Random().IntN(6))
	}
}

// replica is a store and the position of its state machine.
type replica struct {
	*group
	machine     *simulation.Machine
	store       *Store
	position    uint64
	corruptions []error
}

func (r *replica) Receive(from platform.NodeID, _ platform.Channel, payload []byte) {
	r.store.Receive(from, payload)
}

func (r *replica) Flush() {}

// startReplica starts a replica whose state machine is at position.
func (g *group) startReplica(slot int, position uint64) *replica {
	g.Helper()
	id := platform.NodeID{Group: 3, Slot: slot}
	r := &replica{group: g, machine: g.world.GetMachine(id), position: position}
	directory := "/node/history"
	if g.usesRealDisk {
		directory = g.TempDir()
		g.Cleanup(func() { g.checkError(r.store.Close()) })
	}
	g.checkError(r.machine.Start(func(loop platform.Loop, network platform.Network) (_ simulation.Process, err error) {
		config := Config{
			Self: id, Loop: loop, Network: network, FileSystem: r.machine.GetFileSystem(), Directory: directory,
			Retention: cmp.Or(g.retention, topology.DefaultRetention), ScrubInterval: time.Minute,
			MaxUnflushedEntryCount: 200,
			OnCorruption:           func(err error) { r.corruptions = append(r.corruptions, err) },
		}
		if g.usesRealDisk {
			config.FileSystem = disk.OS{}
		}
		r.store, err = Open(config)
		if err != nil {
			return nil, err
		}
		r.store.SetPosition(r.position, g.getHash(r.position))
		return r, nil
	}))
	return r
}

// startSyncedReplica starts a replica that has durably stored the whole chain.
func (g *group) startSyncedReplica(slot int) *replica {
	g.Helper()
	r := g.startReplica(slot, 0)
	r.applyBlocks()
	g.checkError(r.syncStore())
	return r
}

// restartAt loses power and restarts from a snapshot at position.
func (r *replica) restartAt(position uint64) {
	r.Helper()
	if r.usesRealDisk {
		r.checkError(r.store.Close())
	}
	r.machine.LosePower()
	r.position = position
	r.checkError(r.machine.Restart())
}

func (r *replica) installSnapshot(position uint64) {
	r.position = position
	r.machine.Call(func() { r.store.SetPosition(position, r.getHash(position)) })
}

// applyBlocks appends the rest of the chain without running any job.
func (r *replica) applyBlocks() {
	r.machine.Call(func() {
		for ; r.position < r.getLastSequence(); r.position++ {
			r.store.Append(r.position+1, encodeProto(r.blocks[r.position]))
		}
	})
}

// waitForResult calls start on the loop and waits for its callback, which must be asynchronous.
func waitForResult[T any](r *replica, start func(done func(T, error))) (result T, err error) {
	r.Helper()
	isDone := false
	r.machine.Call(func() {
		start(func(value T, valueError error) { result, err, isDone = value, valueError, true })
		if isDone {
			r.Error("the callback ran before the method returned")
		}
	})
	r.waitUntil("the callback runs", func() bool { return isDone })
	return result, err
}

func (r *replica) syncStore() error {
	r.Helper()
	_, err := waitForResult(r, func(done func(any, error)) { r.store.Sync(func(err error) { done(nil, err) }) })
	return err
}

// lookUpKeys returns the results for ids followed by those for digests.
func (r *replica) lookUpKeys(ids []string, digests [][16]byte, now int64) ([]bool, error) {
	r.Helper()
	return waitForResult(r, func(done func([]bool, error)) {
		r.store.Lookup(ids, digests, now, func(exists []bool, receipts []Receipt, err error) {
			for _, receipt := range receipts {
				exists = append(exists, receipt.Exists)
			}
			done(exists, err)
		})
	})
}

func (r *replica) findOutcomes(ids []string, includeAudit bool) ([]Entry, error) {
	r.Helper()
	return waitForResult(r, func(done func([]Entry, error)) { r.store.FindOutcomes(ids, includeAudit, done) })
}

func (r *replica) readBlocks(afterSequence uint64, maxBytes int, includeAudit bool) ([]*historypb.Block, error) {
	r.Helper()
	return waitForResult(r, func(done func([]*historypb.Block, error)) {
		r.store.ReadBlocks(afterSequence, maxBytes, includeAudit, done)
	})
}

func (r *replica) waitUntilComplete() {
	r.Helper()
	r.waitUntil("the history is complete", r.store.IsComplete)
}

// checkContents checks every query against expected, which must be a prefix of the store's chain.
func (r *replica) checkContents(expected []*historypb.Block) {
	r.Helper()
	ids, digests := []string{"absent"}, [][16]byte{newDigest("absent")}
	entries, idExists, digestExists := []Entry{{}}, []bool{false}, []bool{false}
	for _, block := range expected {
		for index, outcome := range block.Outcomes {
			entry := Entry{Outcome: outcome}
			if len(block.Audits) > 0 {
				entry.Audit = &historypb.Audit{}
				r.checkError(entry.Audit.UnmarshalVT(block.Audits[index]))
			}
			ids, entries, idExists = append(ids, outcome.Id), append(entries, entry), append(idExists, true)
		}
		for _, receipt := range block.Messages {
			digests, digestExists = append(digests, [16]byte(receipt.Digest)), append(digestExists, true)
		}
	}
	exists, err := r.lookUpKeys(ids, digests, 0)
	r.checkError(err)
	if !slices.Equal(exists, append(idExists, digestExists...)) {
		r.Fatalf("Lookup returned %v", exists)
	}
	found, err := r.findOutcomes(ids, true)
	r.checkError(err)
	for index, entry := range entries {
		if !proto.Equal(found[index].Outcome, entry.Outcome) || !proto.Equal(found[index].Audit, entry.Audit) {
			r.Fatalf("FindOutcomes returned %v for %q, expected %v", found[index], ids[index], entry)
		}
	}
	for index := 0; index < len(expected); {
		blocks, err := r.readBlocks(uint64(index), 4<<10, true)
		r.checkError(err)
		if len(blocks) == 0 {
			r.Fatalf("ReadBlocks returned nothing after sequence %d", index)
		}
		for _, block := range blocks[:min(len(blocks), len(expected)-index)] {
			if !proto.Equal(block, expected[index]) {
				r.Fatalf("block %d is %.2000v, expected %.2000v", index+1, block, expected[index])
			}
			index++
		}
	}
	if len(r.corruptions) > 0 {
		r.Fatalf("unexpected corruption: %v", r.corruptions)
	}
}
