package soak

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The entries of the output directory, beside one directory per trace.
const (
	progressFileName     = "progress.log"
	intervalsFileName    = "intervals.jsonl"
	reportFileName       = "report.json"
	clusterDirectoryName = "cluster"
)

// output writes each line with one unbuffered call, so its files are complete whenever the process is killed.
// It is safe for concurrent use.
type output struct {
	directory           string
	terminal            io.Writer
	progress, intervals *os.File
}

// createOutput refuses a directory that has entries, so that it overwrites no evidence of an earlier run.
func createOutput(directory string, terminal io.Writer) (_ *output, err error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("--out is %s, which contains %s; expected an empty or new directory", directory, entries[0].Name())
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	o := &output{directory: directory, terminal: terminal}
	o.progress, err = os.Create(filepath.Join(directory, progressFileName))
	if err != nil {
		return nil, err
	}
	o.intervals, err = os.Create(filepath.Join(directory, intervalsFileName))
	if err != nil {
		return nil, errors.Join(err, o.progress.Close())
	}
	return o, nil
}

func (o *output) closeFiles() {
	o.progress.Close()
	o.intervals.Close()
}

// Write logs one line of progress, with the time of day that the nodes' logs also have.
func (o *output) Write(line []byte) (int, error) {
	stamped := fmt.Appendf(nil, "%s %s", time.Now().Format("15:04:05.000"), line)
	_, _ = o.terminal.Write(stamped) // The run outlives its terminal.
	_, err := o.progress.Write(stamped)
	return len(line), err
}

func (o *output) appendInterval(row *Interval) error {
	line, err := json.Marshal(row, json.Deterministic(true))
	if err == nil {
		_, err = o.intervals.Write(append(line, '\n'))
	}
	return err
}

func (o *output) writeReport(report *Report) error {
	_, err := o.progress.WriteString(report.FormatText())
	return errors.Join(err, summary.WriteJSONFile(filepath.Join(o.directory, reportFileName), report))
}

// removeNodeData deletes the data directories of the stopped cluster, and keeps the nodes' logs.
func (s *soakRun) removeNodeData() (err error) {
	for group := range s.Environment.GroupCount {
		for slot := range platform.GroupSize {
			err = errors.Join(err, os.RemoveAll(s.environment.GetCluster().GetPaths(platform.NodeID{Group: group, Slot: slot}).DataDirectory))
		}
	}
	return err
}
