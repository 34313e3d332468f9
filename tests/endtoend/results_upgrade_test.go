package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestCursorsOutcomesAndEmptyKeyOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	h, _ := startUpgradableCluster(t, localcluster.Config{Secure: true}, buildPreviousRelease(t))
	deployProgram := func(path string) {
		executable, err := os.ReadFile(path)
		h.requireNoError(err)
		_, err = h.client.Deploy(h.ctx, executable)
		h.requireNoError(err)
	}
	deployProgram(buildPreviousPackage(t, "tests/endtoend/testdata/program"))
	h.depositFunds("alice", 100)
	h.startTransaction("misdirected", "pay", payment{From: "alice", Amount: 70})
	h.requireOutcome("misdirected", "")
	h.startTransaction("panicked", "misbehave", payment{Fault: "confidential"})
	h.requireOutcome("panicked", "panic")
	_, storedCursor := h.streamUntil(h.client, client.WatchOptions{}, "panicked")

	version2Cursor := h.depositAndStream(storedCursor, "a")
	h.restartWith(filepath.Join(binaryDirectory, "reprise"), h.cluster.GetTopology().ListNodeIDs()...)
	version3Cursor := h.depositAndStream(version2Cursor, "b")
	h.requireStreamedDeposits(storedCursor, "a", "b")
	if outcomecursor.IsChecked(version2Cursor) || !outcomecursor.IsChecked(version3Cursor) {
		t.Errorf("the cursors are %d and %d, expected a plain and a checked one", version2Cursor, version3Cursor)
	}

	readerToken, _ := h.createToken("reader", "--scope=read")
	outcome, err := h.connectWithToken(readerToken).Wait(h.ctx, "panicked")
	if err != nil || outcome.ErrorCode != "panic" || strings.Contains(outcome.ErrorMessage, "confidential") {
		t.Errorf("a reader gets %+v with error %v, expected a panic without its value", outcome, err)
	}

	deployProgram(filepath.Join(binaryDirectory, "program"))
	h.requireBalances([]string{"alice", ""}, 30, 70)
	h.startTransaction("recovered", "pay", payment{To: "alice", Amount: 70})
	h.requireOutcome("recovered", "")
	h.requireBalances([]string{"alice", ""}, 100, 0)
}
