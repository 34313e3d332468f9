// Package indirect sends calls through other nodes: those of a client through its gateway, and those of a node around a
// failed link.
//
// Calls between nodes choose among the relays of package relay, over HTTP: a call without a response starts a search in
// the background, and its retries use the result.
package indirect

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// maxPartBytes is the default limit of nginx. Each status 413 halves the size of a part, down to minPartBytes.
	maxPartBytes = 1 << 20
	minPartBytes = 1 << 10
)

// Gateway is the address of any node, or of a proxy in front of any nodes. It gets only HTTP/1.1, which every proxy accepts.
type Gateway struct {
	address   string
	partBytes atomic.Int64
}

// NewGateway returns an rpc.Sender for a client.
func NewGateway(address string) *Gateway {
	g := &Gateway{address: address}
	g.partBytes.Store(maxPartBytes)
	return g
}

// SendRequest implements rpc.Sender.
func (g *Gateway) SendRequest(transport *rpc.Transport, destination *platform.NodeID, request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err := cmp.Or(err, request.Body.Close()); err != nil {
		return nil, err
	}
	procedure := request.URL.Path
	// A probe must not wait for a connection.
	connections := transport.GetHTTP1Connections(procedure != reprisev1connect.AdminServiceGetNodeStatusProcedure)
	var pathPrefix, uploadID string
	if destination != nil {
		pathPrefix = rpc.NodePathPrefix + destination.String()
	}
	for offset := 0; ; {
		end, path := min(offset+int(g.partBytes.Load()), len(body)), procedure
		if end < len(body) {
			path, uploadID = rpc.UploadPath, cmp.Or(uploadID, rand.Text())
		}
		part, err := http.NewRequestWithContext(request.Context(), http.MethodPost,
			request.URL.Scheme+"://"+g.address+pathPrefix+path, bytes.NewReader(body[offset:end]))
		if err != nil {
			return nil, err
		}
		part.Header = request.Header.Clone()
		if uploadID != "" {
			part.Header.Set(rpc.UploadIDHeader, uploadID)
			part.Header.Set(rpc.UploadOffsetHeader, strconv.Itoa(offset))
		}
		response, err := connections.RoundTrip(part)
		if err != nil {
			return nil, err
		}
		switch {
		case response.StatusCode == http.StatusRequestEntityTooLarge && end-offset <= minPartBytes:
			err = reprisev1.NewError(rpc.InvalidArgument, "%s refuses a body of %d bytes with the status 413", g.address, end-offset)
		case response.StatusCode == http.StatusRequestEntityTooLarge:
			g.partBytes.Store(int64(max((end-offset)/2, minPartBytes)))
		case end == len(body) || response.StatusCode != http.StatusNoContent:
			return response, nil
		default:
			offset, pathPrefix = end, rpc.NodePathPrefix+response.Header.Get(rpc.UploadNodeHeader)
			rpc.ReportProgress(request.Context())
		}
		if err := cmp.Or(err, response.Body.Close()); err != nil {
			return nil, err
		}
	}
}
