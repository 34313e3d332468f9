package compatibility

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

var recordingsDirectory = flag.String("recordings", "", "keep the recordings of earlier releases in the absolute `DIRECTORY`, and reuse those that it has")

func TestDataOfEarlierReleasesOpensWhole(t *testing.T) {
	for index, release := range []previousrelease.Release{previousrelease.Version2, previousrelease.Version3, previousrelease.Version4} {
		formatVersion := uint32(index + 2)
		t.Run(fmt.Sprint("format", formatVersion), func(t *testing.T) {
			t.Parallel()
			loadRecording(t, release, formatVersion)
		})
	}
}

func loadRecording(t *testing.T, release previousrelease.Release, formatVersion uint32) *recording {
	recorded := &recording{directory: t.TempDir()}
	if *recordingsDirectory != "" {
		recorded.directory = filepath.Join(*recordingsDirectory, fmt.Sprint("format", formatVersion))
	}
	w := (&workspace{directory: recorded.directory}).bindTest(t)
	if _, err := os.Stat(w.getPath(recordingName)); err != nil {
		w.requireNoError(os.MkdirAll(w.directory, 0o700))
		w.recordRelease(release, formatVersion)
	}
	w.requireNoError(json.Unmarshal(w.readFile(recordingName), recorded))
	return recorded
}
