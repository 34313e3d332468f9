package fetch

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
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
	settings.CAFile = writeSecretFile(t, encodeCertificate(certificateSource))
	client := newClient(t, Config{}, settings)
	for index := range 3 {
		if result := expectStatus(t, startFetch(client, "key"), platform.FetchReplied); string(result.Body) != "{}" {
			t.Fatalf("reply %d has the body %q, expected {}", index, result.Body)
		}
	}
}

func TestSecretsAreMaskedInTheFormInWhichTheyAreSent(t *testing.T) {
	const secret = "0123456789abcdef"
	for _, value := range []string{secret + " ", "\t" + secret, "Bearer " + secret + " ", "Bearer\t" + secret} {
		settings := topology.Endpoint{URL: "http://127.0.0.1:1/", Headers: map[string]string{"X-Api-Key": value}}
		endpoint, err := newRequestTemplate(resolvedSettings{Endpoint: settings, secrets: topology.Secrets{Headers: settings.Headers}})
		testkit.RequireNoError(t, err)
		for _, status := range []int{200, 401} {
			if result := endpoint.secrets.filterReply(platform.FetchResult{HTTPStatus: status, Body: []byte(`"` + secret + `"`)}); bytes.Contains(result.Body, []byte(secret)) {
				t.Errorf("header value %q, status %d: the body is %s", value, status, result.Body)
			}
		}
	}
}
