package resize

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	pollInterval     = 100 * time.Millisecond
	progressInterval = 2 * time.Second
)

// Progress is a decoded Placement.
type Progress struct {
	*reprisev1.Placement
	Present *keyspace.ShardMap
	// RemainingShardCount counts the shards that are not yet in their group of the target.
	RemainingShardCount int
}

// GetProgress asks the leader of group 0.
func GetProgress(ctx context.Context, cluster *client.Client) (progress Progress, err error) {
	progress.Placement, err = cluster.GetPlacement(ctx)
	if err != nil {
		return progress, err
	}
	progress.Present, err = keyspace.DecodeShardMap(progress.ShardMap)
	if err != nil || progress.Target == nil {
		return progress, err
	}
	target, err := keyspace.DecodeShardMap(progress.Target)
	if err != nil {
		return progress, err
	}
	for _, transfer := range ListTransfers(progress.Present, target) {
		progress.RemainingShardCount += transfer.ShardCount
	}
	return progress, nil
}

func (p Progress) String() string {
	if p.StartTimeMicros == 0 {
		return "No shard has moved."
	}
	state := "Moving"
	if p.Target == nil {
		state = "Finished"
	} else if p.IsPaused {
		state = "Paused"
	}
	text := fmt.Sprintf("%s: %d of %d shards moved, longest pause %v, aborted moves %d", state, p.MovedShardCount,
		int(p.MovedShardCount)+p.RemainingShardCount, (time.Duration(p.LongestPauseMicros) * time.Microsecond).Round(time.Millisecond), p.AbortedMoveCount)
	if p.LastFailure != "" {
		text += " (the last: " + p.LastFailure + ")"
	}
	return text + "."
}

// CheckTargetIsReached returns an error if the finished moves have had another target.
func (p Progress) CheckTargetIsReached(encoded *reprisev1.ShardMap) error {
	target, err := keyspace.DecodeShardMap(encoded)
	if err == nil && len(ListTransfers(p.Present, target)) > 0 {
		return errors.New("another command has replaced the target of this one; see 'reprise cluster resize', and repeat this command")
	}
	return err
}

// WaitUntilFinished prints the progress until the shard map has reached its target. It fails if the moves are paused.
func WaitUntilFinished(ctx context.Context, cluster *client.Client, output io.Writer) (Progress, error) {
	for lastPrintTime := time.Now(); ; contexttime.Sleep(ctx, pollInterval) {
		progress, err := GetProgress(ctx, cluster)
		switch {
		case err != nil:
			return progress, fmt.Errorf("the moves continue without this command; 'reprise cluster resize' shows them: %w", err)
		case progress.Target == nil:
			return progress, nil
		case progress.IsPaused:
			return progress, fmt.Errorf("the moves are paused with %d shards left; run 'reprise cluster resize --resume'", progress.RemainingShardCount)
		case time.Since(lastPrintTime) >= progressInterval:
			lastPrintTime = time.Now()
			fmt.Fprintln(output, progress)
		}
	}
}

// AnnounceGroups gives all nodes the addresses of the groups from firstGroup on, and waits until their nodes run.
func AnnounceGroups(ctx context.Context, cluster *client.Client, groups []topology.Group, firstGroup int, output io.Writer) error {
	var entries []*reprisev1.RegistryEntry
	for index := firstGroup; index < len(groups); index++ {
		entries = append(entries, registry.NewGroupEntry(index, groups[index]))
	}
	if len(entries) == 0 {
		return nil
	}
	if _, err := cluster.PutRegistryEntries(ctx, entries...); err != nil {
		return err
	}
	for lastMissingCount := 0; ; {
		missingCount := len(entries) * platform.GroupSize
		status, err := cluster.GetClusterStatus(ctx)
		for _, group := range status.GetGroups() {
			for _, replica := range group.Replicas {
				if role := replica.State.GetRole(); int(group.Group) >= firstGroup && int(group.Group) < len(groups) && (role == "follower" || role == "leader") {
					missingCount--
				}
			}
		}
		if missingCount == 0 {
			return nil
		}
		if missingCount != lastMissingCount && err == nil {
			lastMissingCount = missingCount
			fmt.Fprintf(output, "Waiting for %d new nodes to be initialized and started; see 'reprise cluster status'.\n", missingCount)
		}
		if !contexttime.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%d new nodes do not run, so no shard has moved; repeat the command: %w", missingCount, context.Cause(ctx))
		}
	}
}
