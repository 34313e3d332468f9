package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

// formatVersion covers the manifest and every file that it lists. The bridge converts version 1.
const formatVersion = 2

// manifest is the only record of what the store has after a restart. It is written after the logs and the index have
// been made durable, so every block in Ranges is stored and indexed. Whatever the files have beyond it is unreachable.
type manifest struct {
	Ranges rangeSet `json:"ranges"`
	// LegacyRanges is empty unless the conversion of version 1 is unfinished.
	LegacyRanges rangeSet                         `json:"legacy_ranges,omitempty"`
	Segments     [partCount][]pagelog.SegmentInfo `json:"segments"`
	Runs         []hashindex.RunInfo              `json:"runs"`
	// LatestTime is the highest time of a block.
	LatestTime int64 `json:"latest_time"`
	cursors
}

// cursors is the progress of maintenance. Repeating a step is harmless.
type cursors struct {
	expiry
	// ScrubSequence is the last block that the current scrub has verified.
	ScrubSequence uint64 `json:"scrub_sequence"`
}

// readManifest returns an empty manifest if there is none. The directory of path must exist.
func readManifest(fileSystem platform.FileSystem, path string) (stored manifest, err error) {
	// A process may have crashed after renaming the manifest. A power loss must not restore the previous one
	// once the files that only it references have been removed.
	if err := fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
		return stored, err
	}
	payload, version, err := disk.ReadChecksummedFile(fileSystem, path, formatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	}
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(payload, &stored); err != nil {
		return stored, fmt.Errorf("%w: decode %s: %w", platform.ErrCorrupt, path, err)
	}
	if version != formatVersion || len(stored.LegacyRanges) > 0 {
		return stored, fmt.Errorf("%w: %s lists blocks of version 1", platform.ErrUnsupportedFormat, path)
	}
	return stored, nil
}

func writeManifest(fileSystem platform.FileSystem, path string, stored manifest) error {
	payload, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return disk.WriteChecksummedFile(fileSystem, path, formatVersion, payload)
}
