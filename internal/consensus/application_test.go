package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// testState is the replicated state of the test application: a hash chain over all entries.
type testState struct{ Index, Digest uint64 }

// testProcess is a simulated process that runs a Node and is its Application. It reports what it
// observes to the cluster's checks.
type testProcess struct {
	cluster    *testCluster
	slot       int
	loop       platform.Loop
	fileSystem platform.FileSystem
	node       *Node
	client     *Client

	state    testState
	isLoaded bool
	// hasSnapshotWork is true from WriteSnapshot or LoadSnapshot until the operation has ended.
	hasSnapshotWork bool
	// syncedIndex is the applied index at the last call of Config.SyncApplication.
	syncedIndex uint64
	// busyDuration is the sum of the applyDelays so far.
	busyDuration time.Duration
	// installCount includes the initial snapshot.
	installCount int
	// reportedStatus is the status at the last ChangeRole.
	reportedStatus Status
	// proposalCount counts the accepted proposals of proposalTerm.
	proposalTerm, proposalCount uint64
}

func (p *testProcess) Receive(from platform.NodeID, channel platform.Channel, payload []byte) {
	p.client.Receive(from, channel, payload)
}

func (p *testProcess) ReportUnreachable(peer platform.NodeID, _ bool) {
	p.client.ReportUnreachable(peer)
}

func (p *testProcess) Flush() {
	p.client.Flush()
	status, reported := p.client.GetStatus(), p.reportedStatus
	if status.Role != reported.Role || status.Term != reported.Term || status.LeaderSlot != reported.LeaderSlot || status.Serving != reported.Serving {
		p.cluster.failTest("slot %d has status %+v after Flush, but ChangeRole last saw %+v", p.slot, status, reported)
	}
	// An idle writer lets the node acknowledge its whole log, so the marker must cover all of it.
	if n, w := p.node, &p.node.writer; n.diskState == diskCurrent && w.isIdle() && n.haltReason == "" {
		if expected := buildMarkerRecord(n.getMarkerKind(), n.identity.RaftId, w.durableState, w.durableLast); w.marker.stored != expected {
			p.cluster.failTest("slot %d has marker %+v, expected %+v", p.slot, w.marker.stored, expected)
		}
	}
	if p.node.diskState < diskUnverified && p.cluster.isDiskIntact != nil && p.cluster.isDiskIntact(p.slot) {
		p.cluster.failTest("slot %d considers its intact disk lost", p.slot)
	}
}

func (p *testProcess) Apply(index, term uint64, data []byte) {
	if !p.isLoaded || index != p.state.Index+1 {
		p.cluster.failTest("slot %d applies index %d after %d, isLoaded %v", p.slot, index, p.state.Index, p.isLoaded)
	}
	if p.reportedStatus.Role == RoleLeader && term > p.reportedStatus.Term {
		p.cluster.failTest("slot %d applies an entry of term %d as leader of term %d", p.slot, term, p.reportedStatus.Term)
	}
	p.state = testState{Index: index, Digest: xxh3.HashSeed(data, p.state.Digest^term)}
	p.cluster.checkApplied(p.slot, p.state, term, data)
	if delay := p.cluster.applyDelays[p.slot]; delay > 0 {
		p.busyDuration += delay
		p.cluster.getMachine(p.slot).StallStage(platform.StageState, delay)
	}
}

func (p *testProcess) ChangeRole() {
	p.reportedStatus = p.client.GetStatus()
	if p.reportedStatus.Role == RoleLeader {
		p.cluster.checkLeader(p, p.reportedStatus.Term)
	}
}

func (p *testProcess) CanLead() bool { return !p.cluster.cannotLead[p.slot] }

func (p *testProcess) CanVote() bool { return !p.cluster.cannotVote[p.slot] }

// proposeEntry proposes an entry that names its term and its number in that term.
func (p *testProcess) proposeEntry(paddingBytes int) error {
	if term := p.client.GetStatus().Term; term != p.proposalTerm {
		p.proposalTerm, p.proposalCount = term, 0
	}
	data := make([]byte, 24+paddingBytes)
	binary.LittleEndian.PutUint64(data, p.proposalTerm)
	binary.LittleEndian.PutUint64(data[8:], p.proposalCount+1)
	// Random padding keeps its size in the log.
	for offset := 16; offset+8 <= len(data); offset += 8 {
		binary.LittleEndian.PutUint64(data[offset:], p.loop.Random().Uint64())
	}
	err := p.client.Propose(data)
	if err == nil {
		p.proposalCount++
	}
	return err
}

// checkReadIndex checks that a successful ReadIndex covers everything that any node had applied before it.
func (p *testProcess) checkReadIndex(done func(error)) {
	expectedIndex := p.cluster.getCommittedIndex()
	p.client.ReadIndex(func(err error) {
		if err == nil && p.state.Index < expectedIndex {
			p.cluster.failTest("slot %d reads at index %d, but index %d was applied before the read", p.slot, p.state.Index, expectedIndex)
		}
		done(err)
	})
}

func (p *testProcess) beginSnapshotWork() {
	if p.hasSnapshotWork {
		p.cluster.failTest("slot %d has two snapshot operations in progress", p.slot)
	}
	p.hasSnapshotWork = true
}

const (
	stateFileName = "state"
	tableFileName = "tables/000001.sst"
)

func (p *testProcess) PrepareSnapshot(done func(error)) { done(nil) }

func (p *testProcess) WriteSnapshot(directory string, done func(error)) {
	p.beginSnapshotWork()
	state, _ := binary.Append(nil, binary.LittleEndian, p.state)
	p.loop.Submit(platform.QueueSnapshot, func() func() {
		err := errors.Join(
			writeUnsyncedFile(p.fileSystem, path.Join(directory, stateFileName), disk.EncodeChecksummed(1, state)),
			p.fileSystem.MakeDirectories(path.Join(directory, path.Dir(tableFileName))),
		)
		if err == nil {
			err = disk.WriteFileAtomically(p.fileSystem, path.Join(directory, tableFileName), p.cluster.getTable())
		}
		return func() {
			p.hasSnapshotWork = false
			done(err)
		}
	})
}

func writeUnsyncedFile(fileSystem platform.FileSystem, filePath string, data []byte) error {
	file, err := fileSystem.Create(filePath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

func (p *testProcess) LoadSnapshot(directory string, done func(install, discard func(), err error)) {
	p.beginSnapshotWork()
	p.loop.Submit(platform.QueueSnapshot, func() func() {
		state, err := p.readSnapshot(directory)
		err, p.cluster.loadErrors[p.slot] = errors.Join(err, p.cluster.loadErrors[p.slot]), nil
		discard := func() { p.hasSnapshotWork = false }
		install := func() {
			if state.Index < p.state.Index {
				p.cluster.failTest("slot %d installs index %d after applying %d", p.slot, state.Index, p.state.Index)
			}
			p.cluster.checkState(p.slot, state)
			p.state, p.isLoaded, p.hasSnapshotWork = state, true, false
			p.installCount++
		}
		return func() {
			p.loop.After(p.cluster.loadDelays[p.slot], func() {
				p.hasSnapshotWork = err == nil
				done(install, discard, err)
			})
		}
	})
}

func (p *testProcess) readSnapshot(directory string) (state testState, err error) {
	if directory == "" {
		return state, nil
	}
	data, _, stateErr := disk.ReadChecksummedFile(p.fileSystem, path.Join(directory, stateFileName), 1)
	table, tableErr := disk.ReadFile(p.fileSystem, path.Join(directory, tableFileName))
	if err := errors.Join(stateErr, tableErr); err != nil {
		return state, err
	}
	if _, err := binary.Decode(data, binary.LittleEndian, &state); err != nil || !bytes.Equal(table, p.cluster.getTable()) {
		return state, fmt.Errorf("%w: the snapshot in %s has unexpected contents", platform.ErrCorrupt, directory)
	}
	return state, nil
}

// busyStage has a clock that advances during Apply, which takes no virtual time.
type busyStage struct {
	platform.Stage
	process *testProcess
}

func (s busyStage) Now() time.Duration { return s.Stage.Now() + s.process.busyDuration }
