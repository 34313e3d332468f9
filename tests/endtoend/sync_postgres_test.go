package endtoend

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/postgrestest"
	"github.com/gendry-freight/reprise/internal/topology"
)

// syncHarness is a cluster with inspectedProgram, and a database.
type syncHarness struct {
	inspectionHarness
	database *postgrestest.Server
}

func startSyncHarness(t *testing.T, config localcluster.Config) syncHarness {
	return syncHarness{startInspectedCluster(t, config), postgrestest.Start(t)}
}

// exporterProcess is a running `reprise sync postgres`.
type exporterProcess struct {
	*exec.Cmd
	logPath string
}

func (h syncHarness) startExporter(arguments ...string) exporterProcess {
	h.Helper()
	logFile, err := os.Create(filepath.Join(h.TempDir(), "sync.log"))
	h.requireNoError(err)
	defer logFile.Close()
	if !slices.Contains(arguments, "--address") {
		arguments = append(arguments, "--address", strings.Join(h.cluster.GetClientAddresses(), ","))
	}
	arguments = append([]string{"sync", "postgres", "--database", h.database.URL}, arguments...)
	exporter := exporterProcess{exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), arguments...), logFile.Name()}
	exporter.Stderr = logFile
	h.requireNoError(exporter.Start())
	h.Cleanup(func() {
		exporter.stopWithSignal(syscall.SIGKILL)
		h.Logf("log of an exporter:\n%s", exporter.readLog())
	})
	return exporter
}

// stopWithSignal returns the exit status. The process may have exited before.
func (p exporterProcess) stopWithSignal(signal syscall.Signal) int {
	_ = p.Process.Signal(signal)
	_ = p.Wait()
	return p.ProcessState.ExitCode()
}

func (p exporterProcess) readLog() string {
	content, _ := os.ReadFile(p.logPath) // startExporter has created the file.
	return string(content)
}

func (h syncHarness) requireExporterFailure(expectedText string) {
	h.Helper()
	exporter := h.startExporter()
	if err := exporter.Wait(); exporter.ProcessState.ExitCode() != 1 {
		h.Fatalf("the exporter has ended with %v, expected exit status 1", err)
	}
	h.requireTexts(exporter.readLog(), expectedText)
}

func formatSQLTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("'2006-01-02 15:04:05.000000+00'")
}

// requireReconciliation compares an export with the copy as soon as its watermark has passed the export's timestamp.
func (h syncHarness) requireReconciliation(schema string) {
	h.Helper()
	var timestamp int64
	expected := map[string]string{}
	h.requireNoError(h.client.ExportCounters(h.ctx, "", func(batch *reprisev1.CounterBatch) error {
		timestamp = batch.Timestamp
		for _, value := range batch.Values {
			expected[value.Counter+"/"+value.Key] = fmt.Sprint(value.Amount)
		}
		return nil
	}))
	h.waitUntil("the watermark has passed the export", func() bool {
		return h.database.IsTrue(fmt.Sprintf("SELECT watermark > %s FROM %s.progress", formatSQLTime(timestamp), schema))
	})
	actual := map[string]string{}
	for _, row := range h.database.RunQuery(fmt.Sprintf(`SELECT counter || '/' || key, sum(delta) FROM %s.counter_changes
		WHERE commit_time <= %s GROUP BY 1 HAVING sum(delta) <> 0`, schema, formatSQLTime(timestamp))) {
		actual[row[0]] = row[1]
	}
	if !maps.Equal(actual, expected) {
		h.Fatalf("the balances in schema %s are %v, expected %v", schema, actual, expected)
	}
}

func TestSQLCopyReconcilesThroughFailuresOfBothSides(t *testing.T) {
	t.Parallel()
	const keyCount, amount = 200, 1000
	h := startSyncHarness(t, localcluster.Config{GroupCount: 2})
	h.programs.fillPoints(keyCount, amount)
	_, stopMovements := h.programs.startMovements(8, keyCount, amount)
	exporters := []exporterProcess{h.startExporter(), h.startExporter()}
	h.requireReconciliation("reprise")

	standbyIndex := -1
	h.waitUntil("an exporter stands by", func() bool {
		standbyIndex = slices.IndexFunc(exporters, func(p exporterProcess) bool { return strings.Contains(p.readLog(), "standing by") })
		return standbyIndex >= 0
	})
	exporters[1-standbyIndex].stopWithSignal(syscall.SIGKILL)
	h.requireReconciliation("reprise")
	h.database.Crash()
	h.programs.killLeader(0)
	h.database.Restart()
	h.requireReconciliation("reprise")
	h.programs.killLeader(1)
	h.requireReconciliation("reprise")

	// The last watermark comes from idle groups.
	stopMovements()
	listTransactions := func(statuses ...reprisev1.TransactionState) int {
		return len(h.programs.listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 10_000, Filter: &reprisev1.TransactionFilter{Statuses: statuses}}, nil))
	}
	h.waitUntil("no movement is open", func() bool { return listTransactions(reprisev1.TransactionState_TRANSACTION_STATE_OPEN) == 0 })
	h.requireReconciliation("reprise")
	h.database.RequireRows("SELECT status, count(*) FROM reprise.outcomes WHERE program IN ('fill', 'move') AND end_time >= start_time GROUP BY 1 ORDER BY 1",
		fmt.Sprint("aborted|", listTransactions(reprisev1.TransactionState_TRANSACTION_STATE_ABORTED)),
		fmt.Sprint("committed|", listTransactions(reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED)))
	if status := exporters[standbyIndex].stopWithSignal(syscall.SIGTERM); status != 0 {
		t.Errorf("the exit status after SIGTERM is %d, expected 0", status)
	}
}

func TestSQLCopyBeginsOnExpiredHistoryAndRefusesGaps(t *testing.T) {
	t.Parallel()
	h := startSyncHarness(t, localcluster.Config{Settings: topology.Settings{Retention: topology.Duration(time.Millisecond)}})
	waitForExpiry := func(id string) {
		h.waitUntil(id+" has expired", func() bool { return h.requireOutcome(id, "").Expired })
	}
	h.programs.runTransaction("store", "store", map[string]any{"a": 7}, "")
	h.depositFunds("early", 500)
	waitForExpiry("deposit-early")
	exporter := h.startExporter()
	h.requireReconciliation("reprise")
	h.database.RequireRows("SELECT transaction_id, key, delta FROM reprise.counter_changes", "NULL|early|500")
	h.database.RequireRows("SELECT * FROM reprise.map_entries", "slots|a|7")
	exporter.stopWithSignal(syscall.SIGKILL)

	h.depositFunds("missed", 1)
	waitForExpiry("deposit-missed")
	h.requireExporterFailure(`transaction "deposit-missed" ended at`)

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	_, err := h.client.CreateBackup(h.ctx, backupDirectory, client.BackupOptions{})
	h.requireNoError(err)
	h.harness, h.programs = startRestoredCluster(t, backupDirectory, localcluster.Config{})
	h.requireExporterFailure("a restore creates a new cluster")
}

// readManualQueries returns the matches of the blocks of SQL in docs/sql.md.
func (h syncHarness) readManualQueries(replacer *strings.Replacer) [][]string {
	manual, err := os.ReadFile("../../docs/sql.md")
	h.requireNoError(err)
	queries := regexp.MustCompile("(?s)```sql\n(.*?);\n```").FindAllStringSubmatch(replacer.Replace(string(manual)), -1)
	if len(queries) != 4 {
		h.Fatalf("docs/sql.md has %d queries, expected 4", len(queries))
	}
	return queries
}

func TestSQLOfTheManualWithOnlyTheScopeInspect(t *testing.T) {
	t.Parallel()
	h := startSyncHarness(t, localcluster.Config{GroupCount: 2, Secure: true})
	deposit := func(id, account string, amount int64) int64 {
		timestamp := h.programs.runTransaction(id, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: amount}, "").Timestamp
		_, err := h.programs.readAccounts(h.findName("a", 0), h.findName("a", 1)) // A read raises the clocks of both groups.
		h.requireNoError(err)
		return timestamp
	}
	deposit("d-1", "acme", 1000)
	periodStart := deposit("d-2", "acme", 200)
	deposit("d-3", "other", 50)
	deposit("d-4", "acme", 30)
	periodEnd := deposit("d-5", "acme", 4)
	h.programs.runTransaction("store-1", "store", map[string]any{"kept": 1, "deleted": 2}, "")
	h.programs.runTransaction("store-2", "store", map[string]any{"kept": 9007199254740993, "deleted": 0}, "")
	for _, shipper := range []string{"acme", "other"} {
		h.programs.startAll(client.StartRequest{
			ID: "c-" + shipper, Program: settlement.SettleProgram, Labels: map[string]string{"shipper": shipper, "lane": "CNSHA-NLRTM"},
			Input: settlement.Contract{Shipper: shipper, Carrier: "carrier", Escrow: 10},
		})
		_, err := h.client.Cancel(h.ctx, "c-"+shipper)
		h.requireNoError(err)
	}
	_, tokenPath := h.createToken("finance", "--scope=inspect")
	credentialFlags := []string{"--ca", h.cluster.GetCredentials().CAFile, "--token-file", tokenPath}
	h.startExporter(credentialFlags...)
	h.startExporter(append(credentialFlags, "--schema=latest", "--from-latest")...)
	h.requireReconciliation("reprise")

	times := strings.NewReplacer("'2027-01-01 Europe/Amsterdam'", formatSQLTime(periodStart), "'2027-02-01 Europe/Amsterdam'", formatSQLTime(periodEnd))
	queries := h.readManualQueries(times)
	h.database.RequireRows("SELECT timestamptz '2027-02-01 Europe/Amsterdam'", "2027-01-31 23:00:00+00")
	h.database.RequireRows("SELECT transaction_id, program, delta, balance FROM ("+queries[0][1]+") AS statement", "d-2|deposit|200|1200", "d-4|deposit|30|1230")
	h.database.RequireRows(queries[1][1], "acme|1230", "other|50")
	h.database.RequireRows(queries[2][1], "c-acme|aborted|cancelled")
	h.database.RequireRows(queries[3][1], "c-acme|aborted|cancelled")
	h.database.RequireRows("SELECT action, subject FROM reprise.interventions WHERE transaction_id = 'c-acme'", "cancel|local-cluster")
	h.database.RequireRows("SELECT complete_after FROM reprise.progress", "-infinity")
	h.database.RequireRows("SELECT transaction_id, key, value FROM reprise.map_changes ORDER BY 1, 2",
		"store-1|deleted|2", "store-1|kept|1", "store-2|deleted|NULL", "store-2|kept|9007199254740993")

	h.waitUntil("the second copy exists", func() bool { return h.database.IsTrue("SELECT true FROM latest.copy_state") })
	deposit("d-6", "acme", 5)
	h.requireReconciliation("latest")
	h.database.RequireRows("SELECT transaction_id FROM latest.outcomes", "d-6")
	h.database.RequireRows("SELECT * FROM latest.map_entries", "slots|kept|9007199254740993")

	h.requireOutput(0, append([]string{"map", "export"}, credentialFlags...), `{"map":"slots","key":"kept","value":9007199254740993,"timestamp":`, "Exported 1 keys")
	h.requireOutput(0, append([]string{"map", "export", "slots", "--format=CSV"}, credentialFlags...), "map,key,value,timestamp\nslots,kept,9007199254740993,")
	h.requireOutput(1, append([]string{"map", "export", "slot"}, credentialFlags...), `no deployment declares a map "slot"`)
}
