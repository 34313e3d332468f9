package endtoend

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestSecretInAHeaderOfAnOversizedReplyIsNotRecorded(t *testing.T) {
	t.Parallel()
	const secret = "key-5d1e09b7c3a2f846"
	service := httptest.NewServer(newReply(http.StatusOK, strings.Repeat(" ", limits.MaxPayloadBytes+1), "Link", "</next?api_key="+secret+">"))
	t.Cleanup(service.Close)
	c := startProgramCluster(t, fetchProgramPath, localcluster.Config{Endpoints: map[string]topology.Endpoint{
		"notifications": {URL: service.URL + "?api_key=" + secret},
	}})
	c.runTransaction("page", "read-link", nil, "")
	found, err := c.client.LookupWithAudit(c.ctx, "page")
	testkit.RequireNoError(t, err)
	if record := string(found[0].Audit.GetRecord()); strings.Contains(record, secret) || !strings.Contains(record, "contains a credential") {
		t.Errorf("the record is %q, expected a discarded reply", record)
	}
}
