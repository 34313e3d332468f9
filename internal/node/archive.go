package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// archiveService implements reprisev1connect.ArchiveServiceHandler.
type archiveService struct{ *node }

func (s archiveService) WaitForArchive(ctx context.Context, _ *reprisev1.WaitForArchiveRequest) (*reprisev1.WaitForArchiveResponse, error) {
	return server.EncodeResult(&reprisev1.WaitForArchiveResponse{}, routing.WaitForArchive(ctx, s.router))
}

func (s archiveService) WaitForGroupArchive(ctx context.Context, _ *reprisev1.WaitForArchiveRequest) (*reprisev1.WaitForArchiveResponse, error) {
	return server.EncodeResult(callReplica(ctx, s.node, notLeader, replicaapi.WaitForGroupArchive))
}

// checkArchiveIsUnused keeps the lost disks of a cluster from being initialized as those of a new one.
func checkArchiveIsUnused(config Config) error {
	if config.Topology.Archive.URL == "" {
		return nil
	}
	store, err := objectstore.Open(context.Background(), config.Topology.Archive.URL)
	if err != nil {
		return err
	}
	group := archive.Timeline{Store: store, ClusterID: config.Topology.ClusterID}.GetGroup(config.Self.Group)
	err = group.CheckUnused()
	if errors.Is(err, archive.ErrUsed) {
		// After an error the general refusal follows.
		if directories, _ := group.ListAbandonedDirectories(); len(directories) > 0 {
			return fmt.Errorf("the archive shows that group %d has run, but was never added; start this node with an empty directory if three others "+
				"have their disks, or stop them all, empty their runtime directories, and delete %q from the archive and its witness", config.Self.Group, directories)
		}
		return fmt.Errorf("the archive shows that group %d of cluster %q has run; start a node whose disk was lost with an empty directory, "+
			"run 'reprise restore plan' if three or more are lost, or give a new cluster another cluster_id", config.Self.Group, config.Topology.ClusterID)
	} else if err == nil {
		err = archive.CheckStore(store)
	}
	if err != nil {
		return fmt.Errorf("check the archive: %w", err)
	}
	return nil
}
