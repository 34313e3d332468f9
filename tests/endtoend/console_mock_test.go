package endtoend

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/node/console"
	"github.com/gendry-freight/reprise/internal/node/monitoring/activity"
	"github.com/gendry-freight/reprise/internal/node/server"
)

// buildMockStatus returns the status of 48 groups at a given second. Each group commits 100 transactions per second
// in 10 to 15 ms. The counts exceed the exact range of a JavaScript number.
func buildMockStatus(second uint64, epoch int64) *reprisev1.ClusterStatus {
	buildActivity := func(rate uint64) *reprisev1.Activity {
		counts := activity.New()
		counts.CommitCount = 1<<62 + 1 + second*rate
		counts.OutcomeLatency.Counts[slices.Index(activity.BucketBoundsMicros, 15e3)] = counts.CommitCount
		return counts
	}
	status := &reprisev1.ClusterStatus{ClusterId: "mock", Health: reprisev1.Health_HEALTH_DEGRADED, TimeMicros: 1.8e15 + int64(second)*1e6,
		ActivityEpoch: epoch, Activity: buildActivity(4800), BucketBoundsMicros: activity.BucketBoundsMicros}
	for number := range uint32(48) {
		group := &reprisev1.GroupReport{Group: number, Health: reprisev1.Health_HEALTH_HEALTHY, LeaderSlot: new(number % 5), Term: 2, Activity: buildActivity(100)}
		for slot := range uint32(5) {
			group.Replicas = append(group.Replicas, &reprisev1.ReplicaReport{Slot: slot, Address: fmt.Sprint("127.0.0.1:", 7400+number*5+slot),
				StateHash: "0123456789abcdef", State: &reprisev1.ReplicaState{Role: "follower", Version: "v1.0.0"}})
		}
		status.Groups = append(status.Groups, group)
	}
	diverged := status.Groups[7]
	diverged.Health, diverged.Problems, diverged.CommitIndex = reprisev1.Health_HEALTH_DEGRADED, []string{"slot 3 has diverged"}, math.MaxUint64
	diverged.Replicas[3].StateHash, diverged.Replicas[3].State.Alarms = "fedcba9876543210", []*reprisev1.ReplicaAlarm{{Kind: "diverged", Text: "<b>another hash</b>"}}
	return status
}

// This test covers responses that a small real cluster does not produce on demand.
func TestConsoleWithMockResponses(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	mux := http.NewServeMux()
	mux.Handle(console.Path, console.NewHandler())
	handleMethod := func(procedure string, buildResponse func(cursor string) proto.Message) {
		mux.HandleFunc(procedure, func(response http.ResponseWriter, request *http.Request) {
			var body struct{ Cursor string }
			_ = json.NewDecoder(request.Body).Decode(&body) // It fails if the page has been left.
			text, err := server.EncodeJSON(buildResponse(body.Cursor))
			if err != nil {
				t.Error(err)
			}
			_, _ = response.Write(text)
		})
	}
	var second atomic.Uint64
	var epoch, epochIncrement atomic.Int64
	epoch.Store(1 << 62)
	handleMethod(reprisev1connect.MonitoringServiceGetClusterStatusProcedure, func(string) proto.Message {
		return buildMockStatus(second.Add(2), epoch.Add(epochIncrement.Load()))
	})
	handleMethod(reprisev1connect.InspectionServiceListTransactionsProcedure, func(cursor string) proto.Message {
		return map[string]*reprisev1.ListTransactionsResponse{
			"":      {Cursor: "short", UnreachableGroups: []*reprisev1.UnreachableGroup{{Group: 9, Error: "no majority"}}},
			"short": {Cursor: "last", Transactions: []*reprisev1.TransactionSummary{{Id: "first"}}},
			"last":  {Transactions: []*reprisev1.TransactionSummary{{Id: "second"}}},
		}[cursor]
	})
	mock := httptest.NewServer(mux)
	t.Cleanup(mock.Close)

	runAction(b, chromedp.Navigate(mock.URL+console.Path))
	b.waitForCount(".slot", 240)
	b.waitForTexts(".legend", "Commits 4,800", "p50 12.5 ms")
	b.waitForTexts("tr:has(.slot.warning)", "differs")
	b.checkLayout("48-groups")
	// A refresh keeps the keyboard's focus.
	b.evaluateScript(`document.querySelector("tr:has(.slot.warning) a").focus()`)
	epochIncrement.Store(1)
	b.waitForTexts(".legend", "Commits –")
	epochIncrement.Store(0)
	runAction(b, chromedp.KeyEvent("\r"))
	b.waitForTexts("main", "Group 7", "Commits 100", "18,446,744,073,709,551,615", "Alarm (diverged): <b>another hash</b>")
	b.openLink("#/replicas")
	b.waitForCount("tbody tr", 240)
	b.clickElement("h1 a")
	b.waitForCount("tbody tr", 5)

	b.openLink("#/transactions")
	b.waitForTexts("td", "first", "second")
	b.waitForTexts(".notice", "Groups that did not answer: 9")
	b.openLink("#/group?number=48")
	b.waitForTexts("main", "expected a number from 0 to 47")
	b.openLink("#/constructor")
	b.waitForTexts("main", "There is no such page.")
	b.requireCleanLog(mock.URL)
}
