package fetch

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestKnownIssueShortOrUnlistedSecretInASuccessfulReplyIsRecorded(t *testing.T) {
	for name, value := range map[string]string{"Authorization": "short-secret", "X-Access": "a-secret-under-an-unlisted-name"} {
		headers := map[string]string{name: value}
		reply := newSecrets(topology.Endpoint{Headers: headers}, headers, &url.URL{}).filterReply(
			platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusOK, Body: []byte(value)})
		var violation error
		if bytes.Contains(reply.Body, []byte(value)) {
			violation = errors.New("the reply keeps the value of the header " + name)
		}
		testkit.ExpectFailure(t, violation)
	}
}
