package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestWatchFollowsOnlySelectedGroups(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 3})
	cluster.Groups[0].SetLeader(platform.NoSlot)
	cluster.Groups[1].Commit("unselected")
	errStop := errors.New("stop")
	options := client.WatchOptions{
		SelectGroup: func(group int) bool { return group == 2 }, OnEstablished: func() { cluster.Groups[2].Commit("selected") },
	}
	err := connection.WatchOutcomes(newTimeoutContext(t, 30*time.Second), options, func(batch client.OutcomeBatch) error {
		if batch.Group != 2 {
			t.Errorf("the batch %+v is not of group 2", batch)
		}
		if len(batch.Transactions) > 0 {
			return errStop
		}
		return nil
	})
	if err != errStop {
		t.Errorf("the error is %v, expected that of the callback", err)
	}
	err = connection.WatchOutcomes(t.Context(), client.WatchOptions{SelectGroup: func(int) bool { return false }}, nil)
	requireError(t, err, client.ErrInvalidArgument, "selects none of 3 groups")
}
