package fetch

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func startProxy(t *testing.T, authorization string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Header.Get(proxyAuthorizationHeader) != authorization {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		service, err := net.Dial("tcp", request.Host)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		client, _, _ := http.NewResponseController(writer).Hijack()
		fmt.Fprint(client, "HTTP/1.1 200 Connection established\r\n\r\n")
		forward := func(target, source net.Conn) {
			_, _ = io.Copy(target, source)
			target.Close()
		}
		go forward(client, service)
		forward(service, client)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestOnlyTheProxyGetsItsCredential(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		for credential, expectedDetail := range map[string]string{
			"Basic correct": "", "Basic incorrect": "connecting failed: the proxy has answered CONNECT with the status 407",
		} {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header[proxyAuthorizationHeader] != nil {
					t.Error("the service has got the credential of the proxy")
				}
				replyWithAddress(writer, request)
			}))
			client := protocol.startServerWith(t, server, topology.Endpoint{
				ProxyURL: startProxy(t, "Basic correct"), Headers: map[string]string{proxyAuthorizationHeader: credential},
			})
			result := testkit.Receive(t, startFetch(client, "key"))
			if result.Detail != expectedDetail || (result.Status == platform.FetchNotSent) != (expectedDetail != "") {
				t.Errorf("the result has the status %d and the detail %q, expected %q", result.Status, result.Detail, expectedDetail)
			}
		}
	})
}

func TestTunnelKeepsBytesThatFollowTheProxysHeaders(t *testing.T) {
	const serviceBytes = " first bytes of the service"
	for _, headers := range []string{"", "Via: proxy\r\n"} {
		socket, proxy := net.Pipe()
		go func() {
			defer proxy.Close()
			_, _ = http.ReadRequest(bufio.NewReader(proxy))
			fmt.Fprint(proxy, "HTTP/1.1 200 Connection established\r\n"+headers+"\r\n"+serviceBytes)
		}()
		testkit.RequireNoError(t, new(requestTemplate).openTunnel(socket, "service:80"))
		if received, err := io.ReadAll(socket); err != nil || string(received) != serviceBytes {
			t.Errorf("the tunnel has delivered %q with the error %v, expected %q", received, err, serviceBytes)
		}
	}
}
