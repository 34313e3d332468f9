package engine

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// recordedLog is the log of one group, with the results that the release of format version 3 computed.
type recordedLog struct {
	Group, GroupCount, WorkBudget, AddressHashBits int
	Entries                                        []recordedEntry
}

type recordedEntry struct {
	Entry []byte
	// FollowsRestore is set if the state was marked as restored before the entry.
	FollowsRestore bool `json:",omitempty"`
	// ResultHash is the result of applyRecordedEntry.
	ResultHash uint32
	// Dump, unless nil, is the memory after the entry.
	Dump []byte `json:",omitempty"`
}

// recordedData is Data whose hash must stay as it was during the recording.
type recordedData map[string][]byte

func (d recordedData) Get(address []byte) []byte { return d[string(address)] }

func (d recordedData) Put(address, value []byte) {
	delete(d, string(address))
	if len(value) > 0 {
		d[string(address)] = slices.Clone(value)
	}
}

func (d recordedData) GetHash() (hash uint64) {
	for address, value := range d {
		hash += xxh3.HashSeed(value, xxh3.HashString(address))
	}
	return hash
}

func (l *recordedLog) newState(data Data) *State {
	state := New(l.Group, l.GroupCount)
	state.workBudget = l.WorkBudget
	state.SetAddressHashBits(l.AddressHashBits)
	state.AttachData(data)
	return state
}

// applyRecordedEntry returns a hash of the history block, the attested hash and the state hash.
func applyRecordedEntry(t testing.TB, state *State, recorded recordedEntry) uint32 {
	if recorded.FollowsRestore {
		state.beginRestoration("recorded")
	}
	var entry enginepb.Entry
	testkit.RequireNoError(t, DecodeEntry(&entry, slices.Clone(recorded.Entry)))
	blockHash := xxh3.Hash(state.Apply(&entry).EncodedBlock)
	return uint32(xxh3.HashString(fmt.Sprint(blockHash, state.GetAttestedHash(), state.GetHash())))
}

// The file was recorded with previousrelease.Version3, and never changes. A failure means that a change of Apply is not
// guarded by the format version.
func TestEntriesOfVersion3AreAppliedAsByItsRelease(t *testing.T) {
	t.Parallel()
	file, err := os.Open("testdata/format-3.json.gz")
	testkit.RequireNoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	testkit.RequireNoError(t, err)
	var logs []recordedLog
	testkit.RequireNoError(t, json.NewDecoder(content).Decode(&logs))
	dumpCount := 0
	for logIndex, log := range logs {
		data := recordedData{}
		state := log.newState(data)
		for entryIndex, recorded := range log.Entries {
			if hash := applyRecordedEntry(t, state, recorded); hash != recorded.ResultHash {
				var entry enginepb.Entry
				decodeMessage(recorded.Entry, &entry)
				t.Errorf("entry %d of log %d gives the hash %08x, expected %08x: %.600s",
					entryIndex, logIndex, hash, recorded.ResultHash, entry.String())
				break
			}
			if recorded.Dump != nil {
				dumpCount++
				state = log.newState(data)
				testkit.RequireNoError(t, state.Load(bytes.NewReader(recorded.Dump)))
			}
		}
	}
	if dumpCount == 0 {
		t.Fatal("the recorded logs have no dump")
	}
}
