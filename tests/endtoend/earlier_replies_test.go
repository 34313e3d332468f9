//go:build release

package endtoend

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/program/programbuild"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRepliesOfAnEarlierSDKReplayUnchangedAfterAMigration(t *testing.T) {
	t.Parallel()
	earlierPath := filepath.Join(t.TempDir(), "earlier")
	testkit.RequireNoError(t, previousrelease.Version5.Build(t.Context(), earlierPath, "tests/endtoend/testdata/values"))
	earlier, err := os.ReadFile(earlierPath)
	testkit.RequireNoError(t, err)
	expectedResults := map[string]string{"null": "7 0 a", "surrogate": "undecodable_reply"}
	quotes := httptest.NewServer(newScriptedService(map[string][]http.HandlerFunc{
		"null":      {newReply(http.StatusOK, `{"price":7,"total":null,"name":"a"}`)},
		"surrogate": {newReply(http.StatusOK, `{"price":7,"other":"\ud83d"}`)},
	}))
	t.Cleanup(quotes.Close)
	c := startProgramCluster(t, valuesProgramPath, localcluster.Config{Endpoints: map[string]topology.Endpoint{
		"quotes": {URL: quotes.URL, Timeout: topology.Duration(time.Minute)}, "notifications": {URL: quotes.URL},
	}})
	_, err = c.client.Deploy(c.ctx, earlier)
	testkit.RequireNoError(t, err)
	for id := range expectedResults {
		c.startAll(client.StartRequest{ID: id, Program: "quote-and-wait"})
		c.waitForCondition(id+" waits for its message", func() bool {
			description, err := c.client.DescribeTransaction(c.ctx, id)
			return err == nil && strings.Contains(description.String(), "amounts")
		})
	}

	executable, err := programbuild.Load(c.ctx, valuesProgramPath)
	testkit.RequireNoError(t, err)
	present, err := c.client.Deploy(c.ctx, executable)
	testkit.RequireNoError(t, err)
	report, err := c.client.Migrate(c.ctx, present.ID, client.MigrateOptions{})
	if err != nil || int(report.MigratedCount) != len(expectedResults) {
		t.Fatalf("the migration reports %+v and the error %v, expected %d migrated transactions", report, err, len(expectedResults))
	}
	for id, expected := range expectedResults {
		c.sendAll(client.Message{ID: id, Name: "amounts", Key: []string{id}, Payload: 1})
		c.checkFetchResult(id, expected)
	}
}
