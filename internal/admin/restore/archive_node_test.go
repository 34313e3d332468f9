package restore

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestStagedExecutableIsRestoredIfTheArchiveHasIt(t *testing.T) {
	const content = "activated by another group"
	archived, unarchived := sha256.Sum256([]byte(content)), sha256.Sum256([]byte("only staged"))
	store, state, directory := &simulation.ObjectStore{}, engine.New(0, 1), t.TempDir()
	name := fmt.Sprintf("cluster-cluster/executables/%x", archived)
	testkit.RequireNoError(t, store.Create(name, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))))
	state.AttachData(checker.NewMemoryData())
	state.Apply(&enginepb.Entry{DeploymentChanges: []*enginepb.DeploymentChange{
		{Digest: unarchived[:], Manifest: &programpb.Manifest{}}, {Digest: archived[:], Manifest: &programpb.Manifest{}},
	}})
	testkit.RequireNoError(t, copyExecutables(archive.Timeline{Store: store, ClusterID: "cluster"}, state, directory))
	if restored, err := os.ReadFile(filepath.Join(directory, executables.GetRelativePath(archived))); string(restored) != content {
		t.Errorf("the executable has %q with the error %v, expected %q", restored, err, content)
	}
}
