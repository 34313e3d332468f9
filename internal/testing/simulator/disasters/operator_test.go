package disasters

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var errInterrupted = errors.New("the command was interrupted")

// operator follows docs/backup.md, and implements reconcile.Cluster. With random delays, its commands are interrupted
// between any two log entries.
type operator struct {
	*cluster
	list []reconcile.ProcessedRequest
}

// newOperator must be called before the restored cluster can send a request.
func newOperator(c *cluster) *operator { return &operator{c, slices.Clone(c.bank.processed)} }

func (o *operator) isInterrupted() bool { return o.random != nil && o.random.IntN(25) == 0 }

func (o *operator) GetStatuses(context.Context) (statuses []*reprisev1.RestoreStatus, _ error) {
	for _, g := range o.groups {
		statuses = append(statuses, replicaapi.ConvertRestoreStatus(g.GetRestoreStatus(o.time)))
	}
	return statuses, nil
}

func (o *operator) ListHeldRequests(context.Context) ([]*reprisev1.UnresolvedRequest, error) {
	return o.listHeld(), nil
}

func (c *cluster) listHeld() (requests []*reprisev1.UnresolvedRequest) {
	for _, g := range c.groups {
		requests = append(requests, replicaapi.ConvertUnresolvedPage(g.ListUnresolvedRequests(0)).Requests...)
	}
	return slices.DeleteFunc(requests, func(request *reprisev1.UnresolvedRequest) bool { return !request.IsFromRestore })
}

func (o *operator) FindSourceRequests(_ context.Context, keys []string) (requests []*reprisev1.SourceRequest, _ error) {
	for _, g := range o.groups {
		requests = append(requests, replicaapi.ConvertSourceRequests(g.FindSourceRequests(keys)).Requests...)
	}
	return requests, nil
}

func (o *operator) UpdateGroups(_ context.Context, update *reprisev1.UpdateRestoreRequest) error {
	for _, g := range o.groups {
		if o.isInterrupted() {
			return errInterrupted
		}
		o.updateGroup(g, update)
	}
	return nil
}

func (c *cluster) updateGroup(g *group, update *reprisev1.UpdateRestoreRequest) {
	g.next.RestoreUpdates = append(g.next.RestoreUpdates, replicaapi.ConvertRestoreUpdate(update))
	c.applyNext(g)
}

func (o *operator) ResumeTimers(context.Context) error {
	o.logResumption()
	return nil
}

func (c *cluster) logResumption() {
	c.updateGroup(c.groups[0], &reprisev1.UpdateRestoreRequest{ResumesTimers: true})
}

func (o *operator) ResolveRequests(_ context.Context, resolutions []*reprisev1.Resolution) error {
	for _, resolution := range resolutions {
		if o.isInterrupted() {
			return errInterrupted
		}
		o.resolveRequest(resolution)
	}
	return nil
}

func (c *cluster) resolveRequest(resolution *reprisev1.Resolution) {
	commands, err := validation.ParseResolutions(&reprisev1.ResolveRequestsRequest{Resolutions: []*reprisev1.Resolution{resolution}, CallId: uint64(c.time)}, "")
	if err != nil {
		c.Fatal(err)
	}
	g := c.groups[keyspace.GetHome(resolution.TransactionId, groupCount)]
	g.next.FetchResolutions = commands
	if status := c.applyNext(g).Resolutions[0]; status != engine.ResolutionAccepted {
		c.Fatalf("transaction %s %s", resolution.TransactionId, status.DescribeRefusal())
	}
}

func (o *operator) WaitForProgress(context.Context) error {
	o.runRound()
	return nil
}

func (o *operator) releaseBank() (result reconcile.Result, err error) {
	for err = errInterrupted; errors.Is(err, errInterrupted); {
		result, err = reconcile.Release(o.Context(), o, bankName, o.list)
	}
	if len(result.Orphans) == 0 {
		testkit.RequireNoError(o, err)
	}
	return result, err
}

// findUnbookedRequest returns the first request for job that is an orphan or is dismissed, or nil.
func (o *operator) findUnbookedRequest(job string, orphans []reconcile.ProcessedRequest) *reconcile.ProcessedRequest {
	for index, listed := range o.list {
		isOrphan := slices.ContainsFunc(orphans, func(orphan reconcile.ProcessedRequest) bool { return orphan.Key == listed.Key })
		// A refusal of a dismissed transaction may have been booked by its key, and needs no assignment.
		if getJob(o.T, listed.Body) == job && (isOrphan || listed.Dismiss && listed.Status == 200) {
			return &o.list[index]
		}
	}
	return nil
}

// decideRequests runs one release. It assigns an orphan to each held request for the same job, and sends those without
// one that the release does not send. It reports whether that has changed anything.
func (o *operator) decideRequests() (orphans []reconcile.ProcessedRequest, hasProgress bool) {
	o.advanceTime(2 * time.Second)
	heldCount := len(o.listHeld())
	result, _ := o.releaseBank()
	hasProgress = len(result.Held) != heldCount || result.BookedCount > 0
	for _, held := range result.Held {
		if listed := o.findUnbookedRequest(getJob(o.T, held.Body), result.Orphans); listed != nil {
			listed.AssignTo, listed.Dismiss, hasProgress = held.Key, false, true
		} else if held.IsInDoubt || held.HasHeldId {
			o.resolveRequest(&reprisev1.Resolution{TransactionId: held.TransactionId, Key: held.Key, Attempt: held.Attempt, Action: "send"})
			hasProgress = true
		}
	}
	return result.Orphans, hasProgress
}

func (o *operator) decideAllRequests() []reconcile.ProcessedRequest {
	for {
		if orphans, hasProgress := o.decideRequests(); !hasProgress {
			return orphans
		}
	}
}

// completeRestore assigns what it can before and after the resumption, and dismisses the remaining orphans.
func (o *operator) completeRestore() {
	o.decideAllRequests()
	testkit.RequireNoError(o, reconcile.Resume(o.Context(), o))
	o.advanceTime(time.Hour) // The deadlines and timeouts of held requests must not pass.
	for _, orphan := range o.decideAllRequests() {
		o.list[slices.IndexFunc(o.list, func(listed reconcile.ProcessedRequest) bool { return listed.Key == orphan.Key })].Dismiss = true
	}
	o.decideAllRequests()
}
