package server

import (
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	maxSmallRequestBytes = 4 << 10
	// maxDeployRequestBytes allows for base64 in JSON.
	maxDeployRequestBytes = limits.MaxExecutableBytes/3*4 + maxSmallRequestBytes
)

// requestPool bounds the requests of one class that are in progress, and the bytes of their bodies.
type requestPool struct {
	name                                string
	maxRequests, maxBytes, maxBodyBytes int64
	requests, bytes                     *semaphore.Weighted
}

func newRequestPool(name string, maxRequests, maxBytes, maxBodyBytes int64) *requestPool {
	return &requestPool{
		name: name, maxRequests: maxRequests, maxBytes: maxBytes, maxBodyBytes: maxBodyBytes,
		requests: semaphore.NewWeighted(maxRequests), bytes: semaphore.NewWeighted(maxBytes),
	}
}

func (p *requestPool) newOverloadError(limit int64, unit string) error {
	return rpc.EncodeError(reprisev1.NewError(rpc.Overloaded, "the node has reached its limit of %d %s in %s", limit, unit, p.name))
}

// requestLimiter refuses requests that exceed their pool before they are decoded. Each class has its own
// pool, so that long polls cannot displace writes, and nothing can displace the probes of clients.
type requestLimiter struct {
	next             http.Handler
	defaultPool      *requestPool
	poolsByProcedure map[string]*requestPool
}

func newRequestLimiter(next http.Handler) *requestLimiter {
	longPolls := newRequestPool("waits and streams", 32768, 64<<20, maxSmallRequestBytes)
	uploads := newRequestPool("uploads of executables", 16, 2*maxDeployRequestBytes, maxDeployRequestBytes)
	probes := newRequestPool("status requests", 4096, 16<<20, maxSmallRequestBytes)
	exchanges := newRequestPool("exchanges of the registry", 1024, 64<<20, limits.MaxRequestBytes)
	return &requestLimiter{
		next:        next,
		defaultPool: newRequestPool("writes and reads", 8192, 128<<20, limits.MaxRequestBytes),
		poolsByProcedure: map[string]*requestPool{
			reprisev1connect.RepriseServiceWaitProcedure:           longPolls,
			reprisev1connect.RepriseServiceStreamOutcomesProcedure: longPolls,
			reprisev1connect.AdminServiceDeployProcedure:           uploads,
			reprisev1connect.AdminServiceStageDeploymentProcedure:  uploads,
			reprisev1connect.RepriseServiceGetTopologyProcedure:    probes,
			reprisev1connect.AdminServiceGetNodeStatusProcedure:    probes,

			// An overloaded node must not look dead.
			reprisev1connect.MonitoringServiceGetNodeReportProcedure:    probes,
			reprisev1connect.MonitoringServiceGetClusterStatusProcedure: probes,

			"/metrics": probes, "/livez": probes, "/readyz": probes, "/safe-to-stop": probes,

			reprisev1connect.RegistryServiceExchangeEntriesProcedure: exchanges,
		},
	}
}

func (l *requestLimiter) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	pool, hasOwnPool := l.poolsByProcedure[request.URL.Path]
	if !hasOwnPool {
		pool = l.defaultPool
	}
	body := &meteredBody{ReadCloser: request.Body, pool: pool}
	defer func() { pool.bytes.Release(body.reservedBytes) }()
	err := body.reserveBytes(request.ContentLength)
	if err == nil && !pool.requests.TryAcquire(1) {
		err = pool.newOverloadError(pool.maxRequests, "requests")
	}
	if err != nil {
		refuseRequest(response, request, err, pool.maxBodyBytes)
		return
	}
	defer pool.requests.Release(1)
	admitted := *request
	admitted.Body = body
	l.next.ServeHTTP(deadlineWriter{response}, &admitted)
}

// refuseRequest first discards a body of up to maxBodyBytes, because a caller whose upload is cut off cannot
// tell that its request was refused.
func refuseRequest(response http.ResponseWriter, request *http.Request, err error, maxBodyBytes int64) {
	if request.ContentLength <= maxBodyBytes {
		_, _ = io.CopyN(io.Discard, request.Body, maxBodyBytes)
	}
	_ = errorWriter.Write(response, request, err)
}

// meteredBody charges a request's body to its pool. A body of unknown length, as in gRPC, is charged as
// it is read.
type meteredBody struct {
	io.ReadCloser
	pool                     *requestPool
	readBytes, reservedBytes int64
	err                      error
}

// reserveBytes raises the reservation to totalBytes.
func (b *meteredBody) reserveBytes(totalBytes int64) error {
	if totalBytes <= b.reservedBytes {
		return nil
	}
	if totalBytes > b.pool.maxBodyBytes {
		return rpc.EncodeError(validation.NewError("request body", "%d bytes exceed the limit of %d", totalBytes, b.pool.maxBodyBytes))
	}
	if !b.pool.bytes.TryAcquire(totalBytes - b.reservedBytes) {
		return b.pool.newOverloadError(b.pool.maxBytes, "bytes")
	}
	b.reservedBytes = totalBytes
	return nil
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	b.err = b.reserveBytes(b.readBytes)
	if b.err != nil {
		return 0, b.err
	}
	return count, err
}

// deadlineWriter applies writeTimeout to each write. http.Server.WriteTimeout would end long polls.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
	return w.ResponseWriter.Write(data)
}

func (w deadlineWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
