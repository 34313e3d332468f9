package fetch

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestKnownIssuePaddedChunkSizeOrForbiddenTrailerLosesReply(t *testing.T) {
	const header = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n"
	const control = "Trailer: Server-Timing\r\n\r\n000000000000002\r\n{}\r\n0\r\nServer-Timing: a\r\n\r\n"
	testkit.RequireNoError(t, checkReplyStatus(t, topology.Endpoint{}, true, header+control, platform.FetchReplied))
	for name, suffix := range map[string]string{
		"16 digits":         "\r\n0000000000000002\r\n{}\r\n0\r\n\r\n",
		"trailer":           "\r\n2\r\n{}\r\n0\r\nSet-Cookie: a\r\n\r\n",
		"announced trailer": "Trailer: Set-Cookie\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			testkit.ExpectFailure(t, checkReplyStatus(t, topology.Endpoint{}, true, header+suffix, platform.FetchReplied))
		})
	}
}
