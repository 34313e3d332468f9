// Package reconcile ends the holds of a restored cluster. It compares the held requests with those that a service has
// processed for the source cluster, books the replies, and lets the remaining requests leave.
//
// It infers nothing: a processed request is assigned only to a held one with the same key and body, or by the operator.
// All progress is in the cluster, so every function can be interrupted and repeated.
package reconcile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Cluster is the restored cluster. Each method but ResumeTimers covers all groups.
type Cluster interface {
	GetStatuses(ctx context.Context) ([]*reprisev1.RestoreStatus, error)
	ListHeldRequests(ctx context.Context) ([]*reprisev1.UnresolvedRequest, error)
	FindSourceRequests(ctx context.Context, keys []string) ([]*reprisev1.SourceRequest, error)
	UpdateGroups(ctx context.Context, update *reprisev1.UpdateRestoreRequest) error
	// ResumeTimers logs the resumption in group 0.
	ResumeTimers(ctx context.Context) error
	// ResolveRequests fails unless it has recorded every reply, and sent every other request that was still held.
	ResolveRequests(ctx context.Context, resolutions []*reprisev1.Resolution) error
	// WaitForProgress gives the programs time to issue their next requests.
	WaitForProgress(ctx context.Context) error
}

// ProcessedRequest is a request that a service has processed for the source cluster.
type ProcessedRequest struct {
	// Key is the idempotency key.
	Key string `json:"key"`
	// Method is POST by default. Path is the escaped path and query after the endpoint's URL. A form Body is a JSON string.
	Method string          `json:"method,omitempty"`
	Path   string          `json:"path,omitempty"`
	Body   json.RawMessage `json:"body,omitempty"`
	Reply  json.RawMessage `json:"reply,omitempty"`
	// ReplyEncoding is empty, or "text" or "base64" if Reply is a string that has the exact body.
	ReplyEncoding string `json:"reply_encoding,omitempty"`
	// Status is the HTTP status of the reply. Zero means 200.
	Status uint32 `json:"status,omitempty"`
	// ReplyHeaders are needed only if the program reads them.
	ReplyHeaders map[string]string `json:"reply_headers,omitempty"`
	// AssignTo is the key of the held request that gets the reply, although its key or body differs.
	AssignTo string `json:"assign_to,omitempty"`
	// Dismiss permits a release although no held request gets the reply. All requests of Transaction then stay held.
	Dismiss     bool   `json:"dismiss,omitempty"`
	Transaction string `json:"transaction,omitempty"`
}

// GetStatuses returns an error unless every group was restored.
func GetStatuses(ctx context.Context, cluster Cluster) ([]*reprisev1.RestoreStatus, error) {
	statuses, err := cluster.GetStatuses(ctx)
	if err != nil {
		return nil, err
	}
	var groups []uint32
	for _, status := range statuses {
		if status.BackupId == "" {
			groups = append(groups, status.Group)
		}
	}
	switch len(groups) {
	case 0:
		return statuses, nil
	case len(statuses):
		return nil, reprisev1.NewError(rpc.FailedPrecondition, "the cluster was not restored from a backup")
	}
	return nil, reprisev1.NewError(rpc.FailedPrecondition, "the groups %v were not restored from the backup, but the others were; "+
		"stop all nodes, empty their data directories, and restore them under a new cluster ID", groups)
}

// waitForGroups returns the statuses once isReady holds for each.
func waitForGroups(ctx context.Context, cluster Cluster, isReady func(*reprisev1.RestoreStatus) bool, lack string) ([]*reprisev1.RestoreStatus, error) {
	var reason error
	for {
		statuses, err := GetStatuses(ctx, cluster)
		if err != nil {
			return nil, errors.Join(reason, err)
		}
		index := slices.IndexFunc(statuses, func(status *reprisev1.RestoreStatus) bool { return !isReady(status) })
		if index < 0 {
			return statuses, nil
		}
		reason = fmt.Errorf("group %d %s", statuses[index].Group, lack)
		if err := cluster.WaitForProgress(ctx); err != nil {
			return nil, errors.Join(reason, err)
		}
	}
}

// waitForConfiguration precedes every decision, because the held endpoints and the doubts depend on the configuration.
func waitForConfiguration(ctx context.Context, cluster Cluster) ([]*reprisev1.RestoreStatus, error) {
	return waitForGroups(ctx, cluster, (*reprisev1.RestoreStatus).GetHasConfiguration, "has no three nodes with the same endpoints and settings")
}

// Resume starts the timers. A held request keeps suspending those of its own transaction.
func Resume(ctx context.Context, cluster Cluster) error {
	if _, err := waitForConfiguration(ctx, cluster); err != nil {
		return err
	}
	if err := cluster.ResumeTimers(ctx); err != nil {
		return err
	}
	hasResumed := func(status *reprisev1.RestoreStatus) bool { return status.ResumptionTimeMicros != 0 }
	_, err := waitForGroups(ctx, cluster, hasResumed, "has not yet received the resumption from group 0")
	return err
}
