package fetch

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func checkReplyStatus(t *testing.T, settings topology.Endpoint, decodesReply bool, reply string, expected platform.FetchStatus) error {
	if status := fetchReply(t, settings, decodesReply, reply).Status; status != expected {
		return fmt.Errorf("%q gives the status %d, expected %d", reply, status, expected)
	}
	return nil
}

// formatCutReply has the signature of signedBody. That of an unrelated body stands for one by an unknown key.
func formatCutReply(header, signedBody, sentBody string) string {
	signature := signReply("key", []byte(requestBody), []byte(signedBody))
	return header + "\r\n" + signing.SignatureHeader + ": " + signature + "\r\n\r\n" + sentBody
}

func TestSignedReplyWithoutItsNewlineIsLost(t *testing.T) {
	for signedBody, expected := range map[string]platform.FetchStatus{
		"{}\n": platform.FetchLost, "{}\r\n": platform.FetchLost, "{}": platform.FetchReplied, "other": platform.FetchInvalidSignature,
	} {
		reply := formatCutReply("HTTP/1.1 200 OK", signedBody, "{}")
		testkit.RequireNoError(t, checkReplyStatus(t, topology.Endpoint{PublicKeys: publicKeys}, true, reply, expected))
	}
	testkit.RequireNoError(t, checkReplyStatus(t, topology.Endpoint{PublicKeys: publicKeys}, true,
		"HTTP/1.1 200 OK\r\n\r\n{}", platform.FetchInvalidSignature))
}

func TestBlankReplyWithAnUnknownKeyIsKeptUnlessItCanBeRetried(t *testing.T) {
	for isIdempotent, expected := range map[bool]platform.FetchStatus{false: platform.FetchInvalidSignature, true: platform.FetchLost} {
		settings := topology.Endpoint{PublicKeys: publicKeys, Idempotent: isIdempotent}
		testkit.RequireNoError(t, checkReplyStatus(t, settings, false, formatCutReply("HTTP/1.0 200 OK", "other", ""), expected))
	}
}

// The same bytes are a complete blank reply under a key that is not configured yet. No program gets it before a key
// has verified it.
func TestSignedReplyWithoutItsIgnoredBodyStaysUnverified(t *testing.T) {
	settings, reply := topology.Endpoint{PublicKeys: publicKeys}, formatCutReply("HTTP/1.1 200 OK", "135000", "")
	testkit.RequireNoError(t, checkReplyStatus(t, settings, true, reply, platform.FetchLost))
	testkit.RequireNoError(t, checkReplyStatus(t, settings, false, reply, platform.FetchInvalidSignature))
}

func TestChunkedHTTP10ReplyIsAcceptedIfItIsSignedOrIgnored(t *testing.T) {
	const header = "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked"
	signed := topology.Endpoint{PublicKeys: publicKeys}
	testkit.RequireNoError(t, checkReplyStatus(t, signed, true, formatCutReply(header, "{}", "{}"), platform.FetchReplied))
	testkit.RequireNoError(t, checkReplyStatus(t, signed, true, formatCutReply(header, "{}", "2\r\n"), platform.FetchLost))
	for decodesReply, expected := range map[bool]platform.FetchStatus{false: platform.FetchReplied, true: platform.FetchLost} {
		testkit.RequireNoError(t, checkReplyStatus(t, topology.Endpoint{}, decodesReply, header+"\r\n\r\n2\r\n{}\r\n0\r\n\r\n", expected))
	}
}
