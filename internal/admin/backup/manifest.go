// Package backup creates and reads the backup of a cluster: one consistent cut of all groups, in a directory.
//
//	manifest.json              written last; a directory without it is no backup
//	executables/SHA256.zst     the deployments of all groups
//	group-N/memory.zst         the group's state files, as in a snapshot
//	group-N/data/NAME.zst
//	group-N/history.zst        every block up to the cut: its length as a varint, and its content
//
// Package restore loads the state files.
package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// ManifestName is the name of the manifest in a backup's directory.
	ManifestName = "manifest.json"

	formatName      = "reprise-backup"
	manifestVersion = 1
	idBytes         = 8
)

// Manifest describes a complete backup.
type Manifest struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	// ID is a prefix of the SHA-256 of the other fields. Through their checksums it covers the whole backup.
	ID        string `json:"id"`
	ClusterID string `json:"cluster_id"`
	// Release is that of the executable that created the backup.
	Release string `json:"release"`
	// StartTime precedes the cut. Every write that was acknowledged before it is in the backup.
	StartTime time.Time `json:"start_time"`
	Epoch     uint64    `json:"epoch"`
	// Groups has a zero element for each of RemovedGroups.
	Groups      []Group `json:"groups"`
	Executables []File  `json:"executables"`
	// InitialGroupCount is zero if the cluster has never been resized.
	InitialGroupCount int      `json:"initial_group_count,omitempty"`
	RemovedGroups     []uint32 `json:"removed_groups,omitempty"`
}

// GetLayout returns the groups that a restored cluster must have.
func (m *Manifest) GetLayout() topology.Layout {
	return topology.Layout{InitialGroupCount: cmp.Or(m.InitialGroupCount, len(m.Groups)), GroupCount: len(m.Groups), RemovedGroups: m.RemovedGroups}
}

// Group is one group's part of a backup.
type Group struct {
	Cut
	StateFiles []File `json:"state_files"`
	History    File   `json:"history"`
	// Executables lists the names of the group's files in Manifest.Executables.
	Executables []string `json:"executables"`
	// RetentionMicros is the setting retention of the node that wrote the files, or zero for the default.
	RetentionMicros int64 `json:"retention_micros,omitempty"`
}

// Cut summarizes the state of a group. Loading the state files must give the same values.
type Cut struct {
	FormatVersion        uint32 `json:"format_version"`
	TimeMicros           int64  `json:"time_micros"`
	StateHash            string `json:"state_hash"`
	OpenTransactionCount uint64 `json:"open_transaction_count"`
	// HistorySequence is also the cursor of the group's outcome stream.
	HistorySequence uint64 `json:"history_sequence"`
	HistoryHash     string `json:"history_hash"`
	// These count the chunks of messages to and from each group.
	SentChunks         []uint64 `json:"sent_chunks"`
	AcknowledgedChunks []uint64 `json:"acknowledged_chunks"`
	ReceivedChunks     []uint64 `json:"received_chunks"`
}

// NewCut returns the Cut of a checkpoint.
func NewCut(checkpoint *reprisev1.Checkpoint) Cut {
	cut := Cut{
		FormatVersion: checkpoint.FormatVersion, TimeMicros: checkpoint.TimeMicros, StateHash: formatHash(checkpoint.StateHash),
		OpenTransactionCount: checkpoint.OpenTransactionCount, HistorySequence: checkpoint.HistorySequence, HistoryHash: formatHash(checkpoint.HistoryHash),
	}
	for _, stream := range checkpoint.Streams {
		cut.SentChunks = append(cut.SentChunks, stream.LastSent)
		cut.AcknowledgedChunks = append(cut.AcknowledgedChunks, stream.LastAcknowledged)
		cut.ReceivedChunks = append(cut.ReceivedChunks, stream.LastReceived)
	}
	return cut
}

func formatHash(hash uint64) string { return fmt.Sprintf("%016x", hash) }

// GetGroupDirectory returns the directory of a group's files in a backup.
func GetGroupDirectory(directory string, group int) string {
	return filepath.Join(directory, fmt.Sprintf("group-%d", group))
}

// ListExecutables returns the files of a group's executables.
func (m *Manifest) ListExecutables(group int) []File {
	return slices.DeleteFunc(slices.Clone(m.Executables), func(file File) bool { return !slices.Contains(m.Groups[group].Executables, file.Name) })
}

// ListFiles returns the state files and the history.
func (g *Group) ListFiles() []File { return append(slices.Clone(g.StateFiles), g.History) }

// GetStoredBytes returns the size of all files apart from the manifest.
func (m *Manifest) GetStoredBytes() int64 {
	storedBytes := SumStoredBytes(m.Executables)
	for _, group := range m.Groups {
		storedBytes += SumStoredBytes(group.ListFiles())
	}
	return storedBytes
}

func (m *Manifest) computeID() (string, error) {
	content := *m
	content.ID = ""
	encoded, err := json.Marshal(content)
	hash := sha256.Sum256(encoded)
	return fmt.Sprintf("%x", hash[:idBytes]), err
}

// validateFields checks the names of the files, and that the groups form a consistent cut: each message between two
// of them is either applied by its receiver or still in its sender's outbox.
func (m *Manifest) validateFields() error {
	groupCount, files := len(m.Groups), slices.Clone(m.Executables)
	if groupCount < 1 || groupCount > keyspace.ShardCount {
		return fmt.Errorf("it has %d groups, expected 1 to %d", groupCount, keyspace.ShardCount)
	}
	layout := m.GetLayout()
	groups := layout.ListGroups()
	if layout.InitialGroupCount < 1 || layout.InitialGroupCount > groupCount || !slices.Contains(groups, 0) || len(groups)+len(m.RemovedGroups) != groupCount {
		return fmt.Errorf("it has %d groups, which cannot include %d initial ones and the removed groups %v", groupCount, m.InitialGroupCount, m.RemovedGroups)
	}
	for _, index := range groups {
		group := &m.Groups[index]
		if len(group.SentChunks) != groupCount || len(group.AcknowledgedChunks) != groupCount || len(group.ReceivedChunks) != groupCount {
			return fmt.Errorf("group %d does not have the streams of %d groups", index, groupCount)
		}
		if count := len(m.ListExecutables(index)); count != len(group.Executables) {
			return fmt.Errorf("it has %d of the %d executables of group %d", count, len(group.Executables), index)
		}
		files = append(files, group.ListFiles()...)
	}
	for _, file := range files {
		if err := checkName(file.Name); err != nil {
			return err
		}
	}
	for _, from := range groups {
		for _, to := range groups {
			sender, receiver := &m.Groups[from], &m.Groups[to]
			if received := receiver.ReceivedChunks[from]; received < sender.AcknowledgedChunks[to] || received > sender.SentChunks[to] {
				return fmt.Errorf("the cut is inconsistent: group %d has received %d chunks from group %d, expected %d to %d",
					to, received, from, sender.AcknowledgedChunks[to], sender.SentChunks[to])
			}
		}
	}
	return nil
}

// writeToDirectory sets the ID and completes the backup. Every other file must be durable.
func (m *Manifest) writeToDirectory(directory string) (err error) {
	if err := m.validateFields(); err != nil {
		return fmt.Errorf("the backup is invalid: %w", err)
	}
	m.ID, err = m.computeID()
	if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(directory, ManifestName), append(encoded, '\n'))
}

// ReadManifest returns the verified manifest of the backup in directory. It reads no other file.
func ReadManifest(directory string) (*Manifest, error) {
	if information, err := os.Stat(directory); err != nil {
		return nil, err
	} else if !information.IsDir() {
		return nil, fmt.Errorf("%s is a file, expected the directory of a backup", directory)
	}
	path := filepath.Join(directory, ManifestName)
	encoded, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is no backup or an incomplete one", directory, ManifestName)
	} else if err != nil {
		return nil, err
	}
	manifest, err := decodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func decodeManifest(encoded []byte) (*Manifest, error) {
	// A later version may give the other fields other types.
	var header struct {
		Format  string
		Version int
	}
	if err := json.Unmarshal(encoded, &header); err != nil {
		return nil, fmt.Errorf("the file is damaged: %w", err)
	}
	if header.Format != formatName || header.Version != manifestVersion {
		return nil, fmt.Errorf("it has format %q and version %d, but this release reads format %q and version %d", header.Format, header.Version, formatName, manifestVersion)
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(encoded, manifest); err != nil {
		return nil, fmt.Errorf("the file is damaged: %w", err)
	}
	if id, err := manifest.computeID(); err != nil || id != manifest.ID {
		return nil, errors.Join(fmt.Errorf("the file is damaged or was edited: its content has the ID %s, expected %s", id, manifest.ID), err)
	}
	return manifest, manifest.validateFields()
}
