package client

import (
	"context"
	"errors"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// BackupOptions configures CreateBackup. Its functions may be nil, and are never called concurrently.
type BackupOptions struct {
	// OnProgress gets the downloaded bytes of the present attempt, and an estimate of their total.
	OnProgress func(downloadedBytes, estimatedBytes int64)
	// OnNotice gets the reason for a retry or a wait.
	OnNotice func(string)
}

// CreateBackup writes one consistent cut of the whole cluster into directory, which must be empty or missing, and
// returns its ID. The backup has every write that was acknowledged before the call. If a node fails, it starts
// again with a new cut. After an error the directory is empty.
func (c *Client) CreateBackup(ctx context.Context, directory string, options BackupOptions) (id string, err error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	if options.OnProgress == nil {
		options.OnProgress = func(int64, int64) {}
	}
	if options.OnNotice == nil {
		options.OnNotice = func(string) {}
	}
	manifest, err := backup.Create(ctx, backup.Options{
		Router: c.router, ClusterID: c.topology.ClusterId, Directory: directory, OnProgress: options.OnProgress, OnNotice: options.OnNotice,
	})
	if _, isAPIError := errors.AsType[*reprisev1.Error](err); isAPIError {
		return "", convertError(ctx, err)
	} else if err != nil {
		return "", err
	}
	return manifest.ID, nil
}

// WaitForArchive returns once a restore from the cluster's archive would have every write that was acknowledged, and every
// outcome that was reported, before the call. Keep writes until then, to repeat them after a disaster. Also call it before
// replacing an aborted payment under a new ID: a restore could otherwise undo the abort, and pay both.
//
// It fails if the cluster has no archive, or if that stays unavailable. One call covers any number of writes.
func (c *Client) WaitForArchive(ctx context.Context) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	if err := routing.WaitForArchive(ctx, c.router); err != nil {
		return convertError(ctx, err)
	}
	return nil
}
