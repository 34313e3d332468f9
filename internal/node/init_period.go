package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Only the time distinguishes the loss of all disks from the first installation. The other groups know an added one.

// InitPeriod is for how long after the creation of a topology file, or else of the credentials, disks may be initialized.
const InitPeriod = 24 * time.Hour

// pendingInitCheckFileName is an empty file from the time of an initialization, which the first start must check.
const pendingInitCheckFileName = "init-unchecked"

// checkInitPeriod returns an error if the cluster may have run before initTime. nodeCredentials may be nil.
func checkInitPeriod(config Config, nodeCredentials *credentials.Node, initTime time.Time) error {
	expiryTime := config.Topology.InitExpiryTime
	reason := "the topology's init_expires_at is " + expiryTime.Format(time.RFC3339)
	if expiryTime.IsZero() && nodeCredentials != nil {
		creationTime := nodeCredentials.GetAuthorityCreationTime()
		expiryTime = creationTime.Add(InitPeriod)
		reason = "the topology has no init_expires_at, and the credentials were created at " + creationTime.UTC().Format(time.RFC3339)
	}
	if expiryTime.IsZero() || !initTime.After(expiryTime) || config.Topology.Groups[config.Self.Group].IsAdded {
		return nil
	}
	return fmt.Errorf("%s, so cluster %q may have run; start a node whose disk was lost with an empty directory, "+
		"and run 'reprise restore plan' if three or more are lost. Only if the cluster has never served, set init_expires_at to a later time",
		reason, config.Topology.ClusterID)
}

// deferInitCheck is needed because 'reprise node init' usually gets no credentials.
func deferInitCheck(config Config, nodeCredentials *credentials.Node) error {
	if !config.Topology.InitExpiryTime.IsZero() || nodeCredentials != nil {
		return nil
	}
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(config.DataDirectory, pendingInitCheckFileName), nil)
}

// completeInitCheck does nothing unless this is the first start after deferInitCheck.
func completeInitCheck(config Config, nodeCredentials *credentials.Node) error {
	path := filepath.Join(config.DataDirectory, pendingInitCheckFileName)
	file, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := checkInitPeriod(config, nodeCredentials, file.ModTime()); err != nil {
		return fmt.Errorf("%s was initialized too late: %w", config.DataDirectory, err)
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return disk.OS{}.SyncDirectory(config.DataDirectory)
}
