package consensus

import (
	"errors"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// EmptyDiskReason begins the Status.Reason of a node that has no replica.
const EmptyDiskReason = "the disk is empty"

// CheckOwner returns an error if directory holds the replica of another node or cluster, or one of a newer release.
func CheckOwner(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID) error {
	if _, err := readIdentity(fileSystem, directory, clusterID, self); errors.Is(err, platform.ErrUnsupportedFormat) {
		return err
	}
	return nil
}

// IsFileOfEmptyReplica reports whether a node on an empty disk creates the file at relativePath of its directory.
func IsFileOfEmptyReplica(relativePath string) bool {
	relativePath = strings.TrimSuffix(relativePath, disk.TemporarySuffix)
	return relativePath == identityPath || relativePath == usedSlotsPath || relativePath == logDirectory+"/manifest"
}
