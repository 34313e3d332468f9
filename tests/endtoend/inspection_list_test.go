package endtoend

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// listAllPages calls afterPage, unless it is nil, with the number of each page.
func (c *programCluster) listAllPages(request *reprisev1.ListTransactionsRequest, afterPage func(int)) (listed []*reprisev1.TransactionSummary) {
	for number := 1; number == 1 || request.Cursor != ""; number++ {
		page, err := c.client.ListTransactions(c.ctx, request)
		testkit.RequireNoError(c, err)
		if len(page.UnreachableGroups) > 0 || len(page.Transactions) > int(request.PageSize) {
			c.Fatalf("page %d has %d transactions and omits the groups %v", number, len(page.Transactions), page.UnreachableGroups)
		}
		listed, request.Cursor = append(listed, page.Transactions...), page.Cursor
		if afterPage != nil {
			afterPage(number)
		}
	}
	return listed
}

func TestListPagesInOrderAcrossGroupsAndLeaders(t *testing.T) {
	t.Parallel()
	const openCount, committedCount, abortedCount = 3000, 700, 300
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2})
	finished := make([]client.StartRequest, committedCount+abortedCount)
	for index := range finished {
		finished[index] = client.StartRequest{ID: fmt.Sprint("done-", index), Program: "fill"}
		if index < abortedCount {
			finished[index].Program, finished[index].Input = "move", map[string]int{"Amount": 1}
		}
	}
	h.programs.startAll(append(newSleepers("open-", openCount-2), finished...)...)
	h.programs.waitForAll(finished...)
	h.startTransaction("faulty", "hold", "bug")
	h.startTransaction("waiter", "await", "key")
	deployment := h.waitForDescription("waiter", "signals").Summary.Deployment

	listed := h.programs.listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 137}, func(number int) {
		if number == 3 || number == 25 {
			h.programs.killLeader(number / 25)
			_, err := h.client.Read(h.ctx, client.ReadKey{Counter: "points", Key: h.findName("key", number/25)})
			h.requireNoError(err)
		}
	})
	ids := map[string]bool{}
	for _, summary := range listed {
		ids[summary.Id] = true
	}
	if len(listed) != openCount+len(finished) || len(ids) != len(listed) {
		t.Fatalf("the list has %d transactions and %d IDs, expected %d", len(listed), len(ids), openCount+len(finished))
	}
	if !slices.IsSortedFunc(listed[:openCount], func(a, b *reprisev1.TransactionSummary) int {
		return cmp.Compare(cmp.Or(a.DeadlineMicros, math.MaxInt64), cmp.Or(b.DeadlineMicros, math.MaxInt64))
	}) ||
		!slices.IsSortedFunc(listed[openCount:], func(a, b *reprisev1.TransactionSummary) int { return cmp.Compare(b.EndTimeMicros, a.EndTimeMicros) }) {
		t.Fatal("the list is not in ascending order of deadline and then in descending order of end time")
	}

	groupCount := len(slices.DeleteFunc(listed, func(summary *reprisev1.TransactionSummary) bool { return h.client.GetHomeGroup(summary.Id) != 1 }))
	type listOutput struct {
		Transactions []struct{ ID string }
		Cursor       string
	}
	runList := func(arguments string) (list listOutput) {
		output, _ := h.runCLI(0, "", append([]string{"tx", "list", "--json"}, strings.Fields(arguments)...)...)
		h.requireNoError(json.Unmarshal([]byte(output), &list))
		return list
	}
	for arguments, expectedCount := range map[string]int{
		"--status=open": openCount, "--status=HELD": 1, "--status=committed": committedCount, "--status=held,aborted": 1 + abortedCount,
		"--program=move": abortedCount, "--error-code=insufficient_funds": abortedCount, "--id-prefix=done-99": 11, "--group=1": groupCount,
		"--waits-for=sleep": openCount - 2, "--waits-for=message,migration": 2, "--deployment=" + strings.ToUpper(deployment[:8]): len(ids),
		"--deployment=" + strings.Repeat("0", 20): 0, "--older-than=1h": 0, "--newer-than=1h": len(ids), "--newer-than=1ns": 0,
	} {
		if count := len(runList("--limit=0 " + arguments).Transactions); count != expectedCount {
			t.Errorf("%s lists %d transactions, expected %d", arguments, count, expectedCount)
		}
	}
	first := runList("--id-prefix=done-99 --newer-than=1h --limit=4")
	if rest := runList("--id-prefix=done-99 --newer-than=1h --cursor=" + first.Cursor); len(first.Transactions) != 4 || len(rest.Transactions) != 7 || rest.Cursor != "" {
		t.Errorf("the pages are %v and %v, expected 4 and 7 transactions", first, rest)
	}
	h.requireOutput(0, []string{"tx", "list", "--limit=3"}, "WAIT OR ERROR", "sleep", "continue with --cursor")
	h.requireOutput(1, []string{"tx", "list", "--cursor=" + first.Cursor}, "cursor: it belongs to another filter")
	h.requireOutput(1, []string{"tx", "list", "--group=2"}, "2 is outside the range 0 to 1")
	for _, cursor := range []string{"?", "CAE"} {
		if _, err := h.client.ListTransactions(h.ctx, &reprisev1.ListTransactionsRequest{Cursor: cursor}); !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("cursor %q: error = %v, expected an invalid argument", cursor, err)
		}
	}
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireTexts(h.postInspection(h.cluster.GetRunningFollowers(leader)[0], "ListTransactions", `{"filter":{"statuses":["held"]}}`), `"id":"faulty","status":"held"`)
}

func TestTransactionCommandsKeepIntegersAndTextExact(t *testing.T) {
	t.Parallel()
	const maximum, beyondFloat = "9223372036854775807", "9007199254740993"
	const hostileID = "x\x1b[31m\tred\n\u202e"
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1})
	watch := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), "tx", "watch", "--json", "--limit=1", "--id-prefix=wait", "--address="+h.cluster.GetClientAddresses()[0])
	var watched strings.Builder
	watch.Stdout = &watched
	watchErrors, err := watch.StderrPipe()
	h.requireNoError(errors.Join(err, watch.Start()))
	watchLines := bufio.NewScanner(watchErrors)
	watchLines.Scan()

	// The inputs come from an argument, a file with a byte order mark and CRLF, and standard input.
	h.requireOutput(0, []string{"tx", "start", "deposit", "d-1", "--wait", `--input={"account":"full","amount":` + maximum + `}`}, "committed")
	path := filepath.Join(t.TempDir(), "input.json")
	h.requireNoError(os.WriteFile(path, []byte("\ufeff{\r\n  \"account\": \"a,\\\"b\\u001b\",\r\n  \"amount\": "+beyondFloat+"\r\n}\r\n"), 0o600))
	h.requireOutput(0, []string{"tx", "start", "deposit", hostileID, "--wait", "--input-file", path})
	h.requireOutput(0, []string{"tx", "start", "await", "waiter", `--input="key"`}, `Started transaction "waiter"`)
	h.requireOutput(0, []string{"tx", "start", "await", "waiter", `--input="key"`, "--json"}, `"duplicate": true`)
	h.requireOutput(5, []string{"tx", "wait", "waiter", "--timeout=1s"}, "is still open")
	h.runCLI(0, beyondFloat+"\r\n", "tx", "send", "signals", "key", "--sender=trusted", "--attribute=color=green", "--payload-file=-")

	h.requireOutput(0, []string{"tx", "wait", "waiter", "--json"}, `"result":`+beyondFloat)
	watchLines.Scan()
	h.requireNoError(watch.Wait())
	h.requireTexts(watched.String(), `{"id":"waiter","status":"committed","group":0,"result":`+beyondFloat)
	h.requireOutput(0, []string{"tx", "describe", "waiter", "--json"}, `"value": `+beyondFloat)
	h.requireOutput(0, []string{"tx", "describe", "d-1"}, `"amount":`+maximum, "add "+maximum)
	h.requireOutput(0, []string{"tx", "read", "--counter=accounts", "full", "--json"}, `"amount": `+maximum)
	h.requireOutput(0, []string{"tx", "read", "--map=slots", "none"}, "(absent)")
	h.requireOutput(0, []string{"counter", "reserved", "accounts", "full"}, maximum)
	h.requireOutput(0, []string{"counter", "export"}, `"key":"full","amount":`+maximum, `Total of counter "accounts": 9232379236109516800`)
	path = filepath.Join(t.TempDir(), "balances.CSV")
	h.requireOutput(0, []string{"counter", "export", "accounts", "--output", path}, "Exported 2 keys")
	content, err := os.ReadFile(path)
	h.requireNoError(err)
	h.requireTexts(string(content), "counter,key,amount,timestamp\n", "accounts,\"a,\"\"b\x1b\","+beyondFloat+",")

	for _, arguments := range [][]string{{"list"}, {"get", hostileID}, {"describe", hostileID}, {"watch", "--from-start", "--limit=2"}, {"read", "--counter=accounts", hostileID}} {
		if output := h.requireOutput(0, append([]string{"tx"}, arguments...), `x\u001b[31m\u0009red\u000a\u202e`); strings.ContainsAny(output, "\x1b\t\u202e") {
			t.Errorf("tx %s prints a control character: %q", arguments[0], output)
		}
	}

	h.requireOutput(3, []string{"tx", "start", "deposit", "d-2", "--wait", `--input={"account":"full","amount":1}`}, "aborted with overflow")
	h.requireOutput(1, []string{"tx", "start", "deposit", "d-3", `--input={"amount":9223372036854775808}`}, "amount")
	h.requireOutput(1, []string{"tx", "start", "deposit", "d-3", `--input={account}`}, "--input: malformed JSON at byte 1")
	h.requireOutput(4, []string{"tx", "get", "d-1", "d-3"}, "committed", "not_found")
	h.requireOutput(0, []string{"tx", "start", "sleep", "sleeper"})
	h.requireOutput(0, []string{"tx", "cancel", "sleeper"}, "Cancelled")
	h.requireOutput(3, []string{"tx", "wait", "sleeper"}, "cancelled")
	h.requireOutput(4, []string{"tx", "cancel", "absent"})
	h.requireOutput(0, []string{"tx", "watch", "--limit=1", "--cursor", strings.TrimPrefix(watchLines.Text(), "Continue with --cursor ")}, "d-2  aborted")

	h.requireOutput(0, []string{"__complete", "tx", "describe", "d-"}, "d-1\nd-2\n:4")
	h.requireOutput(0, []string{"__complete", "tx", "list", "--program", "s"}, "settle\nsleep\nstore\n:4")
	h.requireOutput(0, []string{"__complete", "tx", "list", "--status", "held,a"}, "held,aborted\n:4")
	if output := h.requireOutput(0, []string{"__complete", "tx", "get", "x"}); output != ":4\n" {
		t.Errorf("the completion offers %q, expected no ID with control characters", output)
	}
	h.requireTexts(h.postInspection(platform.NodeID{Slot: 2}, "ListReservations", `{"counter":"accounts","keys":["full"]}`), `"amount":`+maximum)
}
