package enginereplay_test

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/enginereplay"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func recordSchedules(t *testing.T, seeds ...uint64) (logs []simulator.RecordedLog) {
	for _, seed := range seeds {
		recorded, err := simulator.RecordSchedule(seed, t.TempDir())
		testkit.RequireNoError(t, err)
		logs = append(logs, recorded...)
	}
	return logs
}

// The seeds have colliding hashes, the least work limit, an archive and moves.
func TestReplayReproducesTheHistoryOfASchedule(t *testing.T) {
	t.Parallel()
	outcomeCount := 0
	for _, log := range recordSchedules(t, 4, 6, 9, simulator.FirstMoveSeed) {
		report, err := enginereplay.Replay(log.Path, -1)
		testkit.RequireNoError(t, err)
		if report.HistoryHash != log.HistoryHash {
			t.Errorf("the replay of %s has the history hash %016x, expected %016x", log.Path, report.HistoryHash, log.HistoryHash)
		}
		outcomeCount += report.OutcomeCount
	}
	if outcomeCount == 0 {
		t.Error("the replays have measured no outcome")
	}
}

// buildWithSubstitution builds the command replay with one change to a source file of the engine.
func buildWithSubstitution(t *testing.T, file, original, replacement string) (executable string) {
	path, err := filepath.Abs(filepath.Join("../../replica/engine", file))
	testkit.RequireNoError(t, err)
	source, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	if !strings.Contains(string(source), original) {
		t.Fatalf("%s lacks %q", path, original)
	}
	directory := t.TempDir()
	sourcePath, overlayPath, executable := filepath.Join(directory, "source.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "replay")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: sourcePath}})
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(sourcePath, []byte(strings.Replace(string(source), original, replacement, 1)), 0o600))
	testkit.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	testkit.RequireNoError(t, testbuild.Build(t.Context(), "", executable, "./cmd/replay", "-overlay", overlayPath))
	return executable
}

func TestCompareFindsAPlantedDifferenceAndIgnoresTheStateHash(t *testing.T) {
	t.Parallel()
	path, reference := recordSchedules(t, 2)[0].Path, filepath.Join(t.TempDir(), "replay")
	testkit.RequireNoError(t, testbuild.Build(t.Context(), "", reference, "./cmd/replay"))

	otherHash := buildWithSubstitution(t, "state.go", "return xxh3.Hash(s.shared.EncodeBuffer)", "return xxh3.HashSeed(s.shared.EncodeBuffer, 1)")
	testkit.RequireNoError(t, enginereplay.Compare(reference, otherHash, path, io.Discard))

	const expectedField = ": attesters: "
	otherAudit := buildWithSubstitution(t, "home/commit.go", "t.Ending.Completion, t.Ending.Attesters, nil", "t.Ending.Completion, t.Ending.Attesters&^1, nil")
	if err := enginereplay.Compare(reference, otherAudit, path, io.Discard); err == nil || !strings.Contains(err.Error(), expectedField) {
		t.Fatalf("the comparison returns %v, expected a difference in %q", err, expectedField)
	}
}
