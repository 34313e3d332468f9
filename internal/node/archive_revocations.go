package node

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	revocationRetryDelay     = time.Second
	revocationArchiveTimeout = 5 * time.Second
	// revocationCheckInterval is how often a node looks for the stored list, which the store may have lost.
	revocationCheckInterval = time.Minute
	revocationPollInterval  = 10 * time.Millisecond
)

// revocationArchiver merges the registry's revocations with those in the archive, so that a restored cluster can accept the
// tokens of its source. Every node with credentials runs one.
type revocationArchiver struct {
	*node
	// archived is the last result of a successful update.
	archived atomic.Pointer[archivedRevocations]
}

type archivedRevocations struct {
	url  string
	list []byte
}

func isRevocation(entry *reprisev1.RegistryEntry) bool {
	return strings.HasPrefix(entry.Name, token.RevocationPrefix)
}

func (a *revocationArchiver) encodeList() []byte {
	return wire.Encode(&reprisev1.ListEntriesResponse{Entries: a.registryStore.ListEntries(token.RevocationPrefix)})
}

func (a *revocationArchiver) isArchiveCurrent() bool {
	url, archived := a.configuration.Load().archive.URL, a.archived.Load()
	return url == "" || a.credentials == nil || archived != nil && archived.url == url && bytes.Equal(archived.list, a.encodeList())
}

// runUpdates does not wait for an update when ctx ends, because a call to a shared directory can block indefinitely.
func (a *revocationArchiver) runUpdates(ctx context.Context) {
	checks := time.NewTicker(revocationCheckInterval)
	defer checks.Stop()
	for hasFailed, isCheckDue := false, false; ctx.Err() == nil; {
		registryChanged, configuration := a.registryStore.GetChangeSignal(), a.configuration.Load()
		var retryTimer <-chan time.Time
		if !a.isArchiveCurrent() || isCheckDue && configuration.archive.URL != "" && a.credentials != nil {
			isCheckDue = false
			result := make(chan error, 1)
			go func() { result <- a.updateArchive(ctx, configuration.archive.URL) }()
			select {
			case <-ctx.Done():
			case err := <-result:
				if err != nil && !hasFailed {
					a.config.Logger.Warn("cannot archive the revocations; retrying", "error", err)
				}
				hasFailed, retryTimer = err != nil, time.After(revocationRetryDelay)
			}
		}
		select {
		case <-ctx.Done():
		case <-registryChanged:
		case <-configuration.replaced:
		case <-retryTimer:
		case <-checks.C:
			isCheckDue = true
		}
	}
}

func (a *revocationArchiver) updateArchive(ctx context.Context, url string) error {
	if err := a.server.GetRegistry().WaitUntilCurrent(ctx); err != nil {
		return err
	}
	store, err := objectstore.Open(ctx, url)
	if err != nil {
		return err
	}
	result := &archivedRevocations{url: url}
	err = archive.Timeline{Store: store, ClusterID: a.config.Topology.ClusterID}.UpdateRevocations(func(stored []byte) []byte {
		var list reprisev1.ListEntriesResponse
		if list.UnmarshalVT(stored) == nil && ctx.Err() == nil {
			// The entries take effect even if the disk is full.
			_ = a.registryStore.Merge(slices.DeleteFunc(list.Entries, func(entry *reprisev1.RegistryEntry) bool { return !isRevocation(entry) }))
		}
		result.list = a.encodeList()
		return result.list
	})
	if err == nil {
		a.archived.Store(result)
	}
	return err
}

// hasLeftEarlierArchive is false while the group still uses an archive that the topology file no longer names. A restore would
// take that one for complete.
func (a *revocationArchiver) hasLeftEarlierArchive(ctx context.Context) bool {
	url := a.configuration.Load().archive.URL
	hasLeft, _ := callReplica(ctx, a.node, notLeader, func(r *replica.Replica, done func(bool, *reprisev1.Error)) { done(r.Archive.UsesOnlyStore(url), nil) })
	return hasLeft
}

// waitForArchive keeps a revocation from being acknowledged before a restore would find it.
func (a *revocationArchiver) waitForArchive(ctx context.Context, entries []*reprisev1.RegistryEntry) *reprisev1.Error {
	ctx, cancel := context.WithTimeout(ctx, revocationArchiveTimeout)
	defer cancel()
	for slices.ContainsFunc(entries, isRevocation) && (!a.isArchiveCurrent() || !a.hasLeftEarlierArchive(ctx)) {
		if !contexttime.Sleep(ctx, revocationPollInterval) {
			// A client would retry UNAVAILABLE until its timeout, and report the error of another attempt.
			return reprisev1.NewError(rpc.FailedPrecondition,
				"the revocation is in effect, but the archive has not stored it within %v, so a restore could lack it; repeat the call until it succeeds, also after a restore", revocationArchiveTimeout)
		}
	}
	return nil
}
