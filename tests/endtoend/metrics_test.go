package endtoend

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// scrapeGroup returns the lines of the metrics of all nodes of group 0.
func (h *harness) scrapeGroup() (lines []string) {
	h.Helper()
	for slot := range platform.GroupSize {
		status, body := h.getNodePage(platform.NodeID{Slot: slot}, "/metrics")
		if status != http.StatusOK {
			h.Fatalf("/metrics of slot %d has the status %d: %s", slot, status, body)
		}
		lines = append(lines, strings.Split(body, "\n")...)
	}
	return lines
}

// sumMetric adds the series of group 0 that selector matches: a name, optionally followed by a space and one label.
func (h *harness) sumMetric(selector string) (sum float64) {
	h.Helper()
	name, label, _ := strings.Cut(selector, " ")
	for _, line := range h.scrapeGroup() {
		if strings.HasPrefix(line, name+"{") && strings.Contains(line, label) {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			h.requireNoError(err)
			sum += value
		}
	}
	return sum
}

func (h *harness) waitForMetricSums(expectedSums map[string]float64) {
	h.Helper()
	for selector, expected := range expectedSums {
		h.waitForMetricSum(selector, func(sum float64) bool { return sum == expected })
	}
}

// waitForMetricSum logs each sum that isExpected rejects, because a timeout ends the test within a scrape.
func (h *harness) waitForMetricSum(selector string, isExpected func(float64) bool) {
	h.Helper()
	lastSum := -1.0
	h.waitUntil("the sum of "+selector+" is as expected", func() bool {
		sum := h.sumMetric(selector)
		if !isExpected(sum) && sum != lastSum {
			h.Logf("the sum of %s is %v", selector, sum)
		}
		lastSum = sum
		return isExpected(sum)
	})
}

// requireMetricsMatchDocuments checks that the manual names exactly the product's metrics, and the rules no others.
func (h *harness) requireMetricsMatchDocuments() {
	var families, series []string
	for _, line := range h.scrapeGroup() {
		if declaration, isType := strings.CutPrefix(line, "# TYPE "); isType {
			families = append(families, strings.Fields(declaration)[0])
		} else if end := strings.IndexAny(line, "{ "); end > 0 {
			series = append(series, line[:end])
		}
	}
	metricName := regexp.MustCompile(`\b(reprise|go|process)_[a-z_]+`)
	for _, path := range []string{"docs/monitoring.md", "deploy/prometheus/alerts.yml"} {
		content, err := os.ReadFile("../../" + path)
		h.requireNoError(err)
		names := metricName.FindAllString(string(content), -1)
		for _, name := range names {
			needsArchive := name == "reprise_archive_lag_seconds"
			if !needsArchive && !slices.Contains(families, name) && !slices.Contains(series, name) {
				h.Errorf("%s names the metric %s, which no node has", path, name)
			}
		}
		for _, family := range families {
			if strings.HasPrefix(path, "docs/") && strings.HasPrefix(family, "reprise_") && !slices.Contains(names, family) {
				h.Errorf("%s lacks the metric %s", path, family)
			}
		}
	}
}

func TestMetricsCountEachEventOnce(t *testing.T) {
	h := startCluster(t, localcluster.Config{
		GroupCount: 1, Settings: topology.Settings{MaxOpenTransactions: 2},
		Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: startQuoteFeed(t)},
	})
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	observer := h.cluster.GetTopology().GetNode(h.cluster.GetRunningFollowers(leader)[0]).Client
	h.waitForClusterStatus(observer, "the cluster is healthy", isClusterHealthy)

	h.depositFunds("alice", 100_000)
	h.startTransaction("crash", "misbehave", payment{From: "alice", Amount: 1, Fault: "exit"})
	h.requireOutcome("crash", "worker_crash")
	contract := settlement.Contract{Shipper: "alice", Carrier: "bob", Lane: "CNSHA-NLRTM", Base: 1000, FuelLitres: 10, Escrow: 5000}
	h.startTransaction("settled", "settle", contract)
	h.startTransaction("settled", "settle", contract)
	h.startTransaction("suspended", "settle", contract)
	h.postJSON("Start", `{"id": "refused", "program": "settle", "input": {}}`, http.StatusTooManyRequests)
	_, err = h.client.Send(h.ctx, client.Message{ID: "proof", Name: "proofs", Key: []string{"settled"}, Sender: "bob"})
	h.requireNoError(err)
	h.requireOutcome("settled", "")
	h.waitForMetricSums(map[string]float64{
		"reprise_starts_total": 4, `reprise_outcomes_total status="committed"`: 2, `reprise_outcomes_total code="worker_crash"`: 1,
		"reprise_outcome_latency_seconds_count": 3, `reprise_write_errors_total code="overloaded"`: 1, `reprise_api_calls_total code="overloaded"`: 1,
		`reprise_fetches_total result="ok"`: 1, "reprise_fetch_duration_seconds_count": 1,
		"reprise_open_transactions": 5, "reprise_ready": 5, "reprise_serving": 1, `reprise_role role="follower"`: 4, "reprise_alarm": 0,
	})
	for _, selector := range []string{
		`reprise_fsync_duration_seconds_count file="log"`, "reprise_log_commit_duration_seconds_sum", "reprise_worker_restarts_total",
		"reprise_data_directory_bytes", "reprise_state_bytes", `reprise_api_call_duration_seconds_count method="Submit"`,
	} {
		h.waitForMetricSum(selector, func(sum float64) bool { return sum > 0 })
	}
	h.requireMetricsMatchDocuments()
	requireActivity := func(expectedStarts, expectedCommits, expectedAborts uint64) {
		t.Helper()
		total := h.waitForClusterStatus(observer, "the cluster is healthy", isClusterHealthy).Activity
		if total.StartCount != expectedStarts || total.CommitCount != expectedCommits || total.AbortCount != expectedAborts || total.OverloadCount != 1 {
			t.Errorf("the activity is %v, expected %d starts, %d commits, %d aborts and one refusal", total, expectedStarts, expectedCommits, expectedAborts)
		}
	}
	requireActivity(4, 2, 1)

	// The restarted node replays the whole log and counts none of it, and the cluster's totals keep its share.
	h.requireNoError(h.cluster.Kill(leader))
	h.depositFunds("bob", 1)
	h.requireNoError(h.cluster.Restart(leader))
	requireActivity(5, 3, 1)
	h.waitForMetricSums(map[string]float64{"reprise_starts_total": 1, "reprise_outcomes_total": 1, "reprise_open_transactions": 5})
	if sum := h.sumMetric("reprise_term_changes_total"); sum < 4 {
		t.Errorf("the sum of reprise_term_changes_total is %v, expected one or more on each of four nodes", sum)
	}
}

func TestMismatchIsReportedToAdministratorsOnly(t *testing.T) {
	h := startReplayCluster(t, 1)
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	faulty := h.cluster.GetRunningFollowers(leader)[0]
	h.startTransaction("private-id", "pay", newFaultyPayment(faulty, "effect"))
	h.requireOutcome("private-id", "replay_mismatch")
	h.waitForMetricSums(map[string]float64{
		"reprise_replay_dissents_total": 1, `reprise_alarm kind="dissent"`: 1, `reprise_outcomes_total code="replay_mismatch"`: 1,
	})
	address := h.cluster.GetClientAddresses()[0]
	h.waitForClusterStatus(address, "the cluster is degraded", func(status *reprisev1.ClusterStatus) bool {
		return status.Health == reprisev1.Health_HEALTH_DEGRADED && len(status.Groups[0].Problems) == 1
	})
	h.waitForStatusFailure("node " + faulty.String() + ` has the alarm dissent: the replay of transaction "private-id"`)
	for _, path := range []string{"/metrics", "/livez", "/readyz", "/safe-to-stop"} {
		if _, body := h.getNodePage(faulty, path); strings.Contains(body, "private-id") {
			t.Errorf("%s reveals a transaction ID:\n%s", path, body)
		}
	}
}
