package server_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueForwardedRequestUsesNoRelay(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
	forwardStart := func(unreachableSlot int) error {
		addresses := *cluster.Topology
		addresses.Groups = slices.Clone(addresses.Groups)
		addresses.Groups[1].Nodes = slices.Clone(addresses.Groups[1].Nodes)
		addresses.Groups[1].Nodes[unreachableSlot].Client = servertest.ReserveClosedAddress(t)
		forwarder := httptest.NewServer(server.New(server.Config{
			Topology: &addresses, Backend: cluster.Groups[0].Nodes[0], Logger: slog.New(slog.DiscardHandler), ForwardTimeout: time.Second,
		}).Handler())
		defer forwarder.Close()
		start := fmt.Sprintf(`{"id":%q,"program":"settle"}`, cluster.NewID(fmt.Sprint(unreachableSlot), 1))
		_, body := postJSON(t, &servertest.Node{Address: forwarder.Listener.Addr().String()}, "Start", start)
		if !strings.Contains(body, `"duplicate"`) {
			return errors.New(body)
		}
		return nil
	}
	const leaderSlot, followerSlot = 0, 1
	testkit.RequireNoError(t, forwardStart(followerSlot))
	testkit.ExpectFailure(t, forwardStart(leaderSlot))
}
