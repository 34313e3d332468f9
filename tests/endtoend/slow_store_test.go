package endtoend

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/slowstore"
	"github.com/gendry-freight/reprise/internal/topology"
)

var abortDisasterCount = flag.Int("abort-disasters", 1, "the number of disasters in TestRestoreFromASlowStoreUndoesNoReportedAbort")

// order is the input of testdata/staged_payouts.
type order struct {
	Refund        *order        `json:"refund,omitempty"`
	RefundTimeout time.Duration `json:"refund_timeout,omitempty"`
	Queue         string        `json:"queue,omitempty"`
	Job           string        `json:"job,omitempty"`
	Credit        string        `json:"credit,omitempty"`
	Child         *order        `json:"child,omitempty"`
	Next          *order        `json:"next,omitempty"`
}

// startOrderDrill starts a cluster with testdata/staged_payouts.
func startOrderDrill(t *testing.T, groupCount int, declaration topology.Archive) *archiveDrill {
	executable := filepath.Join(t.TempDir(), "staged_payouts")
	requireCommand(t, true, "", "build", "./testdata/staged_payouts", "--output", executable)
	return startPayoutDrillWith(t, getNodeExecutable(), executable, groupCount, declaration)
}

func startSlowArchive(t *testing.T) topology.Archive {
	return topology.Archive{URL: slowstore.Start(t).URL}
}

// newWitnessedArchive is for a test that changes the archive's files. Without the witness, its restores would be lossy.
func newWitnessedArchive(t *testing.T, directory string) topology.Archive {
	return topology.Archive{URL: "file://" + directory + "#witness=file://" + t.TempDir()}
}

// startSlowStoreDrill slows the store down only once it has the first snapshots.
func startSlowStoreDrill(t *testing.T, groupCount int) (*archiveDrill, *slowstore.Store) {
	store := slowstore.Start(t)
	store.SetLatency(0)
	d := startOrderDrill(t, groupCount, topology.Archive{URL: store.URL})
	d.waitForArchive()
	store.SetLatency(slowstore.Latency)
	return d, store
}

func (d *archiveDrill) sendToQueue(queue string) {
	d.Helper()
	_, err := d.client.Send(d.ctx, client.Message{ID: queue, Name: "jobs", Key: []string{queue}, Payload: []string{}})
	d.requireNoError(err)
}

// cancelUntilDisaster cancels one of ids every 20 ms, kills all nodes, and returns the IDs whose aborts a client has seen.
func (d *archiveDrill) cancelUntilDisaster(ids []string) (reportedIDs []string) {
	ctx, cancel := context.WithCancel(d.ctx)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, id := range ids {
		calls.Go(func() {
			if _, err := d.client.Cancel(ctx, id); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reportedIDs = append(reportedIDs, id)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	d.waitUntil("an abort is reported", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(reportedIDs) > 0
	})
	d.stopTime = time.Now()
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		d.requireNoError(d.cluster.Kill(id))
	}
	cancel()
	calls.Wait()
	return reportedIDs
}

// In every second disaster, the first included, the store refuses the log of group 1. The cut then lacks the aborts of group 0.
func TestRestoreFromASlowStoreUndoesNoReportedAbort(t *testing.T) {
	t.Parallel()
	for disaster := range *abortDisasterCount {
		t.Run(fmt.Sprint(disaster), func(t *testing.T) {
			d, store := startSlowStoreDrill(t, 2)
			var ids []string
			for number := range 60 {
				ids = append(ids, fmt.Sprint("original-", number))
				d.startTransaction(ids[number], "order", order{Queue: "for-" + ids[number], Job: ids[number]})
			}
			d.waitForArchive()
			if disaster%2 == 0 {
				store.RefuseObjects("/group-1/")
			}
			reportedIDs := d.cancelUntilDisaster(ids)
			store.AcceptAllObjects()
			store.SetLatency(0)
			d.planRestore("The restore is exact")
			output := requireCommand(t, true, "The restore is exact", "restore", "seal", d.getPlanPath(), "--stop-source")
			hasLaterAborts := strings.Contains(output, "abort again")
			if disaster%2 == 0 && !hasLaterAborts {
				t.Errorf("the seal prints %q, expected aborts after the cut", output)
			}
			d.startRestoredCluster()
			for position, id := range reportedIDs {
				if position == len(reportedIDs)/2 {
					d.requireCommand(true, "", "restore", "resume")
				}
				d.sendToQueue("for-" + id)
			}
			for _, id := range reportedIDs {
				d.requireOutcome(id, "cancelled")
			}
			d.requireLedgerEqualsBank(&d.bank.payoutBank)
			t.Logf("%d reported aborts are kept; the seal has found aborts after the cut: %t", len(reportedIDs), hasLaterAborts)
		})
	}
}

func (d *archiveDrill) requireArchiveError(call string, err error) {
	d.Helper()
	if !errors.Is(err, client.ErrArchiveUnavailable) || !strings.Contains(err.Error(), "the archive") {
		d.Errorf("%s returns %v, expected %v", call, err, client.ErrArchiveUnavailable)
	}
}

func TestNoAnswerShowsAnAbortWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	d, store := startSlowStoreDrill(t, 1)
	const id = "original"
	followUpID, input := keyspace.NewFollowUpID(id), order{Refund: &order{Credit: "refund"}, RefundTimeout: 3 * time.Second, Queue: id}
	d.startTransaction(id, "order", input)
	d.startTransaction("terminated", "order", order{Queue: "terminated"})
	d.waitUntil("the follow-up is declared", func() bool {
		description, err := d.client.DescribeTransaction(d.ctx, id)
		return err == nil && description.FollowUpProgram != ""
	})
	store.RefuseObjects("")
	var calls sync.WaitGroup
	calls.Go(func() { _, err := d.client.Wait(d.ctx, id); d.requireArchiveError("Wait", err) })
	calls.Go(func() { _, err := d.client.Terminate(d.ctx, "terminated"); d.requireArchiveError("Terminate", err) })
	_, err := d.client.Cancel(d.ctx, id)
	d.requireArchiveError("Cancel", err)
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("Cancel returns %v, expected %v too", err, client.ErrOutcomeUnknown)
	}
	calls.Wait()

	d.startTransaction("unrelated", "order", order{Credit: "unrelated"})
	d.requireOutcome("unrelated", "")
	d.startTransaction(id, "order", input)
	_, err = d.client.Send(d.ctx, client.Message{ID: "late", Name: "jobs", Recipient: id, Payload: []string{}})
	d.requireNoError(err)
	_, err = d.client.ExtendDeadlines(d.ctx, client.DeadlineExtension{TransactionID: id})
	if !strings.Contains(fmt.Sprint(err), "the archive") {
		t.Errorf("ExtendDeadlines returns %v, expected an error that names the archive", err)
	}
	err = d.client.Resolve(d.ctx, client.Resolution{TransactionID: id, Key: strings.Repeat("0", 32), Action: client.ResolveUnknown})
	if !strings.Contains(fmt.Sprint(err), "the archive") {
		t.Errorf("Resolve returns %v, expected an error that names the archive", err)
	}
	d.postJSON("Wait", `{"id":"original"}`, http.StatusGatewayTimeout, "the archive")
	d.postJSON("Cancel", `{"id":"original"}`, http.StatusGatewayTimeout, "the archive")
	transactions, err := d.client.LookupWithAudit(d.ctx, id, followUpID)
	if err != nil || transactions[0].Status != client.StatusOpen || !transactions[0].AwaitsArchive || transactions[1].Status != client.StatusNotFound {
		t.Errorf("the look-up returns %+v and %v, expected an open transaction without a follow-up", transactions, err)
	}
	description, err := d.client.DescribeTransaction(d.ctx, id)
	d.requireNoError(err)
	list, err := d.client.ListTransactions(d.ctx, &reprisev1.ListTransactionsRequest{})
	d.requireNoError(err)
	for _, text := range []string{prototext.Format(description), prototext.Format(list)} {
		if !strings.Contains(text, "WAIT_KIND_ARCHIVE") || slices.ContainsFunc([]string{"cancelled", "ABORTED", "RELEASE", followUpID}, func(trace string) bool {
			return strings.Contains(text, trace)
		}) {
			t.Errorf("an inspection returns %s, expected a wait for the archive and no trace of an abort", text)
		}
	}
	if _, err := d.client.DescribeTransaction(d.ctx, followUpID); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the description of the follow-up has the error %v, expected %v", err, client.ErrNotFound)
	}
	errStreamEnd := errors.New("the stream has reached the last commit")
	err = d.client.WatchOutcomes(d.ctx, client.WatchOptions{}, func(batch client.OutcomeBatch) error {
		if len(batch.Transactions) == 0 {
			return nil
		} else if id := batch.Transactions[0].ID; id != "unrelated" {
			return fmt.Errorf("the stream has the outcome of %q", id)
		}
		return errStreamEnd
	})
	if !errors.Is(err, errStreamEnd) {
		t.Error(err)
	}

	// The follow-up has waited for longer than its timeout.
	store.AcceptAllObjects()
	d.waitForArchive()
	d.waitUntil("the aborts are reported", func() bool {
		transactions, err := d.client.Lookup(d.ctx, id, "terminated")
		return err == nil && transactions[0].ErrorCode == "cancelled" && transactions[1].ErrorCode == "terminated"
	})
	d.requireOutcome(followUpID, "")
}

// The simulator asserts the limit. This test only measures, with -v and -abort-disasters above 1.
func TestMeasurePaymentsWithASlowStore(t *testing.T) {
	if *abortDisasterCount <= 1 {
		t.Skip("-abort-disasters is not above 1")
	}
	for _, groupCount := range []int{1, 2} {
		d, _ := startSlowStoreDrill(t, groupCount)
		for _, interval := range []time.Duration{time.Second, 23 * time.Millisecond} {
			durations := make([]time.Duration, 20*time.Second/interval)
			var calls sync.WaitGroup
			for number := range durations {
				calls.Go(func() {
					id, startTime := fmt.Sprint(interval, "-", number), time.Now()
					d.startTransaction(id, "order", order{Job: id})
					d.requireOutcome(id, "")
					durations[number] = time.Since(startTime).Round(time.Millisecond)
				})
				time.Sleep(interval + time.Duration(number%7)*interval/50)
			}
			calls.Wait()
			slices.Sort(durations)
			t.Logf("%d groups, %d payments, one per %v: median %v, p99 %v, maximum %v",
				groupCount, len(durations), interval, durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1])
		}
		d.cluster.Stop()
	}
}
