package sqlcopy

import (
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The test holds a write open, as does an exporter that has received SIGSTOP.
func TestPausedExporterDoesNotBlockItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, sessionState := range []string{"idle in transaction", "active"} {
		t.Run(sessionState, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			f.RunQuery("CREATE ROLE guest LOGIN; CREATE SCHEMA reprise AUTHORIZATION guest")
			f.config.DatabaseURL = strings.Replace(f.URL, "postgres@", "guest@", 1)
			f.cluster.addBatch(0, 110)
			_, stop := f.startExporter()
			f.waitForWatermark(110)
			stop()
			f.RunQuery("UPDATE reprise.copy_state SET claim = 1")

			paused, err := openDatabase(t.Context(), f.config.DatabaseURL+"&application_name=paused", f.config.Schema)
			if err != nil {
				t.Fatal(err)
			}
			defer paused.pool.Close()
			tx, err := paused.beginWrite(t.Context(), 1)
			if err != nil {
				t.Fatal(err)
			}
			defer tx.Rollback(t.Context())
			if _, err := tx.Exec(t.Context(), `SET LOCAL idle_in_transaction_session_timeout = 0;
				INSERT INTO counter_changes VALUES ('deposit', to_timestamp(115), 'accounts', 'a', 2)`); err != nil {
				t.Fatal(err)
			}
			if sessionState == "active" {
				var copying sync.WaitGroup
				defer copying.Wait()
				reader, writer := io.Pipe()
				defer writer.Close()
				copying.Go(func() { _, _ = tx.Conn().PgConn().CopyFrom(t.Context(), reader, "COPY map_changes FROM STDIN") })
			}
			query := "SELECT state = '" + sessionState + "' AND wait_event = 'ClientRead' FROM pg_stat_activity WHERE application_name = 'paused'"
			testkit.WaitUntil(t, query, func() bool { return f.IsTrue(query) })

			f.cluster.addBatch(0, 120, newDeposit("deposit", 115, "a", 2))
			f.startExporter()
			f.waitForWatermark(120)
			f.RequireRows("SELECT amount FROM reprise.balances", "2")
		})
	}
}
