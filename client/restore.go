package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const restorePollInterval = 200 * time.Millisecond

// ProcessedRequest is a request that a service has processed for the source cluster of a restore.
type ProcessedRequest = reconcile.ProcessedRequest

// ReleaseResult describes one call of [Client.ReleaseEndpoint].
type ReleaseResult = reconcile.Result

// GetRestoreStatus returns the timers and the held endpoints of each group. It fails with [ErrFailedPrecondition] unless
// the cluster was restored from a backup.
func (c *Client) GetRestoreStatus(ctx context.Context) ([]*reprisev1.RestoreStatus, error) {
	return runRestoreCall(ctx, c, reconcile.GetStatuses)
}

// ListHeldRequests returns the requests that wait because the source cluster of a restore may have sent them.
func (c *Client) ListHeldRequests(ctx context.Context) (requests []UnresolvedRequest, _ error) {
	held, err := restoredCluster{c}.ListHeldRequests(ctx)
	for _, request := range held {
		requests = append(requests, convertUnresolvedRequest(request))
	}
	return requests, err
}

// ReleaseEndpoint gives held requests the replies in processed, which must have every request that the endpoint's service
// has processed since the backup. If the result has orphans, it fails with [ErrFailedPrecondition]. The call for the last
// held endpoint ends all holds, and sends the other requests. Those of an unconfirmed transaction leave at its
// [Client.ConfirmTransactions]. Repeating the call is safe.
func (c *Client) ReleaseEndpoint(ctx context.Context, endpoint string, processed []ProcessedRequest) (ReleaseResult, error) {
	return runRestoreCall(ctx, c, func(ctx context.Context, cluster reconcile.Cluster) (ReleaseResult, error) {
		return reconcile.Release(ctx, cluster, endpoint, processed)
	})
}

// ReleaseEndpointAlone is [Client.ReleaseEndpoint], except that it does not wait for the other endpoints. A transaction that has
// paid through one of those in the source can then pay through endpoint too.
func (c *Client) ReleaseEndpointAlone(ctx context.Context, endpoint string, processed []ProcessedRequest) (ReleaseResult, error) {
	return runRestoreCall(ctx, c, func(ctx context.Context, cluster reconcile.Cluster) (ReleaseResult, error) {
		return reconcile.ReleaseAlone(ctx, cluster, endpoint, processed)
	})
}

// BookRequests is [Client.ReleaseEndpoint], except that it keeps the hold and sends nothing.
func (c *Client) BookRequests(ctx context.Context, endpoint string, processed []ProcessedRequest) (ReleaseResult, error) {
	return runRestoreCall(ctx, c, func(ctx context.Context, cluster reconcile.Cluster) (ReleaseResult, error) {
		return reconcile.Book(ctx, cluster, endpoint, processed)
	})
}

// ResumeRestore starts the timers of a restored cluster. Later starts need no confirmation. Repeating the call is safe.
func (c *Client) ResumeRestore(ctx context.Context) error {
	_, err := runRestoreCall(ctx, c, func(ctx context.Context, cluster reconcile.Cluster) (struct{}, error) {
		return struct{}{}, reconcile.Resume(ctx, cluster)
	})
	return err
}

func runRestoreCall[Result any](ctx context.Context, c *Client, call func(context.Context, reconcile.Cluster) (Result, error)) (Result, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	result, err := call(ctx, restoredCluster{c})
	if _, isAPIError := errors.AsType[*reprisev1.Error](err); isAPIError {
		err = convertError(ctx, err)
	}
	return result, err
}

// restoredCluster implements reconcile.Cluster.
type restoredCluster struct{ *Client }

type restoreService = reprisev1connect.RestoreServiceClient

func (c restoredCluster) ListHeldRequests(ctx context.Context) (requests []*reprisev1.UnresolvedRequest, _ error) {
	err := c.visitUnresolvedRequests(ctx, func(request *reprisev1.UnresolvedRequest) bool {
		if request.IsFromRestore {
			requests = append(requests, request)
		}
		return true
	})
	return requests, err
}

func (c restoredCluster) ResolveRequests(ctx context.Context, messages []*reprisev1.Resolution) error {
	resolutions := make([]Resolution, len(messages))
	for index, m := range messages {
		resolutions[index] = Resolution{
			TransactionID: m.TransactionId, Key: m.Key, Attempt: m.Attempt, Action: ResolutionAction(m.Action),
			Reply: m.Reply, HTTPStatus: int(m.HttpStatus), Headers: m.Headers, isVerbatim: m.IsVerbatim,
		}
	}
	for index, err := range c.ResolveAll(ctx, resolutions) {
		// A request that has ended since it was listed no longer needs to be sent.
		hasEnded := errors.Is(err, ErrNotFound) || errors.Is(err, ErrFailedPrecondition)
		if err != nil && !(hasEnded && resolutions[index].Action == ResolveSend) {
			return fmt.Errorf("resolve the request %s of transaction %q: %w", messages[index].Key, messages[index].TransactionId, err)
		}
	}
	return nil
}

func (c restoredCluster) GetStatuses(ctx context.Context) ([]*reprisev1.RestoreStatus, error) {
	statuses, err := callAllLeaders(ctx, c.Client, reprisev1connect.NewRestoreServiceClient, restoreService.GetRestoreStatus, &reprisev1.GetRestoreStatusRequest{})
	// A removed group has no status, and a group that is added after the restore learns of it before its first shard.
	return slices.DeleteFunc(statuses, func(status *reprisev1.RestoreStatus) bool {
		return status == nil || status.BackupId == "" && c.router.GetShardMap().CountShards(int(status.Group)) == 0
	}), err
}

func (c restoredCluster) FindSourceRequests(ctx context.Context, keys []string) (requests []*reprisev1.SourceRequest, _ error) {
	responses, err := callAllLeaders(ctx, c.Client, reprisev1connect.NewRestoreServiceClient, restoreService.FindSourceRequests,
		&reprisev1.FindSourceRequestsRequest{IdempotencyKeys: keys})
	for _, response := range responses {
		requests = append(requests, response.GetRequests()...)
	}
	return requests, err
}

func (c restoredCluster) UpdateGroups(ctx context.Context, update *reprisev1.UpdateRestoreRequest) error {
	var attempts routing.WriteAttempts
	_, err := callAllLeaders(ctx, c.Client, reprisev1connect.NewRestoreServiceClient, routing.TrackAttempts(&attempts, restoreService.UpdateRestore), update)
	return convertWriteError(err, &attempts)
}

func (c restoredCluster) ResumeTimers(ctx context.Context) error {
	_, err := callLeaderWithEffects(ctx, c.Client, 0, reprisev1connect.NewRestoreServiceClient, restoreService.UpdateRestore,
		&reprisev1.UpdateRestoreRequest{ResumesTimers: true})
	return err
}

func (restoredCluster) WaitForProgress(ctx context.Context) error {
	contexttime.Sleep(ctx, restorePollInterval)
	return context.Cause(ctx)
}
