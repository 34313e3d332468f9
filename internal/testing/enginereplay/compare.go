package enginereplay

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

// Compare replays the log at path with two executables of the command replay, one after the other. It writes their times to
// output, and returns an error that describes the first entry whose outputs differ.
func Compare(referenceExecutable, candidateExecutable, path string, output io.Writer) error {
	runBoth := func(describedIndex int) (reference, candidate *Report, err error) {
		reference, err = runExecutable(referenceExecutable, path, describedIndex)
		if err == nil {
			candidate, err = runExecutable(candidateExecutable, path, describedIndex)
		}
		return reference, candidate, err
	}
	reference, candidate, err := runBoth(-1)
	if err != nil {
		return err
	}
	if len(reference.OutputHashes) != len(candidate.OutputHashes) {
		return fmt.Errorf("%s: the candidate has applied %d entries, expected %d", path, len(candidate.OutputHashes), len(reference.OutputHashes))
	}
	for index, hash := range reference.OutputHashes {
		if hash == candidate.OutputHashes[index] {
			continue
		}
		reference, candidate, err = runBoth(index)
		if err != nil {
			return err
		}
		return fmt.Errorf("%s: the outputs of entry %d differ: %s", path, index, describeFirstDifference(reference.OutputText, candidate.OutputText))
	}
	_, err = fmt.Fprintf(output, "%s: %d equal entries; reference: %v; candidate: %v\n", path, len(reference.OutputHashes), reference, candidate)
	return err
}

func describeFirstDifference(referenceText, candidateText string) string {
	// Each text ends with a newline, so the last element is empty and differs from any further line.
	reference, candidate := strings.Split(referenceText, "\n"), strings.Split(candidateText, "\n")
	for index := range min(len(reference), len(candidate)) {
		if reference[index] != candidate[index] {
			return fmt.Sprintf("line %d of 'replay run -entry' is\n\t%s\nexpected\n\t%s", index+1, candidate[index], reference[index])
		}
	}
	return "they decode to the same fields, or one engine is not deterministic"
}

// String has the measurement.
func (r *Report) String() string {
	return fmt.Sprintf("%d outcomes at %.1f µs", r.OutcomeCount, float64(r.Duration.Microseconds())/float64(max(1, r.OutcomeCount)))
}

func runExecutable(executable, path string, describedIndex int) (*Report, error) {
	command := exec.Command(executable, "run", "-json", "-entry", strconv.Itoa(describedIndex), path)
	command.Stderr = os.Stderr
	encoded, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("replaying %s with %s: %w", path, executable, err)
	}
	report := &Report{}
	return report, json.Unmarshal(encoded, report)
}
