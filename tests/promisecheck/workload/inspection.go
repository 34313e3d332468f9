package workload

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// expectedAlarmPattern matches the alarms that the hazards of the feed raise.
var expectedAlarmPattern = regexp.MustCompile(`has the alarm (signature|unresolved_request|overdue):`)

// alarmEndTimeout is the minute that the alarm signature lasts, and time for the contracts that have already started.
const alarmEndTimeout = 80 * time.Second

// exportCounters records and returns one export of counter, or of all counters if it is empty.
func (w *Workload) exportCounters(counter string) *record.Export {
	export := &record.Export{Counter: counter, Values: map[string]map[string]int64{}}
	addBatch := func(batch *reprisev1.CounterBatch) error {
		if export.Timestamp == 0 {
			export.Timestamp = batch.Timestamp
		} else if batch.Timestamp != export.Timestamp {
			export.OtherTimestampCount++
		}
		for _, value := range batch.Values {
			if export.Values[value.Counter] == nil {
				export.Values[value.Counter] = map[string]int64{}
			}
			if _, found := export.Values[value.Counter][value.Key]; found {
				export.RepeatedKeyCount++
			}
			export.Values[value.Counter][value.Key] = value.Amount
		}
		return nil
	}
	export.Call = w.getClientRoute().measureCall(func(ctx context.Context) {
		if err := w.client.ExportCounters(ctx, counter, addBatch); err != nil {
			export.Values, export.Error = nil, err.Error()
		}
	})
	w.writer.Append(record.Event{Export: export})
	return export
}

// chooseAdministratorRoute returns a random node, to be called with the administrator's token.
func (w *Workload) chooseAdministratorRoute() (route, nodeAPI) {
	node := chooseElement(w.nodes)
	return route{node: &node, timeout: rawCallTimeout}, w.newNodeAPI(node, w.operator.AdminToken, false)
}

// describeTransactions describes a random transaction, and a contract that is stuck on another sender's proof.
func (w *Workload) describeTransactions() {
	w.describeTransaction(chooseElement(w.chooseIDs()))
	start := w.newContractFor("stuck", scopedCarrier)
	w.submitWrite(w.getClientRoute(), start)
	w.submitWrite(w.getClientRoute(), w.newMessage(schema.ProofsChannel, start.ID, otherCarrier))
	sleepUpTo(time.Second)
	w.describeTransaction(start.ID)
	w.submitWrite(w.getClientRoute(), w.newMessage(schema.ProofsChannel, start.ID, scopedCarrier))
	sleepUpTo(50 * time.Millisecond)
	w.describeTransaction(start.ID)
}

func convertSummary(summary *reprisev1.TransactionSummary) record.Summary {
	return record.Summary{
		ID: summary.GetId(), Status: formatEnum(summary.GetStatus().String(), "TRANSACTION_STATE_"), Program: summary.GetProgram(), Code: summary.GetErrorCode(),
	}
}

func (w *Workload) describeTransaction(id string) {
	via, node := w.chooseAdministratorRoute()
	var answer *reprisev1.TransactionDescription
	var err error
	call := via.measureCall(func(ctx context.Context) {
		answer, err = node.inspection.DescribeTransaction(ctx, &reprisev1.DescribeTransactionRequest{Id: id})
	})
	if errors.Is(err, client.ErrNotFound) {
		w.writer.Append(record.Event{Description: &record.Description{Call: call, Summary: record.Summary{ID: id, Status: record.NotFound}}})
	}
	if err != nil {
		return
	}
	var input schema.Input
	w.decodeIfPresent(apipayload.GetBytes(answer.Input), &input)
	description := &record.Description{Call: call, Summary: convertSummary(answer.Summary), Attempt: input.Attempt, Timestamp: answer.Timestamp}
	w.decodeIfPresent(apipayload.GetBytes(answer.Result), &description.Result)
	for _, choice := range answer.Choices {
		if choice.MessageId != "" {
			description.MessageID = choice.MessageId
		}
	}
	for _, wait := range answer.Waits {
		if wait.Kind != reprisev1.WaitKind_WAIT_KIND_MESSAGE {
			continue
		}
		for _, key := range wait.Keys {
			description.AwaitedKeys = append(description.AwaitedKeys, schema.Key{Object: key.Name, Name: strings.Join(key.Key, ",")})
		}
		for _, message := range wait.UnmatchedMessages {
			description.UnmatchedIDs = append(description.UnmatchedIDs, message.Id)
		}
	}
	for _, participant := range answer.Participants {
		description.IsPartial = description.IsPartial || participant.Error != ""
		for _, hold := range participant.Holds {
			if hold.Kind == reprisev1.WaitKind_WAIT_KIND_RESERVATION {
				description.ReservedAmount += hold.Amount
			}
		}
	}
	w.writer.Append(record.Event{Description: description})
}

// listTransactions lists a few hundred transactions with similar IDs. Each page comes from a random node, and is
// asked for up to three times, so that cursors outlive changes of the leader.
func (w *Workload) listTransactions() {
	id := chooseElement(w.chooseIDs())
	listing := &record.Listing{Prefix: id[:max(strings.Index(id, "-")+2, len(id)-3)]}
	request := &reprisev1.ListTransactionsRequest{Filter: &reprisev1.TransactionFilter{IdPrefix: listing.Prefix}, PageSize: 25}
	listing.Sent = record.GetTime()
	for failureCount := 0; !listing.IsPartial; time.Sleep(20 * time.Millisecond) {
		via, node := w.chooseAdministratorRoute()
		var page *reprisev1.ListTransactionsResponse
		var err error
		via.measureCall(func(ctx context.Context) { page, err = node.inspection.ListTransactions(ctx, request) })
		if err != nil {
			failureCount++
			listing.IsPartial = failureCount == 3
			continue
		}
		for _, summary := range page.Transactions {
			listing.Entries = append(listing.Entries, convertSummary(summary))
		}
		failureCount, listing.IsPartial, request.Cursor = 0, len(page.UnreachableGroups) > 0, page.Cursor
		if page.Cursor == "" {
			break
		}
	}
	listing.Received = record.GetTime()
	w.writer.Append(record.Event{Listing: listing})
}

// checkGroupHealth fails unless the group is healthy, or is degraded only by the alarm that the feed's forged replies raise.
func checkGroupHealth(group *reprisev1.GroupReport) error {
	otherProblems := slices.DeleteFunc(slices.Clone(group.Problems), expectedAlarmPattern.MatchString)
	if group.Health == reprisev1.Health_HEALTH_HEALTHY || group.Health == reprisev1.Health_HEALTH_DEGRADED && len(group.Problems) > 0 && len(otherProblems) == 0 {
		return nil
	}
	return fmt.Errorf("group %d has %v, with the problems %q", group.Group, group.Health, otherProblems)
}

// checkClusterHealth fails unless status reports each of groupCount groups at its index, and each passes checkGroupHealth.
func checkClusterHealth(status *reprisev1.ClusterStatus, groupCount int) (err error) {
	if len(status.Groups) != groupCount {
		return fmt.Errorf("the cluster status has %d groups, expected %d", len(status.Groups), groupCount)
	}
	for index, group := range status.Groups {
		if int(group.Group) != index {
			return fmt.Errorf("the cluster status has group %d at index %d", group.Group, index)
		}
		err = errors.Join(err, checkGroupHealth(group))
	}
	return err
}

func (w *Workload) getClusterStatus() (*reprisev1.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), rawCallTimeout)
	defer cancel()
	return w.client.GetClusterStatus(ctx)
}

// CheckHealth applies checkClusterHealth to the present status.
func (w *Workload) CheckHealth() error {
	status, err := w.getClusterStatus()
	if err != nil {
		return err
	}
	return checkClusterHealth(status, w.GetGroupCount())
}

// RecordEndOfAlarms requests no invalid signature until the cluster is healthy without any exception, and records
// whether that happens within alarmEndTimeout. The load continues meanwhile.
func (w *Workload) RecordEndOfAlarms() {
	w.hasOnlyValidSignatures.Store(true)
	defer w.hasOnlyValidSignatures.Store(false)
	_ = w.writer.RecordCommand(record.WaitForAlarms, "cluster status", record.Success, func() error {
		return w.operator.RunCommand("cluster", "status", "--wait", "--timeout", alarmEndTimeout.String())
	})
}

// recordHealth asks a random node for the cluster's status, and whether it is safe to stop.
func (w *Workload) recordHealth() {
	via, node := w.chooseAdministratorRoute()
	health := &record.Health{}
	var status *reprisev1.ClusterStatus
	var err error
	health.Call = via.measureCall(func(ctx context.Context) {
		status, err = node.monitoring.GetClusterStatus(ctx, &reprisev1.GetClusterStatusRequest{})
		if err == nil {
			health.IsSafeToStop = getError(w.operator.CallPath(w.getAddress(*via.node), "", "/safe-to-stop", nil)) == nil
		}
	})
	if err != nil {
		return
	}
	for _, group := range status.Groups {
		health.HealthyGroups = append(health.HealthyGroups, checkGroupHealth(group) == nil)
	}
	activity := status.Activity
	health.ActivityEpoch, health.Counts = status.ActivityEpoch, [3]uint64{activity.GetStartCount(), activity.GetCommitCount(), activity.GetAbortCount()}
	w.writer.Append(record.Event{Health: health})
}

// scrapeMetrics records the numbers of starts and outcomes that the nodes have counted.
func (w *Workload) scrapeMetrics() {
	scrape := &record.Scrape{Call: record.Call{Sent: record.GetTime()}}
	pages := make([][]byte, len(w.nodes))
	var requests sync.WaitGroup
	for index, node := range w.nodes {
		requests.Go(func() { pages[index], _ = w.operator.CallPath(w.getAddress(node), w.applicationToken, "/metrics", nil) }) // The node may be down.
	}
	requests.Wait()
	scrape.Received = record.GetTime()
	sums := map[string]*int{"reprise_starts_total": &scrape.StartCount, "reprise_outcomes_total": &scrape.OutcomeCount}
	for line := range strings.Lines(string(slices.Concat(pages...))) {
		if name, _, _ := strings.Cut(line, "{"); sums[name] != nil && strings.HasSuffix(line, "\n") {
			fields := strings.Fields(line)
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64) // A crash can truncate the page.
			*sums[name] += int(value)
		}
	}
	w.writer.Append(record.Event{Scrape: scrape})
}

// GetReplicaStates returns the monitoring state of every node, or an error if one has none.
func (w *Workload) GetReplicaStates() (map[record.Node]*reprisev1.ReplicaState, error) {
	status, err := w.getClusterStatus()
	states := map[record.Node]*reprisev1.ReplicaState{}
	for group, report := range status.GetGroups() {
		for slot, replica := range report.Replicas {
			node := record.Node{Group: group, Slot: slot}
			states[node] = replica.State
			if replica.State == nil {
				return nil, fmt.Errorf("node %v has no state: %s", node, replica.Error)
			}
		}
	}
	return states, err
}
