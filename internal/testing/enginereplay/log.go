// Package enginereplay applies the recorded log of one group to an empty state with the stores of a node. It measures the time of
// Apply, and reports what each entry has produced. So two builds of the engine can be compared, even if their snapshots and
// state hashes differ. Both must accept the same entries, and give transactions the same numbers. docs/simulator.md has the commands.
package enginereplay

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// LogHeader begins a log file, which is a gob stream. The encoded entries follow, from the first of the group on.
type LogHeader struct {
	// GroupCount is that of the initial shard map.
	Group, GroupCount int
	// These are zero, except in some schedules of the simulator.
	AddressHashBits, WorkLimit int
}

// WriteLog creates the file at path. visitEntries passes each encoded enginepb.Entry to its argument.
func WriteLog(path string, header LogHeader, visitEntries func(add func(encoded []byte) error) error) error {
	return disk.StreamFileAtomically(disk.OS{}, path, func(output io.Writer) error {
		encoder := gob.NewEncoder(output)
		if err := encoder.Encode(header); err != nil {
			return err
		}
		return visitEntries(func(encoded []byte) error { return encoder.Encode(encoded) })
	})
}

// RecordNode writes the committed log of a stopped node to path. That log must not have been compacted.
func RecordNode(path string, header LogHeader, dataDirectory string) error {
	return WriteLog(path, header, func(add func([]byte) error) error {
		return consensus.ReadCommittedLog(disk.OS{}, dataDirectory, func(data []byte) error {
			if _, commands := attestation.SplitEntry(data); len(commands) > 0 {
				return add(commands)
			}
			return nil
		})
	})
}

// logReader reverses WriteLog.
type logReader struct {
	*os.File
	header  LogHeader
	decoder *gob.Decoder
}

func openLog(path string) (*logReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &logReader{File: file, decoder: gob.NewDecoder(bufio.NewReader(file))}
	if err := r.decoder.Decode(&r.header); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is not a recorded log: %w", path, err), file.Close())
	}
	return r, nil
}

// readEntry returns io.EOF after the last one. Each result has its own memory, because the state keeps parts of it.
func (r *logReader) readEntry() (encoded []byte, err error) {
	err = r.decoder.Decode(&encoded)
	return encoded, err
}
