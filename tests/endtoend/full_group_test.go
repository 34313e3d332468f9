package endtoend

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/diskusage"
)

// In these tests, group 1 causes growth in group 0.

func startTwoSmallGroups(t *testing.T) growthHarness {
	t.Helper()
	return startGrowthCluster(t, localcluster.Config{GroupCount: 2, NodeArguments: []string{fmt.Sprint("--inject-disk-bytes=", smallDiskBytes)}})
}

// fillDisks leaves a fortieth of each disk of group 0, and returns once that refuses writes.
func (h growthHarness) fillDisks() (removeFiles func()) {
	h.Helper()
	getPath := func(id platform.NodeID) string { return filepath.Join(h.cluster.GetPaths(id).DataDirectory, "filler") }
	h.changeGroup(0, func(id platform.NodeID) error {
		byteCount := smallDiskBytes*39/40 - diskusage.MeasureDirectory(filepath.Dir(getPath(id)))
		return os.WriteFile(getPath(id), make([]byte, byteCount), 0o600)
	})
	probeCount := 0
	h.waitUntil("group 0 refuses messages", func() bool {
		probeCount++
		return h.isRefused(newDocument(fmt.Sprint("probe-", probeCount), "reports", h.findName("probe", 0), 1))
	})
	return func() { h.changeGroup(0, func(id platform.NodeID) error { return os.Remove(getPath(id)) }) }
}

func TestAnswersOfAnotherGroupWaitAtTheReserve(t *testing.T) {
	t.Parallel()
	h := startTwoSmallGroups(t)
	key := h.findName("manifest", 1)
	var contracts []client.StartRequest
	for index := range 2 * smallDiskBytes / largeDocumentBytes {
		id := h.findName(fmt.Sprint("contract-", index), 0)
		contracts = append(contracts, newJob(id, growthJob{Receive: []string{key, id}}))
	}
	h.programs.startAll(contracts...)
	manifest := newDocument("manifest", "documents", key, largeDocumentBytes)
	manifest.Consumers = uint32(len(contracts))
	h.programs.sendAll(manifest)
	h.waitUntilStateIsSteady()
	_, err := h.client.Terminate(h.ctx, contracts[len(contracts)-1].ID)
	h.requireNoError(err)
}

func TestWorkOfAnotherGroupWaitsForFullDisks(t *testing.T) {
	t.Parallel()
	h := startTwoSmallGroups(t)
	remoteKey, reader, sender := h.findName("key", 0), h.findName("reader", 0), h.findName("sender", 1)
	manifestKey := h.findName("manifest", 1)
	h.programs.startAll(newJob(reader, growthJob{Receive: []string{manifestKey}}), newJob(sender, growthJob{Receive: []string{sender}, Report: remoteKey}))
	removeFiles := h.fillDisks()

	// The first answer of group 0 tells group 1 of its disks.
	startCount := 0
	h.waitUntil("a start that waits on a key of group 0 is refused", func() bool {
		ctx, cancel := context.WithTimeout(h.ctx, time.Second)
		defer cancel()
		startCount++
		_, err := h.client.Start(ctx, newJob(h.findName(fmt.Sprint("waiter-", startCount), 1), growthJob{Receive: []string{remoteKey}}))
		return errors.Is(err, client.ErrOverloaded) && strings.Contains(err.Error(), "its disks have")
	})
	h.programs.sendAll(newDocument("proof", "documents", sender, 1), newDocument("manifest", "documents", manifestKey, largeDocumentBytes))
	h.waitForLimit(sender, "group 0 .* its disks have", func() {})

	removeFiles()
	h.requireOutcome(sender, "")
	h.requireOutcome(reader, "")
}

func TestShardMovesOnlyToAGroupWithFreeDisks(t *testing.T) {
	t.Parallel()
	h := startTwoSmallGroups(t)
	removeFiles := h.fillDisks()
	placement, err := h.client.GetPlacement(h.ctx)
	h.requireNoError(err)
	target := placement.ShardMap
	target.Groups[2*keyspace.GetTransactionShard(h.findName("moved", 1))] = 0
	_, err = h.client.ChangePlacement(h.ctx, &reprisev1.ChangePlacementRequest{Target: target})
	h.requireNoError(err)
	waitForPlacement := func(description string, condition func() bool) {
		h.waitUntil(description, func() bool {
			placement, err = h.client.GetPlacement(h.ctx)
			return err == nil && condition()
		})
	}
	waitForPlacement("the move is refused", func() bool {
		if placement.MovedShardCount > 0 {
			t.Fatal("the shard has moved to full disks")
		}
		return strings.Contains(placement.LastFailure, "the disks of group 0 are near their reserve")
	})
	removeFiles()
	waitForPlacement("the shard has moved", func() bool { return placement.MovedShardCount == 1 })
}

func TestPublicationsForASubscriberWithFullDisksAreRefused(t *testing.T) {
	t.Parallel()
	h := startTwoSmallGroups(t)
	key := h.findName("prices", 1)
	h.programs.startAll(newJob(h.findName("subscriber", 0), growthJob{Subscribe: slices.Repeat([]string{key}, 1000)}))
	removeFiles := h.fillDisks()
	publicationCount := 0
	publish := func(ctx context.Context) error {
		publicationCount++
		publication := newDocument(fmt.Sprint("price-", publicationCount), "notices", key, largeDocumentBytes)
		publication.TTL = time.Millisecond
		_, err := h.client.Publish(ctx, publication)
		return err
	}
	h.waitUntil("a publication is refused", func() bool {
		if publicationCount*largeDocumentBytes >= smallDiskBytes/8 {
			t.Fatalf("group 1 has accepted %d publications", publicationCount)
		}
		ctx, cancel := context.WithTimeout(h.ctx, time.Second)
		defer cancel()
		return strings.Contains(fmt.Sprint(publish(ctx)), "group 0 subscribes to the key")
	})
	removeFiles()
	h.requireNoError(publish(h.ctx))
}

func TestExecutableIsRefusedOnFullDisks(t *testing.T) {
	t.Parallel()
	h := startSmallDiskCluster(t, nil)
	executable, err := os.ReadFile(buildGrowthProgram(t))
	h.requireNoError(err)
	executable = append(executable, 0) // It gets another ID.
	removeFiles := h.fillDisks()
	_, err = h.client.Deploy(h.ctx, executable)
	if !strings.Contains(fmt.Sprint(err), "cannot store the executable: its disks have") {
		t.Fatalf("the result is %v, expected a refusal that names the disks", err)
	}
	removeFiles()
	h.waitUntil("the executable is deployed", func() bool {
		_, err = h.client.Deploy(h.ctx, executable)
		return err == nil
	})
}
