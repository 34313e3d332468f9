package consensus

import (
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxVerificationBackoffDoublings limits the pause between two snapshots that do not load to 256 times retryDelay.
const maxVerificationBackoffDoublings = 8

var errUnloadableSnapshot = errors.New("the new snapshot does not load, so the previous one and the log are kept")

// unloadableSnapshots describes the snapshots since the latest one that have failed Config.VerifySnapshot.
type unloadableSnapshots struct {
	count int
	cause error
}

// isRepeated means that the damage is not only in a file that each snapshot writes anew.
func (u *unloadableSnapshots) isRepeated() bool { return u.count > 1 }

// verifySnapshot runs in a job.
func (c *Config) verifySnapshot(directory string) error {
	if c.VerifySnapshot == nil {
		return nil
	}
	err := c.VerifySnapshot(directory)
	if errors.Is(err, platform.ErrCorrupt) {
		return fmt.Errorf("%w: %w", errUnloadableSnapshot, err)
	}
	return err
}

// handleUnloadableSnapshot keeps the node running. It is rebuilt only if its peers can write a snapshot where it cannot.
func (n *Node) handleUnloadableSnapshot(manifest *snapshot.Manifest, err error) {
	s := &n.snapshots
	if s.unloadable.count == 0 && n.haltReason == "" {
		n.rebuild.requiredSnapshotIndex, n.rebuild.survey = manifest.Index, copySurvey{}
	}
	n.recordSnapshotFault(err)
	s.retryTick = n.tickCount + n.config.countTicks(retryDelay<<min(s.unloadable.count, maxVerificationBackoffDoublings))
	s.unloadable = unloadableSnapshots{count: s.unloadable.count + 1, cause: err}
	n.removeSnapshot(manifest.Name)
}
