package reconcile

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// MaxBatchSize limits the keys, IDs or resolutions of one call.
	MaxBatchSize = 1000
	// maxIdleRoundCount is how often Release waits in vain for the requests of the orphans before it reports those.
	maxIdleRoundCount = 10
)

// Result describes one call of Release.
type Result struct {
	// BookedCount counts the held requests that have got a listed reply, and SentCount those that now leave.
	BookedCount, SentCount int
	// UnconfirmedCount counts the requests that leave once their transactions are confirmed.
	UnconfirmedCount int
	// Orphans are the processed requests that need AssignTo or Dismiss. If there is any, the endpoint stays held.
	Orphans []ProcessedRequest
	// WasReleased means that the hold had ended before the call, which therefore could not detect orphans.
	WasReleased bool
	// AwaitedEndpoints is not empty if the endpoint stays held until these others are released too.
	AwaitedEndpoints []string
	// Held has the endpoint's requests that still wait. After a release, it covers all endpoints that are no longer held, and
	// each request is in doubt or has a held ID.
	Held []*reprisev1.UnresolvedRequest
}

type release struct {
	Result
	cluster                          Cluster
	endpoint                         string
	keepsHold, ignoresOtherEndpoints bool
}

// Release books the replies of the processed requests. Once it has found no orphan for any held endpoint, it ends their holds
// and sends the other held requests. Those of an unconfirmed transaction leave at its confirmation.
// The Result is valid also after an error.
func Release(ctx context.Context, cluster Cluster, endpoint string, processed []ProcessedRequest) (Result, error) {
	r := &release{cluster: cluster, endpoint: endpoint}
	err := r.runSteps(ctx, processed)
	return r.Result, err
}

// ReleaseAlone is Release, except that it ends the hold of endpoint whatever the other endpoints have processed.
func ReleaseAlone(ctx context.Context, cluster Cluster, endpoint string, processed []ProcessedRequest) (Result, error) {
	r := &release{cluster: cluster, endpoint: endpoint, ignoresOtherEndpoints: true}
	err := r.runSteps(ctx, processed)
	return r.Result, err
}

// Book is Release, except that it keeps the hold and sends nothing. A transaction that the source has aborted then waits
// after its last processed request, where Terminate can end it even if it refuses a cancellation.
func Book(ctx context.Context, cluster Cluster, endpoint string, processed []ProcessedRequest) (Result, error) {
	r := &release{cluster: cluster, endpoint: endpoint, keepsHold: true}
	err := r.runSteps(ctx, processed)
	return r.Result, err
}

// CheckConfirmationSupport fails if statuses are those of a cluster that a bridge runs.
func CheckConfirmationSupport(statuses []*reprisev1.RestoreStatus) error {
	if len(statuses) > 0 && statuses[0].UnconfirmedCount == nil {
		return reprisev1.NewError(rpc.FailedPrecondition, "the cluster has format version 6; run 'reprise cluster upgrade' first, or finish its restore with reprise-format6")
	}
	return nil
}

func (r *release) runSteps(ctx context.Context, processed []ProcessedRequest) error {
	list, err := validateList(processed)
	if err != nil {
		return reprisev1.NewError(rpc.InvalidArgument, "%v", err)
	}
	statuses, err := waitForConfiguration(ctx, r.cluster)
	if err != nil {
		return err
	}
	// A bridge would send the requests that its own command holds because of their deadlines.
	if err := CheckConfirmationSupport(statuses); err != nil {
		return err
	}
	heldEndpoints := ListHeldEndpoints(statuses)
	isHeld := slices.ContainsFunc(heldEndpoints, func(held *reprisev1.HeldEndpoint) bool { return held.Name == r.endpoint })
	if configured := statuses[0].ConfiguredEndpoints; !isHeld && !slices.Contains(configured, r.endpoint) {
		return reprisev1.NewError(rpc.InvalidArgument, "the endpoint %q is neither held nor among %q", r.endpoint, configured)
	}
	r.WasReleased = !isHeld
	// This list replaces an earlier one, and may have orphans.
	if isHeld {
		if err := r.cluster.UpdateGroups(ctx, &reprisev1.UpdateRestoreRequest{ComparedEndpoint: r.endpoint}); err != nil {
			return err
		}
	}
	final, err := r.bookReplies(ctx, list, isHeld)
	if err != nil {
		return err
	}
	if isHeld {
		for _, orphan := range final.orphans {
			r.Orphans = append(r.Orphans, orphan.ProcessedRequest)
		}
		if len(r.Orphans) > 0 {
			return reprisev1.NewError(rpc.FailedPrecondition, "%d processed requests are orphans that match no held request, so %q stays held; "+
				"let the clients repeat their writes, and then set assign_to or dismiss for those that remain", len(r.Orphans), r.endpoint)
		}
	}
	// Every group must know the dismissed requests before the first one ends the hold.
	if err := r.recordOrphans(ctx, final.dismissed); err != nil || r.keepsHold {
		return err
	}
	return r.endHolds(ctx)
}

// endHolds releases r.endpoint together with the other reconciled ones. Until every endpoint is reconciled, any held request
// may belong to a transaction that has taken another path in the source, and has paid through another endpoint.
func (r *release) endHolds(ctx context.Context) error {
	update := &reprisev1.UpdateRestoreRequest{ComparedEndpoint: r.endpoint, IsReconciled: true}
	if !r.WasReleased {
		if err := r.cluster.UpdateGroups(ctx, update); err != nil {
			return err
		}
	}
	// Of concurrent releases, at least the last one reads all marks.
	statuses, err := GetStatuses(ctx, r.cluster)
	if err != nil {
		return err
	}
	var released, remaining []string
	heldEndpoints := ListHeldEndpoints(statuses)
	for _, held := range heldEndpoints {
		if held.Name == r.endpoint && !held.IsReconciled && len(heldEndpoints) > 1 && !r.ignoresOtherEndpoints {
			return reprisev1.NewError(rpc.FailedPrecondition, "the cluster has not kept the release of %q; repeat it once no other command "+
				"releases that endpoint", r.endpoint)
		}
		if held.Name == r.endpoint || held.IsReconciled && !r.ignoresOtherEndpoints {
			released = append(released, held.Name)
		} else {
			remaining = append(remaining, held.Name)
		}
	}
	if len(remaining) > 0 && !r.ignoresOtherEndpoints {
		if r.WasReleased {
			return r.sendRequests(ctx, slices.Concat(released, remaining))
		}
		r.AwaitedEndpoints = remaining
		return nil
	}
	for _, name := range released {
		if err := r.cluster.UpdateGroups(ctx, &reprisev1.UpdateRestoreRequest{ReleasedEndpoint: name}); err != nil {
			return err
		}
	}
	if len(remaining) == 0 {
		if err := r.cluster.UpdateGroups(ctx, &reprisev1.UpdateRestoreRequest{EndsReconciliation: true}); err != nil {
			return err
		}
	}
	return r.sendRequests(ctx, remaining)
}

// ListHeldEndpoints returns the endpoints that any group holds, each with its earliest time. One is reconciled only if it is
// in all of those groups.
func ListHeldEndpoints(statuses []*reprisev1.RestoreStatus) (endpoints []*reprisev1.HeldEndpoint) {
	for _, status := range statuses {
		endpoints = append(endpoints, status.HeldEndpoints...)
	}
	slices.SortFunc(endpoints, func(a, b *reprisev1.HeldEndpoint) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.BackupTimeMicros, b.BackupTimeMicros))
	})
	var merged []*reprisev1.HeldEndpoint
	for _, endpoint := range endpoints {
		if len(merged) == 0 || merged[len(merged)-1].Name != endpoint.Name {
			merged = append(merged, proto.CloneOf(endpoint))
		} else if !endpoint.IsReconciled {
			merged[len(merged)-1].IsReconciled = false
		}
	}
	return merged
}

func (r *release) loadHeldRequests(ctx context.Context) error {
	held, err := r.cluster.ListHeldRequests(ctx)
	r.Held = slices.DeleteFunc(held, func(request *reprisev1.UnresolvedRequest) bool { return request.Endpoint != r.endpoint })
	return err
}

// bookReplies works in rounds, because a program issues its next request only after the reply to the previous one. It
// returns the matching of the last round, which has no replies.
func (r *release) bookReplies(ctx context.Context, list []*listedRequest, awaitsOrphans bool) (*matching, error) {
	for idleRoundCount := 0; ; {
		round, err := r.matchList(ctx, list)
		if err != nil {
			return nil, err
		}
		if err := r.resolveRequests(ctx, round.replies, &r.BookedCount); err != nil {
			return nil, err
		}
		if err := r.recordOrphans(ctx, round.reassigned); err != nil {
			return nil, err
		}
		list = slices.Concat(round.orphans, round.dismissed)
		if len(round.replies) > 0 {
			idleRoundCount = 0
			continue
		}
		if len(round.orphans) == 0 || !awaitsOrphans || idleRoundCount == maxIdleRoundCount {
			return round, nil
		}
		idleRoundCount++
		if err := r.cluster.WaitForProgress(ctx); err != nil {
			return nil, err
		}
	}
}

func (r *release) matchList(ctx context.Context, list []*listedRequest) (*matching, error) {
	if err := r.loadHeldRequests(ctx); err != nil {
		return nil, err
	}
	var keys []string
	for _, listed := range list {
		keys = append(keys, listed.Key)
		if listed.AssignTo != "" {
			keys = append(keys, listed.AssignTo)
		}
	}
	var recorded []*reprisev1.SourceRequest
	for batch := range slices.Chunk(keys, MaxBatchSize) {
		found, err := r.cluster.FindSourceRequests(ctx, batch)
		if err != nil {
			return nil, err
		}
		recorded = append(recorded, found...)
	}
	round, err := matchRequests(list, r.Held, recorded)
	if err != nil {
		return nil, reprisev1.NewError(rpc.InvalidArgument, "%v", err)
	}
	return round, nil
}

func (r *release) resolveRequests(ctx context.Context, resolutions []*reprisev1.Resolution, count *int) error {
	for batch := range slices.Chunk(resolutions, MaxBatchSize) {
		if err := r.cluster.ResolveRequests(ctx, batch); err != nil {
			return err
		}
		*count += len(batch)
	}
	return nil
}

// recordOrphans tells all groups about reassigned or dismissed requests, because a key does not reveal its home.
func (r *release) recordOrphans(ctx context.Context, orphans []*listedRequest) error {
	for batch := range slices.Chunk(orphans, MaxBatchSize) {
		update := &reprisev1.UpdateRestoreRequest{}
		for _, listed := range batch {
			orphan := &reprisev1.SourceRequest{IdempotencyKey: listed.Key, BodyHash: signing.BodyHashReassigned}
			if listed.Dismiss {
				orphan.BodyHash, update.HeldIds = listed.bodyHash, append(update.HeldIds, listed.Transaction)
			}
			update.Orphans = append(update.Orphans, orphan)
		}
		if err := r.cluster.UpdateGroups(ctx, update); err != nil {
			return err
		}
	}
	return nil
}

// sendRequests omits a request that is in doubt, because the service may have processed it before its list begins.
func (r *release) sendRequests(ctx context.Context, heldEndpoints []string) error {
	held, err := r.cluster.ListHeldRequests(ctx)
	if err != nil {
		return err
	}
	r.Held = slices.DeleteFunc(held, func(request *reprisev1.UnresolvedRequest) bool {
		return slices.Contains(heldEndpoints, request.Endpoint)
	})
	var resolutions, deferred []*reprisev1.Resolution
	r.Held = slices.DeleteFunc(r.Held, func(request *reprisev1.UnresolvedRequest) bool {
		resolution := &reprisev1.Resolution{TransactionId: request.TransactionId, Key: request.Key, Attempt: request.Attempt, Action: "send"}
		switch {
		case request.IsInDoubt || request.HasHeldId:
			return false
		case request.IsUnconfirmed:
			deferred = append(deferred, resolution)
		default:
			resolutions = append(resolutions, resolution)
		}
		return true
	})
	if err := r.resolveRequests(ctx, resolutions, &r.SentCount); err != nil {
		return err
	}
	return r.resolveRequests(ctx, deferred, &r.UnconfirmedCount)
}
