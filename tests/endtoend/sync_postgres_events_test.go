package endtoend

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/postgrestest"
)

// sqlCopyProbes holds opening.sql until the table released has a row. It also refuses what a pooler in transaction mode
// would lose: a prepared statement.
const sqlCopyProbes = `CREATE ROLE exporter LOGIN; GRANT CREATE ON DATABASE postgres TO exporter;
	CREATE TABLE public.released (); GRANT SELECT ON public.released TO exporter;
	CREATE FUNCTION public.hold_opening() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
		IF EXISTS (SELECT FROM pg_prepared_statements) THEN RAISE 'the session has a prepared statement'; END IF;
		WHILE NOT EXISTS (SELECT FROM public.released) LOOP PERFORM pg_sleep(0.05); END LOOP;
	END $$;
	CREATE EVENT TRIGGER hold_opening ON sql_drop EXECUTE FUNCTION public.hold_opening()`

func TestSQLCopySurvivesAPauseAFailoverAndUnusualValues(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, valuesProgramPath, localcluster.Config{})
	h := syncHarness{inspectionHarness{&harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}, c}, postgrestest.Start(t)}
	h.database.RunQuery(sqlCopyProbes)
	startExporter := func() exporterProcess {
		return h.startExporter("--database", strings.Replace(h.database.URL, "postgres@", "exporter@", 1))
	}
	waitUntilTrue := func(query string) { h.waitUntil(query, func() bool { return h.database.IsTrue(query) }) }
	waitForOutcome := func(id string) {
		waitUntilTrue("SELECT true FROM reprise.outcomes WHERE transaction_id = '" + id + "'")
	}

	// A successor finds the sessions of a paused exporter by their advisory lock.
	paused := startExporter()
	waitUntilTrue("SELECT true FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	h.requireNoError(paused.Process.Signal(syscall.SIGSTOP))
	h.database.RunQuery(`CREATE TABLE public.openers AS SELECT pid FROM pg_locks WHERE relation::regclass::text = 'reprise.copy_state' AND mode = 'RowShareLock'`)
	h.database.RequireRows("SELECT count(*) FROM pg_locks JOIN public.openers USING (pid) WHERE locktype = 'advisory'", "1")
	h.database.RunQuery("INSERT INTO public.released DEFAULT VALUES")
	exporter := startExporter()
	waitUntilTrue("SELECT watermark IS NOT NULL FROM reprise.progress")
	paused.stopWithSignal(syscall.SIGKILL)

	queries := h.readManualQueries(strings.NewReplacer())
	h.database.RequireRows(queries[3][1])
	random := rand.New(rand.NewPCG(3, 4))
	var longShipper strings.Builder
	for range 500 {
		fmt.Fprintf(&longShipper, "%x", random.Uint64())
	}
	for id, shipper := range map[string]string{"open": "acme", "finished": "acme", "long": longShipper.String()} {
		c.startAll(client.StartRequest{ID: id, Program: "settle", Input: map[string]string{"shipper": shipper}, Labels: map[string]string{"shipper": shipper[:4]}})
	}
	c.sendAll(client.Message{ID: "proof", Name: "amounts", Key: []string{"finished"}, Payload: 1})
	waitUntilTrue("SELECT count(*) = 4 FROM reprise.outcomes")
	h.database.RequireRows(queries[2][1], "finished|committed|NULL")
	h.database.RequireRows(queries[3][1], "finished|committed|NULL")

	// New sessions are read-only for a while, as when the address of the database leads to a standby.
	h.database.RunQuery("ALTER ROLE exporter SET default_transaction_read_only = on")
	h.database.RunQuery("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'exporter'")
	h.waitUntil("the exporter has met a read-only session", func() bool {
		return strings.Contains(strings.ReplaceAll(exporter.readLog(), "-", " "), "read only")
	})
	h.database.RunQuery("ALTER ROLE exporter RESET default_transaction_read_only")

	var values []any
	for range 200 {
		values = append(values, generateJSON(random, 4))
	}
	expected, err := json.Marshal(values)
	h.requireNoError(err)
	c.runTransaction("random", "echo", values, "")
	waitForOutcome("random")
	h.database.RequireRows(fmt.Sprintf("SELECT input::text = '%s'::jsonb::text, result::text = input::text FROM reprise.outcomes WHERE transaction_id = 'random'", expected), "t|t")
}

func TestSQLCopyThroughADrainedNodeFollowsGrowth(t *testing.T) {
	t.Parallel()
	drained := startDrainedCluster(t, false)
	h := syncHarness{inspectionHarness{drained, drained.getProgramCluster()}, postgrestest.Start(t)}
	groups := h.client.GetTopology().Groups
	h.startExporter("--address", groups[1].Addresses[0])
	h.requireReconciliation("reprise")
	h.requireNoError(h.cluster.StartGroups(h.ctx, 3))
	// A request to the drained node could tell it of the added group.
	requireCommand(t, true, "Group 2 has", "cluster", "resize", "--groups", "2", "--topology", h.cluster.GetTopologyPath(), "--address", groups[0].Addresses[0])
	h.requireReconciliation("reprise")
	h.database.RequireRows("SELECT count(*) FROM reprise.streams", "3")
	h.database.RequireRows("SELECT count(*) FROM reprise.outcomes", fmt.Sprint(drainedAccountCount))
}
