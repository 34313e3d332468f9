package fetch

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// bufferedConnection collects writes until Flush, so that several TLS records arrive together.
type bufferedConnection struct {
	net.Conn
	writer *bufio.Writer
}

func (c bufferedConnection) Write(data []byte) (int, error) { return c.writer.Write(data) }

func (c bufferedConnection) Read(buffer []byte) (int, error) {
	if err := c.writer.Flush(); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func TestUnsolicitedReplyInTheTLSBufferIsNotGivenToTheNextRequest(t *testing.T) {
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	defer certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	serve := func(socket net.Conn) {
		defer socket.Close()
		session := tls.Server(bufferedConnection{socket, bufio.NewWriter(socket)}, certificateSource.TLS)
		for reader := bufio.NewReader(session); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			_, _ = io.WriteString(session, formatSignedReply("key", "{}"))
			_, _ = io.WriteString(session, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nstale")
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(socket)
		}
	}()
	settings := newReusingEndpoint("https://" + listener.Addr().String())
	settings.CAFile = writeCAFile(t, encodeCertificate(certificateSource))
	client := newClient(t, Config{}, settings)
	for index := range 3 {
		if result := expectStatus(t, startFetch(client, "key"), platform.FetchReplied); string(result.Body) != "{}" {
			t.Fatalf("reply %d has the body %q, expected {}", index, result.Body)
		}
	}
}

// readReplies parses replyCount pipelined replies from stream.
func readReplies(stream io.Reader, endpointSecrets secrets, replyCount int) (results []platform.FetchResult) {
	c := &connection{
		target: &requestTemplate{secrets: endpointSecrets}, socket: socketloop.NewSocket(new(net.TCPConn)),
		reader: bufio.NewReaderSize(stream, maxReplyHeaderBytes),
	}
	for range replyCount {
		results = append(results, c.readReply())
	}
	return results
}

func TestOversizedErrorReplyKeepsItsStatus(t *testing.T) {
	reply := "HTTP/1.1 503 Busy\r\nContent-Length: 65537\r\n\r\n" + strings.Repeat("x", limits.MaxPayloadBytes+1)
	if result := readReplies(strings.NewReader(reply), secrets{}, 1)[0]; result.Status != platform.FetchReplied || result.HTTPStatus != 503 || len(result.Body) > 0 {
		t.Fatalf("result = %d %d %.40q, expected a reply with status 503 and no body", result.Status, result.HTTPStatus, result.Body)
	}
}

func TestStatusZeroIsNotASuccess(t *testing.T) {
	const reply = "HTTP/1.1 000 Failed\r\nContent-Length: 2\r\n\r\n{}"
	if result := readReplies(strings.NewReader(reply), secrets{}, 1)[0]; result.Status != platform.FetchLost {
		t.Fatalf("result = %d %d, expected FetchLost", result.Status, result.HTTPStatus)
	}
}

func TestSecretsAreMaskedInTheFormInWhichTheyAreSent(t *testing.T) {
	const secret = "0123456789abcdef"
	for _, value := range []string{secret + " ", "\t" + secret, "Bearer " + secret + " ", "Bearer\t" + secret} {
		settings := topology.Endpoint{URL: "http://127.0.0.1:1/", Headers: map[string]string{"X-Api-Key": value}}
		endpoint, err := newRequestTemplate(resolvedSettings{Endpoint: settings, headers: settings.Headers})
		testkit.RequireNoError(t, err)
		for _, status := range []int{200, 401} {
			if result := endpoint.secrets.filterReply(platform.FetchResult{HTTPStatus: status, Body: []byte(`"` + secret + `"`)}); bytes.Contains(result.Body, []byte(secret)) {
				t.Errorf("header value %q, status %d: the body is %s", value, status, result.Body)
			}
		}
	}
}

// FuzzReadReplies requires that packet boundaries change no result, and that net/http finds the same status and body
// in each leading reply that both parsers accept.
func FuzzReadReplies(f *testing.F) {
	f.Add([]byte(emptyReply + "HTTP/1.1 503 Busy\r\nContent-Length: 6\r\nConnection: close\r\n\r\nsecret" + emptyReply))
	f.Add([]byte("HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;a=b\r\nx\r\n0\r\nA: b\r\n\r\n" + emptyReply))
	f.Add([]byte("HTTP/1.1 204 No Content\r\nContent-Length: 2\r\n\r\nHTTP/1.0 200 OK\r\n\r\nrest"))
	f.Add([]byte("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1  000 \r\n\r\nbody"))
	f.Add([]byte("HTTP/2.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		const replyCount = 3
		results := readReplies(bytes.NewReader(stream), secrets{}, replyCount)
		for index, split := range readReplies(iotest.OneByteReader(bytes.NewReader(stream)), secrets{}, replyCount) {
			whole := results[index]
			whole.Detail, split.Detail = "", ""
			if fmt.Sprint(whole) != fmt.Sprint(split) || len(whole.Body) > limits.MaxPayloadBytes {
				t.Fatalf("reply %d is %+v from one read, and %+v from single bytes", index, whole, split)
			}
		}
		reader := bufio.NewReader(bytes.NewReader(stream))
		for index, result := range results {
			expected, err := http.ReadResponse(reader, nil)
			for err == nil && expected.StatusCode/100 == 1 && expected.StatusCode != http.StatusSwitchingProtocols {
				expected, err = http.ReadResponse(reader, nil)
			}
			if err != nil || result.Status != platform.FetchReplied || result.HTTPStatus/100 != 2 {
				return
			}
			body, err := io.ReadAll(expected.Body)
			if err != nil {
				return
			}
			if result.HTTPStatus != expected.StatusCode || !bytes.Equal(result.Body, body) {
				t.Fatalf("reply %d is %d %q, but net/http reads %d %q", index, result.HTTPStatus, result.Body, expected.StatusCode, body)
			}
		}
	})
}
