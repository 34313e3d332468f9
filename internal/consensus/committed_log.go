package consensus

import (
	"errors"
	"fmt"
	"path"

	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/platform"
)

// ReadCommittedLog passes the data of each committed proposal in the directory of a stopped node to visit, from index 1 on.
func ReadCommittedLog(fileSystem platform.FileSystem, directory string, visit func(data []byte) error) (err error) {
	logPath := path.Join(directory, logDirectory)
	// wal.Open would create a log.
	if _, err := fileSystem.List(logPath); err != nil {
		return err
	}
	log, err := wal.Open(wal.Config{FileSystem: fileSystem, Directory: logPath})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if firstIndex := log.GetFirstIndex(); firstIndex != 1 {
		return fmt.Errorf("the log in %s begins at index %d after a snapshot, expected 1", directory, firstIndex)
	}
	for index, endIndex := uint64(1), log.GetHardState().GetCommit()+1; index < endIndex; {
		entries, err := log.GetEntries(index, endIndex, MaxEntryBytes)
		if err != nil {
			return err
		}
		for _, stored := range entries {
			data, err := decompressEntry(stored)
			if err == nil && len(data) > 0 {
				err = visit(data)
			}
			if err != nil {
				return err
			}
		}
		index += uint64(len(entries))
	}
	return nil
}
