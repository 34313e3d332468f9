package enginereplay

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/filemapping"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// dataCacheBytes holds the accounts of the standard profile.
const dataCacheBytes = 1 << 30

// Report is the result of a replay. Builds of different commits exchange it as JSON, so its fields must keep their names.
type Report struct {
	// OutputHashes covers the history block, the chunks and the changes of values of each entry.
	OutputHashes []uint64
	// OutputText describes those of the entry that Replay was asked for.
	OutputText  string
	HistoryHash uint64
	// Duration is the CPU time of the decoding, Apply and the attested hash, and OutcomeCount the number of ended transactions. Both
	// count from the first entry with a client's message on, which omits the load phase of a benchmark.
	Duration     time.Duration
	OutcomeCount int
}

// Replay applies the log at path. Unless describedIndex is negative, it ends with the entry of that index, counted from 0.
func Replay(path string, describedIndex int) (report *Report, err error) {
	log, err := openLog(path)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	directory, err := os.MkdirTemp("", "replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	loaded, err := replica.LoadCheckpoint(replica.Config{
		Self: platform.NodeID{Group: log.header.Group}, GroupCount: log.header.GroupCount, AddressHashBits: log.header.AddressHashBits,
		FileSystem: disk.OS{}, Engine: pebblekv.NewEngine(nil), MapFile: filemapping.MapFile, Directory: directory, DataCacheBytes: dataCacheBytes,
	}, "")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, loaded.Close()) }()
	r := &replayer{stores: replica.NewLogReplay(loaded)}
	if log.header.WorkLimit != 0 {
		r.stores.GetState().SetWorkLimit(log.header.WorkLimit)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for index := 0; describedIndex < 0 || index <= describedIndex; index++ {
		encoded, err := log.readEntry()
		if err == io.EOF {
			break
		} else if err == nil {
			err = r.applyEntry(encoded, index == describedIndex)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d of %s: %w", index, path, err)
		}
	}
	_, r.report.HistoryHash = r.stores.GetState().GetHistoryPosition()
	return &r.report, nil
}

type replayer struct {
	stores *replica.LogReplay
	entry  enginepb.Entry
	report Report
	// lastSent has the last chunk to each group that an earlier entry has produced.
	lastSent    []uint64
	isMeasuring bool
}

// applyEntry measures neither the loading of values nor the writes of the stores, which a node does on other threads.
func (r *replayer) applyEntry(encoded []byte, isDescribed bool) error {
	state, result := r.stores.GetState(), &engine.Result{}
	for _, address := range state.AppendAddresses(nil, encoded) {
		state.GetValue(address)
	}
	startTime := getThreadTime()
	if err := engine.DecodeEntry(&r.entry, encoded); err != nil {
		return err
	}
	if state.IsSealed() {
		state.ApplyPhaseChange(&r.entry)
	} else {
		result = state.Apply(&r.entry)
		state.GetAttestedHash()
	}
	r.isMeasuring = r.isMeasuring || len(r.entry.Messages) > 0
	if r.isMeasuring {
		r.report.Duration += getThreadTime() - startTime
		r.report.OutcomeCount += len(result.Block.Outcomes)
	}
	output := entryOutput{block: result.EncodedBlock, chunks: r.takeNewChunks(state), changes: result.Changes}
	r.report.OutputHashes = append(r.report.OutputHashes, output.computeHash())
	if isDescribed {
		r.report.OutputText = output.formatText()
	}
	return r.stores.WriteStores()
}

func (r *replayer) takeNewChunks(state *engine.State) (chunks []sentChunk) {
	r.lastSent = append(r.lastSent, make([]uint64, state.GetStreamCount()-len(r.lastSent))...)
	for group := range r.lastSent {
		for r.lastSent[group] < state.GetStream(group).LastSent {
			r.lastSent[group]++
			chunks = append(chunks, sentChunk{group, state.GetChunk(group, r.lastSent[group])})
		}
	}
	return chunks
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		panic(fmt.Errorf("reading the CPU time of the thread: %w", err))
	}
	return time.Duration(now.Nano())
}
