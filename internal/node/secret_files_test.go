package node

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestSecretFileAppliesAfterTwoEqualReadings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	testkit.RequireNoError(t, os.WriteFile(path, []byte("first-key"), 0o600))
	current, err := newConfiguration(map[string]topology.Endpoint{"bank": {HeaderFiles: map[string]string{"Key": path}}}, topology.Settings{}, topology.Archive{})
	testkit.RequireNoError(t, err)
	var watcher secretWatcher
	for index, step := range []struct {
		content, expectedKey    string
		isChanged, expectsAlarm bool
	}{
		{"first-key", "first-key", false, false}, {"first-key", "first-key", false, false},
		{"second-k", "first-key", false, false}, {"second-key", "first-key", false, false}, {"second-key", "second-key", true, false},
		{"", "second-key", false, false}, {"", "second-key", true, true}, {"", "second-key", false, true},
		{"second-key", "second-key", false, true}, {"second-key", "second-key", true, false},
	} {
		testkit.RequireNoError(t, os.WriteFile(path, []byte(step.content), 0o600))
		next := watcher.checkFiles(current)
		current = cmp.Or(next, current)
		key, alarm := current.secrets["bank"].Headers["Key"], current.getAlarm()
		if key != step.expectedKey || (next != nil) != step.isChanged || (alarm != "") != step.expectsAlarm {
			t.Fatalf("step %d: key = %q, isChanged = %v, alarm = %q, expected %+v", index, key, next != nil, alarm, step)
		}
	}
}
