package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const (
	// DefaultDrainTimeout exceeds the default timeout of a request.
	DefaultDrainTimeout = 30 * time.Second
	// drainLease is the time after which a draining group serves again if it gets no further call.
	drainLease = 10 * time.Second
	// abortTimeout limits the abort that follows a failure.
	abortTimeout = 30 * time.Second
	// minorityTimeout is the least time for which a step waits for the nodes beyond a majority.
	minorityTimeout = 3 * time.Second
	pollInterval    = 20 * time.Millisecond
	maxAttemptCount = 5

	phaseServing   = reprisev1.UpgradePhase_UPGRADE_PHASE_SERVING
	phaseDraining  = reprisev1.UpgradePhase_UPGRADE_PHASE_DRAINING
	phaseSealed    = reprisev1.UpgradePhase_UPGRADE_PHASE_SEALED
	phaseCommitted = reprisev1.UpgradePhase_UPGRADE_PHASE_COMMITTED
)

// errInterrupted ends an attempt that a further one can replace.
var errInterrupted = reprisev1.NewError(rpc.Unavailable, "a group has changed while the others were sealed; repeat the upgrade")

// Cluster upgrades the cluster of Router. Its methods return a *reprisev1.Error or an error of the router.
type Cluster struct {
	Router       *routing.Router
	DrainTimeout time.Duration
	// OnProgress gets one sentence for each step.
	OnProgress func(string)

	// groups lists those below groupCount that are not retired, beginning with group 0.
	groupCount int
	groups     []int
	attempt    uint64
	// runningCount is the number of nodes that have answered before the commit.
	runningCount int
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	if c.OnProgress != nil {
		c.OnProgress(fmt.Sprintf(format, arguments...))
	}
}

// Upgrade returns once every group serves the present format version. It continues an earlier call that was interrupted,
// and tries to abort after a failure.
func (c *Cluster) Upgrade(ctx context.Context) error {
	var err error = errInterrupted
	for count := 0; count < maxAttemptCount && errors.Is(err, errInterrupted); count++ {
		err = c.runAttempt(ctx)
	}
	if err == nil {
		return c.waitUntilServing(ctx)
	}
	if c.attempt != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		if abortErr := c.abortAttempt(ctx); abortErr != nil {
			c.reportProgress("The upgrade is not aborted: %s.", rpc.DecodeError(abortErr).Message)
		}
	}
	return err
}

// runAttempt returns nil once the upgrade is committed.
func (c *Cluster) runAttempt(ctx context.Context) error {
	nodes, err := c.waitUntilPrepared(ctx)
	if err != nil || nodes.isCommitted() {
		return err
	}
	latest := nodes.findLatestAttempt()
	if latest.Phase == phaseSealed {
		c.attempt = latest.Attempt
	} else {
		if err := cmp.Or(c.checkDiskSpace(ctx), c.checkLeaders(ctx), c.checkAnnouncedGroups(ctx)); err != nil {
			return err
		}
		c.attempt = latest.Attempt + 1
		if err := c.drainAndSeal(ctx); err != nil {
			return err
		}
	}
	// This call changes no sealed group. It returns the final streams, which must have no chunk in flight.
	groups, err := c.advanceGroups(ctx, &reprisev1.AdvanceUpgradeRequest{Phase: phaseDraining})
	if err != nil || slices.ContainsFunc(groups, isCommitted) {
		return err
	}
	if !c.haveReached(groups, c.groups, phaseSealed) || c.raiseGroupCount(groups) || groups.describeUnsettledWork() != "" {
		return cmp.Or(c.abortAttempt(ctx), error(errInterrupted))
	}
	var transactionCount uint64
	for _, status := range groups {
		transactionCount += status.GetOpenTransactionCount()
	}
	c.reportProgress("Converting the sealed states, with %d open transactions.", transactionCount)
	hashes, err := c.waitUntilConverted(ctx)
	if err != nil {
		return err
	}
	c.reportProgress("Committing the upgrade.")
	status, err := c.advanceGroup(ctx, 0, &reprisev1.AdvanceUpgradeRequest{Phase: phaseCommitted, Attempt: c.attempt, ConvertedHashes: hashes})
	if err == nil && !isCommitted(status) {
		return errAborted
	}
	return err
}

func (c *Cluster) advanceGroup(ctx context.Context, group int, request *reprisev1.AdvanceUpgradeRequest) (*reprisev1.UpgradeStatus, error) {
	return routing.CallLeader(ctx, c.Router, group, 0, reprisev1connect.NewUpgradeServiceClient,
		func(ctx context.Context, service reprisev1connect.UpgradeServiceClient) (*reprisev1.UpgradeStatus, error) {
			return service.AdvanceUpgrade(ctx, request)
		})
}

// queryLeader returns a status that follows every committed entry of group.
func (c *Cluster) queryLeader(ctx context.Context, group int) (*reprisev1.UpgradeStatus, error) {
	// No group has sealed attempt 0, so the request is void.
	return c.advanceGroup(ctx, group, &reprisev1.AdvanceUpgradeRequest{Phase: phaseCommitted})
}

// advanceGroups sets the attempt of request. Group 0 is sealed after the other groups, and otherwise precedes them.
func (c *Cluster) advanceGroups(ctx context.Context, request *reprisev1.AdvanceUpgradeRequest) (groups groupStatuses, err error) {
	groups, request.Attempt = make(groupStatuses, c.groupCount), c.attempt
	advance := func(group int) (err error) {
		groups[group], err = c.advanceGroup(ctx, group, request)
		return err
	}
	if request.Phase != phaseSealed {
		if err := advance(0); err != nil || isCommitted(groups[0]) {
			return groups, err
		}
	}
	err = callGroups(c.groups[1:], advance)
	if err == nil && request.Phase == phaseSealed && c.haveReached(groups, c.groups[1:], phaseSealed) {
		err = advance(0)
	}
	return groups, err
}

func (c *Cluster) haveReached(statuses groupStatuses, groups []int, phase reprisev1.UpgradePhase) bool {
	return !slices.ContainsFunc(groups, func(group int) bool {
		return statuses[group].GetPhase() != phase || statuses[group].GetAttempt() != c.attempt
	})
}

func (c *Cluster) drainAndSeal(ctx context.Context) error {
	c.reportProgress("Pausing the cluster, and finishing the work in progress.")
	drainContext, cancel := context.WithTimeout(ctx, c.DrainTimeout)
	defer cancel()
	request := &reprisev1.AdvanceUpgradeRequest{Phase: phaseDraining, TimeoutMicros: drainLease.Microseconds()}
	for unsettledWork, isClusterDraining := "a group has not answered", false; ; contexttime.Sleep(drainContext, pollInterval) {
		groups, err := c.advanceGroups(drainContext, request)
		switch {
		case ctx.Err() == nil && drainContext.Err() != nil:
			return reprisev1.NewError(rpc.Unavailable, "the cluster has not drained within %v: %s", c.DrainTimeout, unsettledWork)
		case err != nil:
			return err
		case c.raiseGroupCount(groups), !c.haveReached(groups, c.groups, phaseDraining):
			return errInterrupted
		}
		unsettledWork = groups.describeUnsettledWork()
		if unsettledWork == "" && isClusterDraining {
			_, err := c.advanceGroups(ctx, &reprisev1.AdvanceUpgradeRequest{Phase: phaseSealed})
			return err
		}
		isClusterDraining = true // Until the first round had ended, a group could still begin work.
	}
}

// waitUntilServing follows the commit.
func (c *Cluster) waitUntilServing(ctx context.Context) error {
	c.reportProgress("Waiting until every group serves.")
	err := callGroups(c.groups, func(group int) error {
		for {
			status, err := c.queryLeader(ctx, group)
			if err != nil || status.ActiveFormatVersion >= formatversion.Latest {
				return err
			}
			contexttime.Sleep(ctx, pollInterval)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, minorityTimeout)
	defer cancel()
	for err == nil && ctx.Err() == nil {
		if nodes, _ := c.queryNodes(ctx, c.groups); !nodes.containsStatus(isBridge) && nodes.countAnswers() >= c.runningCount {
			break
		}
		contexttime.Sleep(ctx, pollInterval)
	}
	return err
}

// Abort returns every group to the bridge. It fails if the upgrade is committed.
func (c *Cluster) Abort(ctx context.Context) error {
	status, err := c.queryLeader(ctx, 0)
	if err != nil || status.Attempt == 0 && !isCommitted(status) {
		return err
	}
	c.attempt = status.Attempt
	c.selectGroups(ctx)
	return c.abortAttempt(ctx)
}

func (c *Cluster) abortAttempt(ctx context.Context) error {
	groups, err := c.advanceGroups(ctx, &reprisev1.AdvanceUpgradeRequest{Phase: phaseServing})
	switch {
	case err != nil:
		return err
	case isCommitted(groups[0]):
		return reprisev1.NewError(rpc.FailedPrecondition, "the upgrade is committed, so only a backup leads back")
	default:
		c.reportProgress("Aborted the upgrade. The cluster serves format version %d.", groups[0].ActiveFormatVersion)
	}
	return nil
}
