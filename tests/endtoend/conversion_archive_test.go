package endtoend

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestConvertedClusterContinuesItsArchive(t *testing.T) {
	t.Parallel()
	d := &archiveDrill{}
	server := httptest.NewServer(&d.bank)
	t.Cleanup(server.Close)
	d.config = localcluster.Config{
		GroupCount: 2, Binary: getNodeExecutable(), Archive: newWitnessedArchive(t, t.TempDir()),
		Endpoints: map[string]topology.Endpoint{
			"bank":  {URL: server.URL, Idempotent: true, Timeout: topology.Duration(time.Second)},
			"rates": {URL: server.URL + "/rates", ReadOnly: new(true)},
		},
	}
	h := startPreviousCluster(t, d.config, "payouts")
	d.harness = h.harness
	payJob := func(job string) {
		d.jobs = append(d.jobs, job)
		d.submitJobs(job, "queue-"+job, job)
		d.requireOutcome(job, "")
		d.requireNoError(d.client.WaitForArchive(d.ctx))
	}
	payJob("before")

	// The first converter records its time. The delay lets the followers archive the seal.
	markerPath := filepath.Join(t.TempDir(), "converting")
	h.restartWithConverterPrefix()(fmt.Sprintf("mkdir %q 2>/dev/null; sleep 3;", markerPath))
	d.requireCommand(true, "Converting", "cluster", "upgrade", "--to=7")
	payJob("after")
	d.requireCommand(true, "The archive's cut is at", "cluster", "status", "--wait")

	marker, err := os.Stat(markerPath)
	d.requireNoError(err)
	d.planRestore("This rehearsal has the state of", "--rehearsal", "--time", marker.ModTime().Format(time.RFC3339Nano))
	plan, err := os.ReadFile(d.getPlanPath())
	d.requireNoError(err)
	if !strings.Contains(string(plan), `"format_version": 6`) {
		t.Errorf("the plan for the time of the conversion is %s, expected a cut of format version 6", plan)
	}
	for group := range d.config.GroupCount {
		d.restoreNode(true, "Restored", group, 0, filepath.Join(t.TempDir(), "data"))
	}

	d.cluster.Stop()
	d.planRestore("The restore is exact")
	requireCommand(t, true, "The restore is exact", "restore", "seal", d.getPlanPath(), "--stop-source")
	d.startRestoredCluster()
	d.resumeAndCheck()
}
