package wal

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

var seedCount = flag.Uint64("seeds", 150, "number of random fault schedules")

// logModel is the expected contents of a log, including compacted entries.
type logModel struct {
	hardState hardState
	base      entryID
	entries   []*raftpb.Entry
}

func (m *logModel) getLastIndex() uint64 { return m.base.index + uint64(len(m.entries)) }

// matchesLog reports whether log is the model without a prefix that ends at or before compactedIndex.
func (m *logModel) matchesLog(t *testing.T, log *Log, compactedIndex uint64) bool {
	baseIndex := log.GetFirstIndex() - 1
	if log.hardState != m.hardState || log.GetLastIndex() != m.getLastIndex() || baseIndex < m.base.index || baseIndex > max(compactedIndex, m.base.index) {
		return false
	}
	count, expectedTerm := baseIndex-m.base.index, m.base.term
	if count > 0 {
		expectedTerm = m.entries[count-1].GetTerm()
	}
	term, err := log.GetTerm(baseIndex)
	return err == nil && term == expectedTerm && slices.EqualFunc(readAllEntries(t, log), m.entries[count:], isSameEntry)
}

// modelRun applies random operations and faults to a log, and tracks what a recovery may return.
type modelRun struct {
	t             *testing.T
	seed          uint64
	random        *rand.Rand
	device        *simulation.Disk
	segmentBytes  int64
	alignsToPages bool
	log           *Log
	// acknowledged has the last durable state, followed by the unsynced ones.
	acknowledged []logModel
	// failed has the states of the failed operations since the last successful write.
	failed         []logModel
	compactedIndex uint64
	lastTerm       uint64

	allowsUnsyncedTail bool
}

func TestRandomFaultsAgainstModel(t *testing.T) {
	const shardCount = 8
	for shard := range uint64(shardCount) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			for seed := shard; seed < *seedCount; seed += shardCount {
				runSchedule(t, seed)
			}
		})
	}
}

func runSchedule(t *testing.T, seed uint64) {
	runScheduleWithLayout(t, seed, false)
	runScheduleWithLayout(t, seed, true)
	runModel(t, seed, seed%2 == 0, true)
}

func runScheduleWithLayout(t *testing.T, seed uint64, alignsToPages bool) {
	runModel(t, seed, alignsToPages, false)
}

func runModel(t *testing.T, seed uint64, alignsToPages, allowsUnsyncedTail bool) {
	r := &modelRun{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), device: simulation.NewDisk(seed), acknowledged: []logModel{{}}}
	r.segmentBytes, r.alignsToPages = 512<<r.random.IntN(8), alignsToPages
	r.allowsUnsyncedTail = allowsUnsyncedTail
	r.recoverLog(true)
	for range 200 {
		r.injectFault()
		r.runOperation()
	}
}

func (r *modelRun) getCurrent() logModel { return r.acknowledged[len(r.acknowledged)-1] }

func (r *modelRun) injectFault() {
	r.device.SetFull(r.random.IntN(25) == 0)
	switch r.random.IntN(30) {
	case 0, 1:
		r.device.FailSyncsAfter(r.random.IntN(4), 1+r.random.IntN(2))
	case 2, 3:
		r.device.CrashAfter(r.random.IntN(10))
	case 4, 5:
		r.device.LosePowerAfter(r.random.IntN(10))
	}
}

func (r *modelRun) runOperation() {
	var err error
	switch choice := r.random.IntN(50); {
	case choice == 0:
		r.device.Crash()
		r.recoverLog(r.random.IntN(2) == 0)
	case choice == 1:
		if r.log.Close() == nil && !r.log.HasUnsyncedRecoveredTail() {
			r.acknowledged = []logModel{r.getCurrent()}
		}
		r.recoverLog(r.random.IntN(2) == 0)
	case choice == 2:
		r.lastTerm++
		current := r.getCurrent()
		next := logModel{hardState: current.hardState, base: entryID{index: r.drawIndex(3), term: r.lastTerm}}
		err = r.log.Reset(next.base.index, next.base.term)
		r.recordResult(next, true, err)
	case choice < 7:
		index := r.drawIndex(0)
		r.compactedIndex = max(r.compactedIndex, index)
		err = r.log.Compact(index)
	default:
		err = r.appendRandomEntries()
	}
	if errors.Is(err, simulation.ErrCrashed) || r.hasCrashed() {
		r.recoverLog(r.random.IntN(2) == 0)
	} else if err != nil && !isInjected(err) {
		r.t.Fatalf("seed %d: %v", r.seed, err)
	}
	if current := r.getCurrent(); !current.matchesLog(r.t, r.log, r.compactedIndex) {
		r.t.Fatalf("seed %d: open log differs from the model after error %v", r.seed, err)
	}
}

func (r *modelRun) hasCrashed() bool {
	_, err := r.log.config.FileSystem.List("/")
	return err != nil
}

func isInjected(err error) bool {
	return errors.Is(err, simulation.ErrCrashed) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO)
}

// drawIndex returns an index from the one before the first to excess after the last.
func (r *modelRun) drawIndex(excess uint64) uint64 {
	baseIndex := r.log.GetFirstIndex() - 1
	return baseIndex + r.random.Uint64N(r.log.GetLastIndex()+excess-baseIndex+1)
}

func (r *modelRun) appendRandomEntries() error {
	r.lastTerm++
	next, firstIndex := r.getCurrent(), r.log.GetLastIndex()+1
	if r.random.IntN(8) == 0 {
		firstIndex = r.drawIndex(0) + 1
	}
	entries := makeEntries(firstIndex, r.lastTerm, r.random.IntN(4), r.random.IntN(1<<r.random.IntN(12)))
	if len(entries) > 0 {
		next.entries = slices.Concat(next.entries[:firstIndex-next.base.index-1], entries)
	}
	var state *raftpb.HardState
	if r.random.IntN(2) == 0 {
		next.hardState = hardState{term: r.lastTerm, vote: r.random.Uint64N(5), commit: r.random.Uint64N(firstIndex)}
		state = makeHardState(next.hardState.term, next.hardState.vote, next.hardState.commit)
	}
	mustSync := r.random.IntN(2) == 0
	err := r.log.Append(state, entries, mustSync)
	if mustSync || state != nil || len(entries) > 0 {
		r.recordResult(next, mustSync, err)
	}
	return err
}

func (r *modelRun) recordResult(next logModel, isSynced bool, err error) {
	switch {
	case err != nil:
		r.failed = append(r.failed, next)
	case isSynced:
		r.acknowledged, r.failed = []logModel{next}, nil
	default:
		r.acknowledged, r.failed = append(r.acknowledged, next), nil
	}
}

// recoverLog reopens the log, with further faults during Open, and checks the result.
func (r *modelRun) recoverLog(losesPower bool) {
	for {
		if losesPower {
			r.device.LosePower()
		}
		r.injectFault()
		log, err := Open(Config{
			FileSystem: r.device.Mount(), Directory: testDirectory, SegmentBytes: r.segmentBytes,
			AlignsToPages: r.alignsToPages, AllowsUnsyncedTail: r.allowsUnsyncedTail,
		})
		if err == nil {
			r.log = log
			break
		}
		if !isInjected(err) {
			r.t.Fatalf("seed %d: %v", r.seed, err)
		}
		losesPower = r.random.IntN(2) == 0
	}
	for _, candidate := range slices.Concat(r.acknowledged, r.failed) {
		if candidate.matchesLog(r.t, r.log, r.compactedIndex) {
			if r.allowsUnsyncedTail && r.log.HasUnsyncedRecoveredTail() {
				r.acknowledged = append(r.acknowledged, candidate)
				return
			}
			r.acknowledged, r.failed = []logModel{candidate}, nil
			r.compactedIndex = r.log.GetFirstIndex() - 1
			return
		}
	}
	r.t.Fatalf("seed %d: recovered range [%d, %d] with hard state %v matches none of %d acknowledged and %d failed states",
		r.seed, r.log.GetFirstIndex(), r.log.GetLastIndex(), r.log.hardState, len(r.acknowledged), len(r.failed))
}
