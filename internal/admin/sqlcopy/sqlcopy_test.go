package sqlcopy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func requireErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func TestEveryColumnHasItsValue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	commit := newDeposit("c-1", 101, "acme", math.MaxInt64)
	commit.Audit.Input, commit.Labels = apipayload.New(encodeJSON(`{"amount":9223372036854775807}`)), map[string]string{"shipper": "acme"}
	commit.ID, commit.StageOf = "c-1.stage", "c-1"
	f.cluster.addBatch(0, 110, commit, client.Transaction{
		ID: "c-2", Status: client.StatusAborted, ErrorCode: "terminated", ErrorMessage: "it's over", EndTimeMicros: toMicros(103),
		Audit: &reprisev1.Audit{Program: "pay", Deployment: "cd", StartTimeMicros: toMicros(60)}, FollowUpID: "refund",
		SentRequests: []client.SentRequest{{Endpoint: "bank", IdempotencyKey: "k"}},
		Interventions: []client.Intervention{
			{Action: "resolve_send", Subject: "ann", TimeMicros: toMicros(101), IdempotencyKey: "k"}, {Action: "terminate", TimeMicros: toMicros(102)},
		},
	}, newMapWrite("m-1", 104, "a", "null"), newMapWrite("m-2", 105, "b", "1"), newMapWrite("m-3", 106, "b", ""))
	f.startExporter()
	f.waitForWatermark(110)
	f.RequireRows("SELECT * FROM reprise.outcomes WHERE transaction_id LIKE 'c-%' ORDER BY 1",
		`c-1|1970-01-01 00:01:41+00|1970-01-01 00:00:00.000001+00|1970-01-01 00:01:40.999999+00|committed|settle|ab|`+
			`{"amount": 9223372036854775807}|{}|NULL|NULL|{"shipper": "acme"}|NULL|NULL|c-1.stage`,
		`c-2|NULL|1970-01-01 00:01:00+00|1970-01-01 00:01:43+00|aborted|pay|cd|NULL|NULL|terminated|it's over|NULL|`+
			`[{"endpoint": "bank", "has_reply": false, "operation": 0, "idempotency_key": "k"}]|refund|NULL`)
	f.RequireRows("SELECT * FROM reprise.interventions ORDER BY time",
		"c-2|1970-01-01 00:01:41+00|resolve_send|ann|k", "c-2|1970-01-01 00:01:42+00|terminate|NULL|NULL")
	f.RequireRows("SELECT * FROM reprise.balances", "accounts|acme|9223372036854775807")
	f.RequireRows("SELECT transaction_id, value FROM reprise.map_changes ORDER BY 1", "m-1|null", "m-2|1", "m-3|NULL")
	f.RequireRows("SELECT * FROM reprise.map_entries", "slots|a|null")
}

func TestHighestTransactionIDDecidesAmongWritesWithEqualTimestamps(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, 110, newMapWrite("B", 104, "key", "1"), newMapWrite("b", 104, "key", "2"), newMapWrite("a", 104, "key", "3"))
	f.startExporter()
	f.waitForWatermark(110)
	f.RequireRows("SELECT * FROM reprise.map_entries", "slots|key|2")
}

func TestValuesThatPostgreSQLRefusesAreEscaped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	unusual := newDeposit("id\x00", 101, "a\x00", 1)
	unusual.Result = encodeJSON(`{"\u0000":["\\u0000\u0000",1e-20000,1e-3]}`)
	unusual.ErrorMessage, unusual.Labels = "\xff", map[string]string{"\x00": "'; --"}
	f.cluster.addBatch(0, 110, unusual, newDeposit("id\uffff0", 102, "a\uffff0", 2))
	f.startExporter()
	f.waitForWatermark(110)
	f.RequireRows("SELECT key, amount FROM reprise.balances ORDER BY amount", "a\uffff0|1", "a\uffff\uffff0|2")
	f.RequireRows("SELECT transaction_id, result, error_message, labels FROM reprise.outcomes WHERE labels IS NOT NULL",
		"id\uffff0|{\"\uffff0\": [\"\\\\u0000\uffff0\", \"1e-20000\", 0.001]}|\ufffd|{\"\uffff0\": \"'; --\"}")
}

// The retention of group 1 is ahead of that of group 0, so copied and omitted changes alternate.
func TestOpeningRowsStandForTheExpiredHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.cluster.counters = []*reprisev1.CounterValue{{Counter: "accounts", Key: "a", Amount: 1111}, {Counter: "accounts", Key: "idle", Amount: 5}}
	f.cluster.entries = []client.MapEntry{{Map: "slots", Key: "replaced", Value: encodeJSON("2")}, {Map: "slots", Key: "recent", Value: encodeJSON("3")}}
	f.cluster.addBatch(0, 200, newDeposit("1", 10, "a", 1), newMapWrite("2", 11, "replaced", "1"), newMapWrite("3", 12, "deleted", "1"),
		newDeposit("4", 60, "a", 100), newDeposit("5", 61, "emptied", -7), newMapWrite("6", 62, "recent", "3"), newDeposit("7", 150, "a", 10_000))
	f.cluster.addBatch(1, 50, expireOutcome(newDeposit("8", 20, "a", 10)), expireOutcome(newMapWrite("9", 30, "replaced", "2")),
		expireOutcome(newMapWrite("10", 40, "deleted", "")))
	_, stop := f.startExporter()
	testkit.WaitUntil(t, "both batches are stored", func() bool { return f.IsTrue("SELECT min(cursor) = 1 FROM reprise.streams") })
	f.RequireRows("SELECT watermark, (SELECT count(*) FROM reprise.balances) FROM reprise.progress", "NULL|0")
	stop()

	f.cluster.addBatch(1, 200, newDeposit("11", snapshotSecond, "a", 1000))
	f.startExporter()
	f.waitForWatermark(200)
	f.RequireRows("SELECT extract(epoch FROM complete_after)::integer FROM reprise.progress", "40")
	f.RequireRows("SELECT key, amount FROM reprise.balances ORDER BY key", "a|11111", "idle|5")
	f.RequireRows("SELECT key, value FROM reprise.map_entries ORDER BY key", "recent|3", "replaced|2")
	f.RequireRows("SELECT * FROM reprise.get_balances('accounts', to_timestamp(60)) ORDER BY key", "a|11", "emptied|7", "idle|5")
	f.RequireRows("SELECT transaction_id, program, delta, balance FROM reprise.get_statement('accounts', 'a', to_timestamp(60), to_timestamp(150))",
		"4|settle|100|111", "11|settle|1000|1111")
	for _, call := range []string{
		"get_balances('accounts', to_timestamp(40))", "get_balances('accounts', to_timestamp(201))", "get_balances('accounts', NULL)",
		"get_statement('accounts', 'a', to_timestamp(30), to_timestamp(50))", "get_statement('accounts', 'a', to_timestamp(50), now())",
	} {
		_, err := f.TryQuery("SELECT * FROM reprise." + call)
		requireErrorText(t, err, "the copy does not cover")
	}
}

func TestOutcomeThatExpiresAfterTheSnapshotStopsTheCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, 110, newDeposit("kept", 105, "a", 1))
	result, _ := f.startExporter()
	f.waitForWatermark(110)
	f.cluster.addBatch(0, 130, expireOutcome(newDeposit("lost", 115, "a", 1)), newDeposit("later", 120, "a", 1))
	requireErrorText(t, testkit.Receive(t, result), `transaction "lost" ended at`)
	requireErrorText(t, Run(t.Context(), f.config), "retention period")
	f.waitForWatermark(110)
	f.RequireRows("SELECT transaction_id FROM reprise.outcomes", "kept")
}

func TestOtherHistoryStopsTheCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, 110)
	_, stop := f.startExporter()
	f.waitForWatermark(110)
	stop()
	// A client retries a cluster with another ID without an error, so only the silence reveals it.
	f.config.SilenceTimeout = 2 * time.Second
	result, _ := f.startExporter()
	f.cluster.addBatch(0, 120)
	f.waitForWatermark(120)
	f.cluster.mutex.Lock()
	f.cluster.id = "restored"
	f.cluster.mutex.Unlock()
	requireErrorText(t, testkit.Receive(t, result), `is a copy of cluster "original", not of "restored"`)

	f.cluster.id, f.cluster.batches[0] = "original", nil
	requireErrorText(t, Run(t.Context(), f.config), "cannot continue the streams")
}

func TestWatermarkWaitsForAnAddedGroupInWhichAnIDCommitsAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, 110, newDeposit("c-1", 105, "a", 1))
	f.startExporter()
	f.waitForWatermark(110)
	f.cluster.addGroup()
	f.cluster.addBatch(0, 130)
	testkit.WaitUntil(t, "the batch of group 0 is stored", func() bool { return f.IsTrue("SELECT max(cursor) = 2 FROM reprise.streams") })
	f.waitForWatermark(110)
	f.cluster.addBatch(1, 130, newDeposit("c-1", 115, "a", 2))
	f.waitForWatermark(130)
	f.RequireRows("SELECT transaction_id, balance FROM reprise.get_statement('accounts', 'a', 'epoch', to_timestamp(130))", "c-1|1", "c-1|3")
}

func TestRemovedGroupDoesNotHoldTheWatermarkBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.cluster.addBatch(1, 110, newDeposit("c-1", 105, "a", 1))
	f.cluster.addBatch(1, 0)
	f.cluster.listBatches(1)[1].IsFinal = true
	f.cluster.addBatch(0, 130, newDeposit("c-2", 120, "a", 2))
	f.startExporter()
	f.waitForWatermark(130)
	f.RequireRows("SELECT transaction_id, balance FROM reprise.get_statement('accounts', 'a', 'epoch', to_timestamp(130))", "c-1|1", "c-2|3")
}

func TestNewCopySkipsARetiredGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.cluster.retireGroup(1)
	f.cluster.addBatch(0, 130, newDeposit("c-1", 120, "a", 2))
	f.startExporter()
	f.waitForWatermark(130)
	f.RequireRows("SELECT group_number FROM reprise.streams WHERE last_omitted_time = to_timestamp(100)", "1")
}

func TestGroupThatIsAddedAndRetiredBeforeTheOpeningRowsStopsTheCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, snapshotSecond-1)
	_, stop := f.startExporter()
	testkit.WaitUntil(t, "the batch is stored", func() bool { return f.IsTrue("SELECT max(cursor) = 1 FROM reprise.streams") })
	stop()
	f.cluster.addGroup()
	f.cluster.retireGroup(1)
	result, _ := f.startExporter()
	requireErrorText(t, testkit.Receive(t, result), "group 1 was retired")
}

func TestConcurrentExportersInsertEachRowOnce(t *testing.T) {
	t.Parallel()
	const groupCount, batchCount = 3, 100
	f := newFixture(t, groupCount)
	f.cluster.counters = []*reprisev1.CounterValue{{Counter: "accounts", Key: "a", Amount: 1000}}
	var results []<-chan error
	for range 3 {
		result, _ := f.startExporter()
		results = append(results, result)
	}
	for second := snapshotSecond + 1; second <= snapshotSecond+batchCount; second++ {
		for group := range groupCount {
			f.cluster.addBatch(group, second+1, newDeposit(fmt.Sprint(group, "-", second), second, "a", 1))
		}
		if second == snapshotSecond+batchCount/2 {
			f.Crash()
			f.Restart()
		}
		time.Sleep(20 * time.Millisecond)
	}
	f.waitForWatermark(snapshotSecond + batchCount + 1)
	f.RequireRows("SELECT amount, (SELECT count(*) FROM reprise.outcomes) FROM reprise.balances", "1300|300")
	for _, result := range results {
		if len(result) > 0 {
			t.Errorf("an exporter has ended with %v", <-result)
		}
	}
}

// The first segment blocks in a trigger, so the later ones finish their inserts before it.
func TestSegmentsCommitInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, 110)
	f.startExporter()
	f.waitForWatermark(110)
	f.RunQuery(`CREATE TABLE blocked AS SELECT 1;
		CREATE FUNCTION block() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN WHILE EXISTS (SELECT FROM public.blocked) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NEW; END';
		CREATE TRIGGER block BEFORE INSERT ON reprise.outcomes FOR EACH ROW WHEN (NEW.transaction_id = 'first') EXECUTE FUNCTION block()`)
	waitForSession := func(condition string) {
		testkit.WaitUntil(t, condition, func() bool { return f.IsTrue("SELECT count(*) > 0 FROM pg_stat_activity WHERE " + condition) })
	}
	f.cluster.addBatch(0, 120, newDeposit("first", 115, "a", 1))
	waitForSession("wait_event = 'PgSleep'")
	f.cluster.addBatch(0, 130, newDeposit("second", 125, "a", 2))
	waitForSession("state = 'idle in transaction' AND query LIKE 'copy%counter_changes%'")
	f.RunQuery("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'copy%outcomes%'")
	f.RequireRows("SELECT count(*) FROM reprise.outcomes", "0")
	f.RunQuery("DELETE FROM blocked")
	f.waitForWatermark(130)
	f.RequireRows("SELECT amount FROM reprise.balances", "3")
}

func TestCommitsThatTheDatabaseLosesAreCopiedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.cluster.addBatch(0, 110, newDeposit("lost", 105, "a", 1))
	f.startExporter()
	f.waitForWatermark(110)
	f.RunQuery("TRUNCATE reprise.outcomes, reprise.counter_changes; UPDATE reprise.streams SET cursor = 0, watermark = 'epoch'")
	f.cluster.addBatch(0, 120, newDeposit("later", 115, "a", 2))
	f.waitForWatermark(120)
	f.RequireRows("SELECT amount FROM reprise.balances", "3")
}

func TestUnusableDatabaseIsAnError(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.RunQuery("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0")
	f.RunQuery("CREATE ROLE guest LOGIN; CREATE SCHEMA own AUTHORIZATION guest; CREATE SCHEMA used; CREATE TABLE used.outcomes ()")
	guestURL := strings.Replace(f.URL, "postgres@", "guest@", 1)
	for _, test := range []struct{ url, schema, expected string }{
		{f.URL, "a;b", "expected 1 to 63 letters"},
		{f.URL, "used", `"outcomes" already exists`},
		{guestURL, "reprise", "permission denied"},
		{strings.Replace(f.URL, "/postgres?", "/latin?", 1), "reprise", "the encoding LATIN1"},
		{strings.Replace(f.URL, "/postgres?", "/absent?", 1), "reprise", "does not exist"},
	} {
		f.config.DatabaseURL, f.config.Schema = test.url, test.schema
		requireErrorText(t, Run(t.Context(), f.config), test.expected)
	}
	// The owner of an empty schema needs no further right.
	f.config.DatabaseURL, f.config.Schema = guestURL, "own"
	f.cluster.addBatch(0, 110)
	f.startExporter()
	testkit.WaitUntil(t, "the copy has a watermark", func() bool { return f.IsTrue("SELECT watermark IS NOT NULL FROM own.progress") })
}

// BenchmarkBacklog copies settled freight contracts of 90,000 shippers and 10,000 carriers into a durable server.
func BenchmarkBacklog(b *testing.B) {
	const outcomeCount, batchSize = 500_000, 1000
	for _, groupCount := range []int{1, 2} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			f := newFixture(b, groupCount, "fsync=on", "shared_buffers=1GB", "max_wal_size=8GB")
			for batchIndex := range outcomeCount / batchSize {
				batch := make([]client.Transaction, batchSize)
				for index := range batch {
					shipper, carrier := fmt.Sprint("shipper-", rand.N(90_000)), fmt.Sprint("carrier-", rand.N(10_000))
					t := newDeposit(fmt.Sprint("contract-", rand.Uint64()), snapshotSecond+1+batchIndex, shipper, -135_000)
					t.Audit.CounterChanges = append(t.Audit.CounterChanges, &reprisev1.CounterChange{Counter: "accounts", Key: carrier, Delta: 135_000})
					t.Audit.Input = apipayload.New(encodeJSON(fmt.Sprintf(
						`{"shipper":%q,"carrier":%q,"lane":"CNSHA-NLRTM","base":90000,"fuel_litres":300,"escrow":160000}`, shipper, carrier)))
					t.Audit.Deployment, t.Result, t.Labels = strings.Repeat("ab", 32), encodeJSON(`{"payout":135000}`), map[string]string{"shipper": shipper}
					batch[index] = t
				}
				f.cluster.addBatch(batchIndex%groupCount, snapshotSecond+1+batchIndex/groupCount, batch...)
			}
			for run := 0; b.Loop(); run++ {
				f.config.Schema = fmt.Sprint("run", run)
				_, stop := f.startExporter()
				for !f.IsTrue(fmt.Sprintf("SELECT sum(cursor) = %d FROM %s.streams", outcomeCount/batchSize, f.config.Schema)) {
					time.Sleep(50 * time.Millisecond)
				}
				stop()
			}
			b.ReportMetric(outcomeCount*float64(b.N)/b.Elapsed().Seconds(), "outcomes/s")
		})
	}
}
