package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

const (
	// An obstacle names up to maxListedIDCount transactions, which it finds among the first maxScannedTimerCount timers.
	maxListedIDCount     = 10
	maxScannedTimerCount = 50_000
)

// ErrNotConvertible is matched by the error of ExportForSuccessor.
var ErrNotConvertible = errors.New("format version 7 cannot hold the data")

// ListUpgradeObstacles describes what the next format version lacks the code for, each with its remedy. It may read the disk.
func (s *State) ListUpgradeObstacles() (obstacles []string) {
	group := s.shared.Group
	if keyCount, transactionCount := s.GetQuarantineCounts(); keyCount+transactionCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("group %d has %d keys and %d transactions in quarantine; "+
			"decide on each one that 'reprise-format6 quarantine list' prints", group, keyCount, transactionCount))
	}
	if len(s.timers.ListTimers(timers.QuarantinedRequest, s.shared.Root.Time+home.QuarantineRetryInterval.Microseconds())) > 0 {
		obstacles = append(obstacles, fmt.Sprintf("group %d has requests for quarantined keys, which end %v after the quarantine", group, home.QuarantineRetryInterval))
	}
	if s.shared.ShardMap.CountShards(group) == 0 {
		return obstacles // A group without shards misses activations, and adopts them with its first shard.
	}
	for _, deployment := range s.GetDeployments() {
		if runsOnSuccessor(deployment.Manifest) {
			continue
		}
		var uses []string
		if count := deployment.OpenTransactionCount; count > 0 {
			uses = append(uses, fmt.Sprintf("has %d open transactions, such as %q ('reprise tx list --status open --deployment %.6x' prints all)",
				count, s.listTransactionIDs(deployment), deployment.Digest))
		}
		if programs, channels := s.catalog.ListRoutes(deployment); len(programs)+len(channels) > 0 {
			uses = append(uses, fmt.Sprintf("is the newest with %q", append(programs, channels...)))
		}
		if len(uses) > 0 {
			obstacles = append(obstacles, fmt.Sprintf("in group %d, deployment %.6x is from one of the first three SDKs, and %s; "+
				"rebuild its unchanged source with the SDK of the fifth release, and run 'reprise-format6 deploy PATH --migrate --unchanged-types'",
				group, deployment.Digest, strings.Join(uses, ", and ")))
		}
	}
	return obstacles
}

func (s *State) listTransactionIDs(deployment *enginepb.Deployment) (ids []string) {
	cursor := s.home.BeginScan()
	s.home.ContinueScan(&cursor, maxScannedTimerCount, func(t *Transaction) bool {
		if t.Deployment == deployment.Number {
			ids = append(ids, strings.Clone(t.Id))
		}
		return len(ids) < maxListedIDCount
	})
	return ids
}

// runsOnSuccessor is false for the first three SDKs.
func runsOnSuccessor(manifest *programpb.Manifest) bool {
	return manifest.ProtocolVersion > 1 && len(manifest.Deadlines) == len(manifest.Programs)
}

// ExportForSuccessor is Export, but fails with ErrNotConvertible if ListUpgradeObstacles has any. The deployments of the first
// three SDKs stay only for audits: they declare nothing and were never activated, so no rollback or child can start on them.
func (s *State) ExportForSuccessor(scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	if obstacles := s.ListUpgradeObstacles(); len(obstacles) > 0 {
		return fmt.Errorf("%w: %s", ErrNotConvertible, strings.Join(obstacles, "\n"))
	}
	return s.Export(scanValues, func(batch *exportpb.Batch) error {
		for _, row := range batch.Header.GetDeployments() {
			if !runsOnSuccessor(s.catalog.GetDeployment(row.Number).Manifest) {
				row.Manifest, row.Activation, row.FirstActivation, row.ActivationTime, row.FirstActivationTime = nil, 0, 0, 0, 0
				batch.Header.PastActivations = slices.DeleteFunc(batch.Header.PastActivations,
					func(past *exportpb.Activation) bool { return bytes.Equal(past.Digest, row.Digest) })
			}
		}
		return add(batch)
	})
}
