package fetch

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
)

// proxyAuthorizationHeader goes only to the proxy, if there is one.
const proxyAuthorizationHeader = "Proxy-Authorization"

// dialAddress connects to address, directly or through the endpoint's proxy.
func (t *requestTemplate) dialAddress(ctx context.Context, address string) (*net.TCPConn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(t.proxyAddress, address))
	if err != nil {
		return nil, err
	}
	if t.proxyAddress != "" {
		stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
		err = t.openTunnel(socket, address)
		if !stopClosing() {
			err = ctx.Err()
		}
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return socket.(*net.TCPConn), nil
}

// openTunnel is also used without TLS. A proxy that forwards requests answers an unreachable service with 502, which
// could not be told from a lost reply.
func (t *requestTemplate) openTunnel(socket net.Conn, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: t.proxyHeaders}
	if err := request.Write(socket); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(singleByteReader{io.LimitReader(socket, maxReplyHeaderBytes)}), request)
	if err == nil && !httpstatus.IsSuccess(response.StatusCode) {
		return publicError(fmt.Sprint("the proxy has answered CONNECT with the status ", response.StatusCode))
	}
	return err
}

// singleByteReader keeps a bufio.Reader from reading beyond the proxy's headers. The service's first bytes can follow them
// at once, such as the SETTINGS of HTTP/2 without TLS.
type singleByteReader struct{ source io.Reader }

func (r singleByteReader) Read(buffer []byte) (int, error) {
	return r.source.Read(buffer[:min(len(buffer), 1)])
}
