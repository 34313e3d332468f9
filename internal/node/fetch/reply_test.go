package fetch

import (
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/replytext"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestUnusualFramingIsAccepted(t *testing.T) {
	const chunked = "Transfer-Encoding: chunked\r\n"
	start := "HTTP/1.1 200 OK\r\n" + formatSignatureHeader("{}")
	forEachTransport(t, func(t *testing.T, settings topology.Endpoint) {
		for name, reply := range map[string]string{
			"padded chunk size": start + chunked + "\r\n0000000000000002\r\n{}\r\n0\r\n\r\n",
			"trailer":           start + chunked + "\r\n2\r\n{}\r\n0\r\nSet-Cookie: a\r\n\r\n",
			"announced trailer": start + chunked + "Trailer: Set-Cookie\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
			"equal lengths":     start + "Content-Length: 2\r\nContent-Length: 2\r\n\r\n{}",
			"line feeds":        strings.ReplaceAll(start, "\r", "") + "Content-Length: 2\n\n{}",
			"interim reply":     "HTTP/1.1 103 Hints\r\n\r\n" + start + "Content-Length: 2\r\n\r\n{}",
			"large headers":     start + formatPaddingHeader(maxReplyHeaderBytes-1000) + "Content-Length: 2\r\n\r\n{}",
		} {
			if result := fetchReply(t, settings, true, reply); result.Status != platform.FetchReplied || string(result.Body) != "{}" {
				t.Errorf("%s: the result is %+v, expected the body {}", name, result)
			}
		}
		for name, reply := range map[string]string{
			"different lengths": start + "Content-Length: 2\r\nContent-Length: 3\r\n\r\n{} ",
			"truncated headers": start + formatPaddingHeader(1000),
		} {
			if result := fetchReply(t, settings, true, reply); result.Status != platform.FetchLost {
				t.Errorf("%s: the result is %+v, expected FetchLost", name, result)
			}
		}
	})
}

func TestStatusDecidesAboutReplyWithOversizedHeaders(t *testing.T) {
	forEachTransport(t, func(t *testing.T, settings topology.Endpoint) {
		for status, expected := range map[int]platform.FetchStatus{
			200: platform.FetchReplyTooLarge, 404: platform.FetchReplied, 503: platform.FetchReplied,
		} {
			result := fetchReply(t, settings, true, formatReply(status, formatPaddingHeader(maxReplyHeaderBytes), "{}", "{}"))
			if result.Status != expected || result.HTTPStatus != status || len(result.Body) > 0 {
				t.Errorf("status %d: the result is %+v, expected the class %d without a body", status, result, expected)
			}
		}
	})
}

// formatReply returns a reply that has the signature of signedBody.
func formatReply(status int, headers, signedBody, sentBody string) string {
	return fmt.Sprintf("HTTP/1.1 %d Text\r\n%s%sContent-Length: %d\r\n\r\n%s",
		status, headers, formatSignatureHeader(signedBody), len(sentBody), sentBody)
}

func TestReplyIsUsedOnlyIfItIsFinal(t *testing.T) {
	const body, location = `{"job":1}`, "Location: /jobs/1\r\n"
	forEachTransport(t, func(t *testing.T, settings topology.Endpoint) {
		for _, test := range []struct {
			status       int
			headers      string
			decodesReply bool
			expected     platform.FetchStatus
		}{
			{202, location, true, platform.FetchLost},
			{202, "Retry-After: 1\r\n", true, platform.FetchLost},
			{206, "", true, platform.FetchLost},
			{202, location, false, platform.FetchReplied},
			{202, "", true, platform.FetchReplied},
			{201, location, true, platform.FetchReplied},
		} {
			result := fetchReply(t, settings, test.decodesReply, formatReply(test.status, test.headers, body, body))
			if result.Status != test.expected {
				t.Errorf("%+v gives %+v", test, result)
			}
		}
	})
}

func compressText(t *testing.T, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, writer.Close())
	return compressed.String()
}

func TestBodyIsConvertedToUTF8ExactlyOrRefused(t *testing.T) {
	const name, inexact = `"Spedition Möwe"`, payload.InexactReplyPrefix
	forEachTransport(t, func(t *testing.T, settings topology.Endpoint) {
		for _, test := range []struct{ charset, body, expected string }{
			{"utf-8", name, name},
			{"ISO-8859-1", "\"Spedition M\xf6we\"", name},
			{"ISO-8859-1", `"M\u00f6we"`, `"M\u00f6we"`},
			{"utf-16", "\xfe\xff\x00\"\x00\xf6\x00\"", `"ö"`},
			{"utf-16le", "1\x00", "1"},
			{"utf-8", "\uFEFF" + name, name},
			{"ISO-8859-1", "\uFEFF" + name, name},
			{"unknown", name, name},
			{"utf-8", `"\ud83d\ude00\ufffd\\ud800"`, `"\ud83d\ude00\ufffd\\ud800"`},
			{"utf-8", "\"M\xf6we\"", inexact + "\"M\xf6we\""},
			{"unknown", "\"M\xf6we\"", inexact + "\"M\xf6we\""},
			{"Shift_JIS", "\"\x81\"", inexact + "\"\xff\""},
			{"ISO-8859-1", name, inexact + "\"Spedition M\xffwe\""},
			{"utf-8", `"\ud800"`, inexact + `"\ud800"`},
			{"utf-8", "M\xf6we", replytext.UndecodableBody},
			{"Shift_JIS", `"ぁ\""`, replytext.UndecodableBody},
		} {
			header := "Content-Type: application/json; charset=" + test.charset + "\r\n"
			result := fetchReply(t, settings, true, formatReply(200, header, test.body, test.body))
			if result.Status != platform.FetchReplied || string(result.Body) != test.expected || string(result.GetSignedBody()) != test.body {
				t.Errorf("%q in %s gives %d %q (%s), expected %q", test.body, test.charset, result.Status, result.Body, result.Detail, test.expected)
			}
		}
	})
}

func TestCompressedBodyIsDecodedWithinTheLimit(t *testing.T) {
	oversized := strings.Repeat(" ", limits.MaxPayloadBytes) + "1"
	forEachTransport(t, func(t *testing.T, settings topology.Endpoint) {
		for _, test := range []struct {
			body, sentBody string
			expected       platform.FetchStatus
		}{
			{"135000", compressText(t, "135000"), platform.FetchReplied},
			{"135000", compressText(t, "135000")[:20], platform.FetchLost},
			{oversized, compressText(t, oversized), platform.FetchReplyTooLarge},
		} {
			result := fetchReply(t, settings, true, formatReply(200, "Content-Encoding: gzip\r\n", test.body, test.sentBody))
			if result.Status != test.expected || test.expected == platform.FetchReplied && string(result.Body) != test.body {
				t.Errorf("%q gives %+v, expected the status %d", test.sentBody, result, test.expected)
			}
		}
	})
}

func TestRefusalWithRetryAfterIsTemporary(t *testing.T) {
	for _, test := range []struct {
		status               int
		headers              string
		isTemporary, isFinal bool
	}{
		{403, "Retry-After: 1\r\n", true, false}, {409, "Retry-After: 1\r\n", true, false}, {413, "Retry-After: 0\r\n", true, false},
		{421, "", true, false}, {425, "", true, false}, {403, "", false, true},
		{408, "Retry-After: 1\r\n", false, false}, {503, "Retry-After: 1\r\n", false, false},
	} {
		result := fetchReply(t, topology.Endpoint{}, true, formatReply(test.status, test.headers, "", ""))
		if result.IsTemporaryRefusal() != test.isTemporary || result.IsFinalRefusal() != test.isFinal {
			t.Errorf("%+v gives isTemporary=%t and isFinal=%t", test, result.IsTemporaryRefusal(), result.IsFinalRefusal())
		}
	}
}
