package endtoend

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/topology"
)

func TestPlanForARestoredSourceNamesNoStartOfTheLists(t *testing.T) {
	t.Parallel()
	d := startPayoutDrill(t, 1, topology.Archive{})
	for _, expectedText := range []string{"has processed from 2", "has processed from the time that 'reprise restore status' shows"} {
		directory := t.TempDir()
		d.requireCommand(true, "Created backup", "backup", "create", directory)
		requireCommand(t, true, expectedText, "restore", "plan", directory,
			"--source-topology", d.cluster.GetTopologyPath(), "--output", t.TempDir(), "--source-stopped-at=now")
		d.restoreBackup(directory)
	}
}
