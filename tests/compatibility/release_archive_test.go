package compatibility

import (
	"fmt"
	"os"

	"github.com/gendry-freight/reprise/internal/topology"
)

const archiveName = "archive"

func (r *recording) getArchiveURL() string { return "file://" + r.getPath(archiveName) }

// setArchive reloads all nodes with url, which may be empty.
func (c *scriptCluster) setArchive(url string) {
	changed, err := topology.Load(c.nodes.GetTopologyPath())
	c.requireNoError(err)
	changed.Archive.URL = url
	c.requireNoError(changed.Save(c.nodes.GetTopologyPath()))
	c.applyToNodes(c.nodes.Reload, changed.ListNodeIDs())
}

func (c *scriptCluster) beginArchive() {
	c.requireNoError(os.Mkdir(c.getPath(archiveName), 0o700))
	c.setArchive(c.recording.getArchiveURL())
	c.pollUntilNoError(func() error { return c.client.WaitForArchive(c.ctx) })
}

// endArchive detaches the cluster, so that the copies of its data directories leave the recorded archive unchanged.
func (c *scriptCluster) endArchive() {
	c.requireNoError(c.client.WaitForArchive(c.ctx))
	c.setArchive("")
	for group := range groupCount {
		c.pollUntilNoError(func() error {
			for slot, state := range c.listReplicaStates(group) {
				if state.Archive != nil {
					return fmt.Errorf("node %d/%d has the archive %v, expected none", group, slot, state.Archive)
				}
			}
			return nil
		})
	}
}

// verifyArchiveRestore is verifyRestore for the archive, whose cut follows the backup.
func verifyArchiveRestore(w *workspace, recorded *recording, installed installation) {
	w.finishRestore(recorded.getArchiveURL(), recorded, installed)
}
