package registry

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzOpenStore opens an arbitrary file with a valid checksum, and checks that its entries survive another write.
func FuzzOpenStore(f *testing.F) {
	entries := []*reprisev1.RegistryEntry{{Name: "a", Revision: 2, Value: "x"}, {Name: "a", Revision: 1}, {Name: "b", ExpiryTimeMicros: 1}, {}}
	for _, clusterID := range []string{"test", "other"} {
		f.Add(wire.Encode(&reprisev1.RegistryFile{ClusterId: clusterID, Entries: entries}))
	}
	directory := f.TempDir()
	config := StoreConfig{ClusterID: "test", DataDirectory: directory, RuntimePath: filepath.Join(directory, "runtime"), Logger: slog.New(slog.DiscardHandler)}
	f.Fuzz(func(t *testing.T, payload []byte) {
		openFile := func(content []byte) (*Store, error) {
			testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, FileName), content, 0o600))
			return OpenStore(config)
		}
		store, err := openFile(disk.EncodeChecksummed(formatVersion, payload))
		if errors.Is(err, platform.ErrUnsupportedFormat) {
			return
		}
		testkit.RequireNoError(t, err)
		reopened, err := openFile(encodeFile(config.ClusterID, "", store.ListEntries("")))
		testkit.RequireNoError(t, err)
		if !bytes.Equal(reopened.state.Load().digest, store.state.Load().digest) {
			t.Fatalf("the entries are %v after another write, expected %v", reopened.ListEntries(""), store.ListEntries(""))
		}
	})
}
