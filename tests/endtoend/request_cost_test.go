package endtoend

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const documentLength = 60_000

// documentCluster is one group, with a client of its leader that neither splits nor repeats requests.
type documentCluster struct {
	*programCluster
	leaderID platform.NodeID
	leader   reprisev1connect.RepriseServiceClient
}

func startDocumentCluster(t *testing.T) documentCluster {
	c := startProgramCluster(t, "./testdata/documents", localcluster.Config{})
	leaderID, err := c.nodes.FindLeader(c.ctx, 0)
	testkit.RequireNoError(t, err)
	return documentCluster{c, leaderID, reprisev1connect.NewRepriseServiceClient(c.nodes.GetHTTPClient(), c.nodes.GetBaseURL(leaderID))}
}

func (c documentCluster) encodePayload(value any) *reprisev1.Payload {
	data, err := payload.Marshal(value)
	testkit.RequireNoError(c, err)
	return apipayload.New(data)
}

func (c documentCluster) requireConflicts(results []*reprisev1.WriteResult) {
	c.Helper()
	for index, result := range results {
		if result.Error.GetCode() != reprisev1.ErrorCode_ERROR_CODE_CONFLICT {
			c.Fatalf("write %d of %d has the result %v, expected a conflict", index, len(results), result)
		}
	}
}

// Decoding the original once for each start would take minutes.
func TestSmallStartsConflictWithLargeOriginals(t *testing.T) {
	c := startDocumentCluster(t)
	var originals []client.StartRequest
	for index := range 100 {
		originals = append(originals, client.StartRequest{ID: fmt.Sprint("order-", index), Program: "await", Input: slices.Repeat([]int{index % 2}, documentLength)})
	}
	c.startAll(originals...)
	c.waitForAll(originals[0])
	batch := &reprisev1.SubmitRequest{}
	for index := range 9_999 {
		batch.Starts = append(batch.Starts, &reprisev1.StartRequest{Id: originals[index%len(originals)].ID, Program: "await"})
	}
	batch.Starts = append(batch.Starts, &reprisev1.StartRequest{Id: originals[1].ID, Program: "await", Input: c.encodePayload(originals[1].Input)})
	response, err := c.leader.Submit(c.ctx, batch)
	testkit.RequireNoError(t, err)
	c.requireConflicts(response.Starts[:9_999])
	if retry := response.Starts[9_999]; !retry.Duplicate {
		t.Errorf("the retry after the conflicts has the result %v, expected a duplicate", retry)
	}
}

func TestConflictingLargeMessagesKeepTheLeader(t *testing.T) {
	c := startDocumentCluster(t)
	batch, readings := &reprisev1.SubmitRequest{}, c.encodePayload(slices.Repeat([]int{1}, documentLength))
	var originals []client.Message
	for index := range 125 {
		id := fmt.Sprint("reading-", index)
		originals = append(originals, client.Message{ID: id, Name: "readings", Key: []string{"key"}})
		batch.Sends = append(batch.Sends, &reprisev1.MessageRequest{Id: id, Name: "readings", Key: []string{"key"}, Payload: readings})
	}
	c.sendAll(originals...)
	response, err := c.leader.Submit(c.ctx, batch)
	testkit.RequireNoError(t, err)
	c.requireConflicts(response.Sends)
	if leaderID, err := c.nodes.FindLeader(c.ctx, 0); err != nil || leaderID != c.leaderID {
		t.Errorf("the leader is %v with the error %v, expected %v", leaderID, err, c.leaderID)
	}
}

func TestLookupOfAStagedTransactionStaysWithinItsLimit(t *testing.T) {
	c := startDocumentCluster(t)
	c.startAll(client.StartRequest{ID: "staged", Program: "report", Input: documentLength})
	lookUp := func(idCount int) (*reprisev1.LookupResponse, error) {
		return c.leader.Lookup(c.ctx, &reprisev1.LookupRequest{Ids: slices.Repeat([]string{"staged"}, idCount)})
	}
	for isStaged := false; !isStaged; {
		response, err := lookUp(2)
		testkit.RequireNoError(t, err)
		isStaged = len(response.Transactions[1].Result.GetCbor()) > documentLength
	}
	initialBytes := c.nodes.GetUsage().Nodes[c.leaderID].PeakResidentBytes
	const requestCount = 16
	errs := make(chan error)
	for range requestCount {
		go func() { _, err := lookUp(2000); errs <- err }()
	}
	for range requestCount {
		if err := <-errs; rpc.DecodeError(err).GetCode() != rpc.InvalidArgument {
			t.Errorf("the look-up has the error %v, expected that it exceeds the limit", err)
		}
	}
	const maxGrowthBytes = 512 << 20
	if growthBytes := c.nodes.GetUsage().Nodes[c.leaderID].PeakResidentBytes - initialBytes; growthBytes > maxGrowthBytes {
		t.Errorf("the leader has grown by %d bytes, expected at most %d", growthBytes, maxGrowthBytes)
	}
}

func TestLookupWithoutAuditsIsNotChargedForThem(t *testing.T) {
	c := startDocumentCluster(t)
	starts := []client.StartRequest{{ID: "refused", Program: "refuse", Input: make([]int, documentLength)}, {ID: "committed", Program: "await"}}
	c.startAll(starts...)
	c.waitForAll(starts...)
	response, err := c.leader.Lookup(c.ctx, &reprisev1.LookupRequest{Ids: slices.Repeat([]string{"refused", "committed"}, 1000)})
	testkit.RequireNoError(t, err)
	if refused := response.Transactions[1998]; refused.ErrorCode != "refused" || refused.ErrorMessage != "" || refused.GetExpired() || refused.Audit != nil {
		t.Errorf("the transaction is %v, expected an abort without a message, an expiry or an audit", refused)
	}
}

// The test counts reads instead of time, so it does not depend on the speed of the machine.
func TestFloodOfReadsLetsTransactionsCommit(t *testing.T) {
	c := startDocumentCluster(t)
	const readerCount, commitCount, maxReadCount = 80, 10, 400
	query := &reprisev1.ReadRequest{}
	for index := range 10_000 {
		query.Keys = append(query.Keys, &reprisev1.ReadKey{Counter: "visits", Key: fmt.Sprint(index)})
	}
	ctx, cancel := context.WithCancel(c.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var readCount atomic.Int64
	for range readerCount {
		readers.Go(func() {
			for ctx.Err() == nil && readCount.Load() <= maxReadCount {
				if _, err := c.leader.Read(ctx, query); err == nil {
					readCount.Add(1)
				}
			}
		})
	}
	for readCount.Load() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	for index := range commitCount {
		start := client.StartRequest{ID: fmt.Sprint("parent-", index), Program: "parent"}
		c.startAll(start)
		c.waitForAll(start)
	}
	if count := readCount.Load(); count > maxReadCount {
		t.Errorf("the leader has answered %d large reads during %d commits, expected at most %d", count, commitCount, maxReadCount)
	}
	t.Logf("%d large reads during %d commits", readCount.Load(), commitCount)
}
