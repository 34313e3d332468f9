package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// verifyTables verifies the checksum of each block of the tables in directory. A scan would not: it reads no filter, and no
// block whose keys are all deleted.
func (e *engine) verifyTables(directory string) error {
	options := newOptions()
	options.EnsureDefaults()
	names, err := e.fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, tableSuffix) {
			continue
		}
		if err := e.verifyTable(filepath.Join(directory, name), options.MakeReaderOptions()); err != nil {
			return fmt.Errorf("table %s: %w", name, err)
		}
	}
	return nil
}

func (e *engine) verifyTable(path string, options sstable.ReaderOptions) error {
	file, err := e.fileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
