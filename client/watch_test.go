package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestWatchNeitherSkipsNorRepeatsAcrossLeaders(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 2})
	for _, group := range cluster.Groups {
		group.Commit("earlier")
	}
	ctx, cancel := context.WithCancel(t.Context())
	established, result := make(chan struct{}), make(chan error)
	var receivedCount atomic.Int64
	var received [2][]string
	go func() {
		options := client.WatchOptions{FromLatest: true, OnEstablished: func() { close(established) }}
		result <- connection.WatchOutcomes(ctx, options, func(batch client.OutcomeBatch) error {
			for _, transaction := range batch.Transactions {
				received[batch.Group] = append(received[batch.Group], transaction.ID)
			}
			receivedCount.Add(int64(len(batch.Transactions)))
			return nil
		})
	}()
	<-established

	var expected []string
	for round := range 10 {
		for _, group := range cluster.Groups {
			if round == 0 { // The streams have delivered no outcome yet, and must not skip to the latest again.
				group.SetLeader(platform.NoSlot)
			}
			group.Nodes[0].IsPaused.Store(round == 5)
		}
		for index := range 20 {
			expected = append(expected, fmt.Sprint("c-", round, "-", index))
			for _, group := range cluster.Groups {
				group.Commit(expected[len(expected)-1])
				if index == 10 {
					group.SetLeader((round + 1) % platform.GroupSize)
				}
			}
		}
		testkit.WaitUntil(t, "all outcomes have arrived", func() bool { return receivedCount.Load() >= int64(2*len(expected)) })
	}
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	for group, actual := range received {
		if !slices.Equal(actual, expected) {
			t.Errorf("group %d: got %v", group, actual)
		}
	}
}

func TestWatchResumesFromCursorsWhileAGroupIsDown(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 2})
	cluster.Groups[0].SetLeader(platform.NoSlot)
	for index := range 5 {
		cluster.Groups[1].Commit(fmt.Sprint("c-", index))
	}
	errStop := errors.New("stop")
	options := client.WatchOptions{Cursors: []uint64{0, 4}, OnEstablished: func() { t.Error("group 0 has no stream") }}
	err := connection.WatchOutcomes(newTimeoutContext(t, 30*time.Second), options, func(batch client.OutcomeBatch) error {
		if len(batch.Transactions) == 0 {
			return nil
		}
		if batch.Transactions[0].ID != "c-4" || batch.Cursor != 5 {
			t.Errorf("got %+v", batch)
		}
		return errStop
	})
	if err != errStop {
		t.Errorf("got %v", err)
	}
	err = connection.WatchOutcomes(t.Context(), client.WatchOptions{Cursors: []uint64{0}}, nil)
	requireError(t, err, client.ErrInvalidArgument, "has 1 entries for 2 groups")
}
