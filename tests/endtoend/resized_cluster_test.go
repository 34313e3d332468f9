package endtoend

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

const drainedAccountCount = 24

// startDrainedCluster makes one deposit for each account in two groups, and then drains group 1.
func startDrainedCluster(t *testing.T, isSecure bool) *harness {
	h := startCluster(t, localcluster.Config{GroupCount: 2, Secure: isSecure})
	for index := range drainedAccountCount {
		h.depositFunds(fmt.Sprint("account-", index), 1)
	}
	_, err := h.cluster.Resize(h.ctx, 1)
	h.requireNoError(err)
	return h
}

func TestEveryNodeServesTheGroupsOfAResizedCluster(t *testing.T) {
	t.Parallel()
	h := startDrainedCluster(t, true)
	listed := h.getProgramCluster().listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 10, Filter: &reprisev1.TransactionFilter{Program: "deposit"}}, nil)
	if len(listed) != drainedAccountCount {
		t.Errorf("after the drain, the filter on the program lists %d transactions, expected %d", len(listed), drainedAccountCount)
	}

	const addedGroup = 2
	_, err := h.cluster.Resize(h.ctx, 2)
	h.requireNoError(err)
	drainedNode, token := platform.NodeID{Group: 1}, h.cluster.GetCredentials().Token
	deployments, err := h.client.ListDeployments(h.ctx)
	h.requireNoError(err)
	for index := range drainedAccountCount {
		h.requireAnswer(drainedNode, token, readPath, fmt.Sprintf(`{"keys":[{"counter":"accounts","key":"account-%d"}]}`, index), http.StatusOK, `"amount":1`)
	}
	drainedNode.Slot++ // The reads may have told the first one of the added group.
	h.requireAnswer(drainedNode, token, adminPath+"ChangeDeployment", fmt.Sprintf(`{"id":%q,"action":"pause"}`, deployments[0].Id), http.StatusOK, "")
	deployments, err = h.client.ListDeployments(h.ctx)
	h.requireNoError(err)
	if groups := deployments[0].Groups; len(groups) != 2 || groups[0].State != "paused" || groups[1].State != "paused" {
		t.Fatalf("after a pause through a drained node, the deployment has the groups %v, expected two paused ones", groups)
	}
	_, err = h.client.ResumeDeployment(h.ctx, deployments[0].Id)
	h.requireNoError(err)

	// The added group is a quorum of the registry: it serves alone, and so a revocation needs it.
	changeMajority := func(group int, change func(platform.NodeID) error) {
		for slot := range platform.Majority {
			h.requireNoError(change(platform.NodeID{Group: group, Slot: slot}))
		}
	}
	changeMajority(addedGroup, h.cluster.Kill)
	if _, answer := h.callWithToken(platform.NodeID{}, token, registryPath+"PutEntries", `{"entries":[{"name":"test/a"}]}`); !strings.Contains(answer, "of group 2 stored") {
		t.Errorf("without a majority of the added group, a write to the registry gets %s", answer)
	}
	drainedNode.Slot++
	h.waitUntil("a drained node reports the failure of the added group", func() bool {
		_, answer := h.callWithToken(drainedNode, token, "/reprise.v1.MonitoringService/GetClusterStatus", "{}")
		return strings.Contains(answer, `"health":"unavailable","time_micros"`)
	})
	changeMajority(addedGroup, h.cluster.Restart)
	for slot := range platform.GroupSize {
		h.waitUntil("the added group's registry is intact", func() bool {
			_, answer := h.callWithToken(platform.NodeID{Group: addedGroup, Slot: slot}, token, registryPath+"ExchangeEntries", `{"version":1}`)
			return strings.Contains(answer, `"intact":true`)
		})
	}
	_, err = h.client.GetPlacement(h.ctx)
	h.requireNoError(err)
	name := inspectionHarness{harness: h}.findName("alone", addedGroup)
	changeMajority(0, h.cluster.Kill)
	changeMajority(1, h.cluster.Kill)
	time.Sleep(registry.LeaseDuration)
	h.startTransaction(name, "deposit", map[string]any{"account": name, "amount": 1})
	h.requireOutcome(name, "")
}

// The copies of group 2 reach group 0 directly, and again through group 1.
func TestDrainedTransactionsAreListedOnceAndLatestFirst(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 3})
	for index := range drainedAccountCount {
		h.depositFunds(fmt.Sprint("account-", index), 1)
	}
	listAll := func() []*reprisev1.TransactionSummary {
		return h.getProgramCluster().listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 7}, nil)
	}
	listed := listAll()
	moved := listed[slices.IndexFunc(listed, func(summary *reprisev1.TransactionSummary) bool { return summary.Group == 2 })]
	for _, target := range []string{"0", "2", "1"} {
		h.runClusterCommand(true, "Group "+target+" has", "move", fmt.Sprint(keyspace.GetTransactionShard(moved.Id)), target)
	}
	_, err := h.cluster.Resize(h.ctx, 1)
	h.requireNoError(err)
	listed = listAll()
	if !slices.IsSortedFunc(listed, func(a, b *reprisev1.TransactionSummary) int { return cmp.Compare(b.EndTimeMicros, a.EndTimeMicros) }) {
		t.Error("the finished transactions are not listed latest first")
	}
	ids := map[string]bool{}
	for _, summary := range listed {
		ids[summary.Id] = true
	}
	if len(listed) != drainedAccountCount || len(ids) != drainedAccountCount {
		t.Errorf("the list has %d transactions with %d IDs, expected %d", len(listed), len(ids), drainedAccountCount)
	}
}
