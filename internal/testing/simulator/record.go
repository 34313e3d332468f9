package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/testing/enginereplay"
)

// RecordedLog is a file that RecordSchedule has written.
type RecordedLog struct {
	Path string
	// HistoryHash is that of the group after the last entry.
	HistoryHash uint64
}

// RecordSchedule runs the schedule of seed, and writes the committed log of each group into directory, for package enginereplay.
func RecordSchedule(seed uint64, directory string) (logs []RecordedLog, err error) {
	var cluster *Cluster
	entries := map[int][][]byte{}
	result := runSchedule(Options{Seed: seed, recordEntry: func(c *Cluster, group int, data []byte) {
		cluster, entries[group] = c, append(entries[group], bytes.Clone(data))
	}})
	if result.Violation != nil {
		return nil, result.Violation
	}
	for _, group := range slices.Sorted(maps.Keys(entries)) {
		options, log := cluster.options, RecordedLog{Path: filepath.Join(directory, fmt.Sprintf("seed-%d-group-%d.log", seed, group))}
		_, log.HistoryHash = cluster.Checker.GetState(group).GetHistoryPosition()
		header := enginereplay.LogHeader{Group: group, GroupCount: options.GroupCount, AddressHashBits: options.AddressHashBits, WorkLimit: options.WorkBudget}
		logs, err = append(logs, log), errors.Join(err, enginereplay.WriteLog(log.Path, header, func(add func([]byte) error) (err error) {
			for _, encoded := range entries[group] {
				err = errors.Join(err, add(encoded))
			}
			return err
		}))
	}
	return logs, err
}
