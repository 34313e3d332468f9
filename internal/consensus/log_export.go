package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
)

// ErrCompacted means that the log no longer has an entry.
var ErrCompacted = raft.ErrCompacted

// ReadStoredEntries returns the applied entries from firstIndex to lastIndex, or the first of them within maxBytes, in the form
// that DecodeStoredEntry takes. It blocks, and may be called in a job.
func (c *Client) ReadStoredEntries(firstIndex, lastIndex, maxBytes uint64) ([][]byte, error) {
	entries, err := c.node.log.GetEntries(firstIndex, lastIndex+1, maxBytes)
	stored := make([][]byte, len(entries))
	for position, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			stored[position] = entry.Data
		}
	}
	return stored, err
}

// DecodeStoredEntry returns the argument of Application.Apply.
func DecodeStoredEntry(index uint64, stored []byte) ([]byte, error) {
	return decompressEntry(&raftpb.Entry{Index: &index, Data: stored})
}

// RetainLogAfter keeps the entries after index from being compacted, within the limit that applies to a lagging follower.
// math.MaxUint64 retains none.
func (c *Client) RetainLogAfter(index uint64) {
	c.postToNode(func() { c.node.snapshots.retainedIndex = &index })
}

// LimitLog makes a node that is short of disk space keep about maxBytes of log, whatever a follower or RetainLogAfter needs, and
// replace its snapshot, which links deleted files, every few seconds. Zero ends that.
func (c *Client) LimitLog(maxBytes int64) {
	c.postToNode(func() {
		c.node.snapshots.maxLogBytes = maxBytes
		if maxBytes > 0 && c.node.haltReason == "" { // A halted node may have no log.
			c.node.submitCleanup(c.node.log.RemoveSpareFiles)
		}
	})
}

// VerifyLatestSnapshot is called when a copy of a file has not had the checksum of its manifest. The node is rebuilt if its file
// is damaged, and otherwise writes another snapshot.
func (c *Client) VerifyLatestSnapshot() {
	c.postToNode(func() {
		if latest := c.node.snapshots.latest; latest != nil {
			c.node.verifySuspectSnapshot(latest)
		}
	})
}

// GetLatestSnapshot returns the latest snapshot and the directory of its files, or nil.
func (c *Client) GetLatestSnapshot() (manifest *snapshot.Manifest, stateDirectory string) {
	store := snapshot.Store{RootDirectory: c.config.Directory, RelativePath: snapshotDirectory}
	return c.view.latestSnapshot, store.GetStateDirectory(c.view.latestSnapshot.GetName())
}
