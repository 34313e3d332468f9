package endtoend

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const inspectedProgram = "./testdata/inspected"

// inspectionHarness runs the programs of inspectedProgram.
type inspectionHarness struct {
	*harness
	programs *programCluster
}

func startInspectedCluster(t *testing.T, config localcluster.Config) inspectionHarness {
	c := startProgramCluster(t, inspectedProgram, config)
	return inspectionHarness{&harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}, c}
}

// findName returns a transaction ID or a one-part key that belongs to group.
func (h inspectionHarness) findName(prefix string, group int) string {
	for number := 0; ; number++ {
		if name := fmt.Sprint(prefix, "-", number); h.client.GetHomeGroup(name) == group {
			return name
		}
	}
}

// runCLI checks the exit status of a command, and returns its standard output and standard error.
func (h inspectionHarness) runCLI(expectedStatus int, input string, arguments ...string) (output, errorOutput string) {
	h.Helper()
	addressFlag := "--address=" + strings.Join(h.cluster.GetClientAddresses(), ",")
	// The last argument of a completion is the word to complete.
	command := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), slices.Insert(slices.Clone(arguments), min(2+strings.Count(arguments[0], "__complete"), len(arguments)), addressFlag)...)
	var stdout, stderr bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedStatus {
		h.Fatalf("reprise %q: error %v, expected exit status %d:\n%s%s", arguments, err, expectedStatus, &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

func (h inspectionHarness) requireTexts(text string, expectedTexts ...string) {
	h.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			h.Fatalf("expected %q in:\n%s", expected, text)
		}
	}
}

func (h inspectionHarness) requireOutput(expectedStatus int, arguments []string, expectedTexts ...string) string {
	h.Helper()
	output, errorOutput := h.runCLI(expectedStatus, "", arguments...)
	h.Logf("reprise %s\n%s%s", strings.Join(arguments, " "), output, errorOutput)
	h.requireTexts(output+errorOutput, expectedTexts...)
	return output
}

// waitForDescription returns the first description whose waits mention text.
func (h inspectionHarness) waitForDescription(id, text string) (description *reprisev1.TransactionDescription) {
	h.Helper()
	h.waitUntil(fmt.Sprintf("%s waits for %q", id, text), func() bool {
		var err error
		description, err = h.client.DescribeTransaction(h.ctx, id)
		h.requireNoError(err)
		return slices.ContainsFunc(description.Waits, func(wait *reprisev1.TransactionWait) bool { return strings.Contains(wait.Description, text) })
	})
	return description
}

func (h inspectionHarness) requireDescription(id string, expectedTexts ...string) string {
	h.Helper()
	return h.requireOutput(0, []string{"tx", "describe", id}, expectedTexts...)
}

func (h inspectionHarness) requireTimeline(id, expected string) {
	h.Helper()
	description, err := h.client.DescribeTransaction(h.ctx, id)
	h.requireNoError(err)
	var events []string
	for _, event := range description.Timeline {
		events = append(events, event.Kind)
		if event.TimeMicros != 0 {
			events[len(events)-1] += "@"
		}
	}
	if actual := strings.Join(events, " "); actual != expected {
		h.Fatalf("the timeline of %s is %q, expected %q", id, actual, expected)
	}
}

// postInspection calls InspectionService with JSON on one node.
func (h inspectionHarness) postInspection(node platform.NodeID, method, body string) string {
	h.Helper()
	response, err := http.Post("http://"+h.cluster.GetTopology().GetNode(node).Client+"/reprise.v1.InspectionService/"+method, "application/json", strings.NewReader(body))
	h.requireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	h.requireNoError(err)
	return string(content)
}

func TestDescribeExplainsEachKindOfWait(t *testing.T) {
	t.Parallel()
	var isHealthy atomic.Bool
	feed := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if !isHealthy.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(response, `{"price":2}`)
	}))
	defer feed.Close()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2, Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: {
		URL: feed.URL + "/?key=secret", Headers: map[string]string{"Authorization": "Bearer secret"}, ReadOnly: new(true),
	}}})

	// A contract whose reservation is in another group gets a proof and an arrival from the wrong sender.
	contract, shipper := h.findName("contract", 0), h.findName("shipper", 1)
	h.depositFunds(shipper, 1000)
	h.startTransactionWithDeadline(contract, settlement.SettleProgram, settlement.Contract{Shipper: shipper, Carrier: "carrier", Base: 100, FuelLitres: 10, Escrow: 300, Voyage: "v1"})
	h.requireOutput(0, []string{"tx", "send", "proofs", contract, "--id=forged", "--sender=other"})
	h.requireOutput(0, []string{"tx", "publish", "arrivals", "carrier", "v1", "--id=rumor"})
	h.waitUntil("the home group has both messages", func() bool { return len(h.waitForDescription(contract, "proofs").Waits[0].UnmatchedMessages) == 2 })
	h.requireDescription(contract, `"escrow":300`, "(in 16",
		fmt.Sprintf(`operation 1: a message on channel proofs[%q] from "carrier" or a message on topic arrivals["carrier", "v1"] from "carrier"`, contract),
		fmt.Sprintf(`message "forged" on channel proofs[%q]: its sender is "other", expected "carrier"`, contract),
		`message "rumor" on topic arrivals["carrier", "v1"]: its sender is "", expected "carrier"`,
		fmt.Sprintf(`group 1: a reservation of 300 on counter accounts[%q]`, shipper), "operation 0 (reserve): ok")
	for _, arguments := range [][]string{{shipper}, {}} {
		h.requireOutput(0, append([]string{"counter", "reserved", "accounts", "--json"}, arguments...),
			fmt.Sprintf(`{"key":%q,"amount":1000,"reserved":300,"prepared_credit":0,"group":1}`, shipper), `"total_reserved":300`)
	}

	h.requireOutput(0, []string{"tx", "send", "proofs", contract, "--id=proof", "--sender=carrier"})
	h.waitUntil("two attempts have failed", func() bool { return h.waitForDescription(contract, "failed").Waits[0].Fetch.FailedAttemptCount >= 2 })
	output := h.requireDescription(contract, "the reply of endpoint fuel-price to", "failed: HTTP status 503", `group 0: message "proof" on channel`)
	output += h.requireOutput(0, []string{"tx", "describe", contract, "--json"}, `"last_error"`)
	if strings.Contains(output, "secret") || strings.Contains(output, "127.0.0.1") {
		t.Fatalf("the description reveals the endpoint:\n%s", output)
	}
	isHealthy.Store(true)
	h.requireOutcome(contract, "")
	h.requireDescription(contract, `{"payout":120}`, `HTTP 200: {"price":2}`, `add 120 to counter accounts["carrier"]`, ": attested")
	h.requireTimeline(contract, "start@ choice@ choice@ choice@ program_end verdict commit@")

	// Attribute filters and a timeout, asked with JSON of a node in another group.
	waiter := h.findName("waiter", 0)
	h.startTransactionWithDeadline(waiter, "await", h.findName("key", 1))
	h.requireOutput(0, []string{"tx", "send", "signals", h.findName("key", 1), "--sender=trusted", "--attribute=color=red", "--payload=7"})
	h.waitForDescription(waiter, `from "trusted" with color="green"; until 2`)
	h.requireTexts(h.postInspection(platform.NodeID{Group: 1, Slot: 3}, "DescribeTransaction", fmt.Sprintf(`{"id":%q}`, waiter)),
		`"waits_for":["message"]`, `"payload":7`, `its attribute \"color\" is \"red\", expected \"green\"`)
	h.requireTimeline(waiter, "start@ choice@ wait timeout@ deadline@")

	// The lock, its holder and its last waiter are not all in one group.
	slot, holder, last := h.findName("slot", 0), h.findName("holder", 1), h.findName("last", 0)
	h.startTransactionWithDeadline(holder, "lock", slot)
	h.waitForDescription(holder, "signals")
	h.startTransactionWithDeadline("next", "lock", slot)
	h.waitForDescription("next", "held by")
	h.startTransactionWithDeadline(last, "lock", slot)
	h.waitForDescription(last, fmt.Sprintf(`an exclusive lock on map slots[%q]; held by transaction %q (exclusive); earlier waiters: 1`, slot, holder))
	h.requireDescription(holder, fmt.Sprintf(`group 0: an exclusive lock on map slots[%q]`, slot))

	h.startTransactionWithDeadline("sleeper", "sleep", nil)
	h.waitForDescription("sleeper", "the end of a sleep; until")
	h.startTransactionWithDeadline("faulty", "hold", "\x1b[2Jbug")
	deployment := h.waitForDescription("faulty", "a migration").Summary.Deployment
	h.requireDescription("faulty", "held", `\u001b[2Jbug`, "main.go")

	_, err := h.client.PauseDeployment(h.ctx, deployment)
	h.requireNoError(err)
	h.requireOutput(0, []string{"tx", "send", "signals", holder})
	h.waitForDescription(holder, "the end of the pause of deployment "+deployment[:12])
	h.requireDescription(holder, "(paused)")
	h.requireOutput(4, []string{"tx", "describe", "absent"}, `no transaction has the ID "absent"`)
}

func TestDescribeShowsWaitingCancellation(t *testing.T) {
	t.Parallel()
	var isRequested atomic.Bool
	releaseReply := make(chan struct{})
	feed := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		isRequested.Store(true)
		<-releaseReply
	}))
	defer feed.Close()
	defer close(releaseReply)
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		settlement.FuelPriceEndpoint: {URL: feed.URL, ReadOnly: new(true)},
	}})
	h.depositFunds("shipper", 1000)
	h.startTransaction("contract", settlement.SettleProgram, settlement.Contract{Shipper: "shipper", Carrier: "carrier", Base: 100, FuelLitres: 10, Escrow: 300})
	h.requireOutput(0, []string{"tx", "send", "proofs", "contract", "--id=proof", "--sender=carrier"})
	h.waitUntil("the quote is requested", isRequested.Load)
	if output := h.requireDescription("contract"); strings.Contains(output, "Cancellation:") {
		t.Fatalf("the description shows a cancellation before any attempt:\n%s", output)
	}
	// A node does not repeat the cancellations of a batch, so this one waits for 5 s.
	response, err := http.Post("http://"+h.cluster.GetClientAddresses()[0]+"/reprise.v1.RepriseService/Submit", "application/json",
		strings.NewReader(`{"cancellations":[{"id":"contract"},{"id":"absent"}]}`))
	h.requireNoError(err)
	h.requireNoError(response.Body.Close())
	h.requireDescription("contract", "Cancellation:", "pending since 2")
}

func TestInspectionNamesAnUnreachableGroup(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 3})
	key, waiter, remote := h.findName("key", 1), h.findName("waiter", 0), h.findName("remote", 1)
	// A transaction prepares only outside of its home group.
	deposit := h.findName("deposit", 2)
	h.startTransaction(waiter, "await", key)
	h.startTransaction(remote, "sleep", nil)
	h.depositFunds(h.findName("source", 0), 1)
	h.waitForDescription(waiter, key)
	h.programs.runTransaction("fill", "fill", map[string]int{"Count": 20, "Amount": 5}, "")
	// A group applies a commit after it is reported, and prepares after the start is acknowledged.
	localNumber := 0
	for h.client.GetHomeGroup(strconv.Itoa(localNumber)) != 0 {
		localNumber++
	}
	waitForPoints := func(amount, preparedCredit int64) {
		t.Helper()
		h.waitUntil(fmt.Sprintf("a key of group 0 has the amount %d and the prepared credit %d", amount, preparedCredit), func() bool {
			page, err := h.client.ListReservations(h.ctx, &reprisev1.ListReservationsRequest{Counter: "points", Keys: []string{strconv.Itoa(localNumber)}})
			h.requireNoError(err)
			return page.Keys[0].Amount == amount && page.Keys[0].PreparedCredit == preparedCredit
		})
	}
	waitForPoints(5, 0)
	for slot := range platform.Majority {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	h.startTransaction(deposit, "fill", map[string]int{"Count": 20, "Amount": 2})
	waitForPoints(5, 2)

	t.Run("commands", func(t *testing.T) {
		for name, test := range map[string]struct {
			status             int
			arguments, outputs []string
		}{
			"wait": {6, []string{"tx", "describe", waiter}, []string{
				fmt.Sprintf(`a message on channel signals[%q] from "trusted" with color="green"; unreachable: group 1`, key), "partial: group 1 is unavailable"}},
			"prepare": {6, []string{"tx", "describe", deposit}, []string{"the prepare of group 1; unreachable: group 1", "group 0: prepared at", "Effects (not committed)", "(tentative, not committed)"}},
			"list":    {6, []string{"tx", "list"}, []string{waiter, "partial: group 1 is unavailable"}},
			"home":    {5, []string{"tx", "describe", remote, "--timeout=2s"}, []string{"group 1 is unavailable"}},
			"export":  {5, []string{"counter", "export", "--timeout=2s"}, []string{"the export is incomplete", "group 1 is unavailable"}},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				inspectionHarness{harness: &harness{T: t, ctx: h.ctx, cluster: h.cluster}}.requireOutput(test.status, test.arguments, test.outputs...)
			})
		}
	})
	page, err := h.client.ListReservations(h.ctx, &reprisev1.ListReservationsRequest{Counter: "points"})
	h.requireNoError(err)
	if len(page.Keys) == 0 || slices.ContainsFunc(page.Keys, func(key *reprisev1.CounterReservations) bool { return key.Amount != 5 || key.PreparedCredit != 2 }) {
		t.Fatalf("the keys of group 0 are %v, expected the amount 5 and the prepared credit 2", page.Keys)
	}
}

func TestDescribeShowsEachAttestation(t *testing.T) {
	h := inspectionHarness{harness: startReplayCluster(t, 1)}
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	follower := h.cluster.GetRunningFollowers(leader)[0]
	h.startTransaction("refused", "pay", newFaultyPayment(follower, "effect"))
	h.requireOutcome("refused", "replay_mismatch")

	// The leader waits a minute for the paused replica.
	h.requireNoError(h.cluster.Pause(follower))
	h.startTransaction("undecided", "pay", payment{From: "alice", To: "bob", Amount: 1})
	h.waitUntil("four replicas have attested", func() bool {
		return len(slices.DeleteFunc(h.waitForDescription("undecided", "the verdict").Attestations, func(attestation *reprisev1.ReplicaAttestation) bool {
			return attestation.State != reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED
		})) == platform.GroupSize-1
	})
	h.requireDescription("undecided", fmt.Sprintf("replica %v: pending", follower))
	h.requireNoError(h.cluster.Resume(follower))
	h.requireOutcome("undecided", "")

	// A new leader knows the mismatch from the history alone.
	h.requireNoError(h.cluster.Kill(leader))
	output := h.requireDescription("refused", fmt.Sprintf("replica %v: dissented: every choice matches, but the program commits with other effects", follower))
	if count := strings.Count(output, ": attested\n"); count != platform.GroupSize-1 {
		t.Fatalf("%d replicas have attested, expected %d:\n%s", count, platform.GroupSize-1, output)
	}
}

func newSleepers(prefix string, count int) (requests []client.StartRequest) {
	for index := range count {
		requests = append(requests, client.StartRequest{ID: fmt.Sprint(prefix, index), Program: "sleep", Deadline: time.Duration(2+index%7) * time.Hour})
	}
	return requests
}
