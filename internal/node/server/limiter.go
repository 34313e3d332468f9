package server

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	maxSmallRequestBytes = 4 << 10
	// maxDeployRequestBytes allows for base64 in JSON.
	maxDeployRequestBytes = limits.MaxExecutableBytes/3*4 + maxSmallRequestBytes
)

// requestLimiter refuses requests that exceed their pool before they are decoded. Each class has its own
// pool, so that long polls cannot displace writes, and nothing can displace the probes of clients.
// Routes that need no token share no pool with those that do.
type requestLimiter struct {
	routes                             *Routes
	defaultPool, publicPool, relayPool *requestPool
	poolsByProcedure                   map[string]*requestPool
	// queryResponses and longPollResponses count the responses that their callers have not yet received.
	queryResponses, longPollResponses *requestPool
}

func newRequestLimiter(routes *Routes) *requestLimiter {
	longPolls := newRequestPool("waits and streams", 32768, 64<<20, maxSmallRequestBytes)
	uploads := newRequestPool("uploads of executables", 16, 2*maxDeployRequestBytes, maxDeployRequestBytes)
	probes := newRequestPool("status requests", 4096, 16<<20, maxSmallRequestBytes)
	exchanges := newRequestPool("exchanges of the registry", 1024, 64<<20, limits.MaxRequestBytes)
	upgrades := newRequestPool("calls of an upgrade", 4096, 16<<20, limits.MaxRequestBytes)
	healthChecks := newRequestPool("health checks", 4096, 16<<20, maxSmallRequestBytes)
	return &requestLimiter{
		queryResponses:    newRequestPool("responses to look-ups and reads", 0, 256<<20, 0),
		longPollResponses: newRequestPool("responses to waits and streams", 0, 256<<20, 0),

		routes:      routes,
		relayPool:   newRequestPool("relayed calls", 32768, 128<<20, limits.MaxRequestBytes),
		publicPool:  newRequestPool("pages of the console", 4096, 16<<20, maxSmallRequestBytes),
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

			"/metrics": probes, "/livez": healthChecks, "/readyz": healthChecks, "/safe-to-stop": healthChecks,

			reprisev1connect.RegistryServiceExchangeEntriesProcedure: exchanges,

			// The calls that wait for the end of an upgrade must not displace those that end it.
			reprisev1connect.UpgradeServiceGetNodeVersionProcedure:   upgrades,
			reprisev1connect.UpgradeServiceGetUpgradeStatusProcedure: upgrades,
			reprisev1connect.UpgradeServiceAdvanceUpgradeProcedure:   upgrades,
		},
	}
}

func (l *requestLimiter) selectPool(request *http.Request) *requestPool {
	if pool, hasOwnPool := l.poolsByProcedure[request.URL.Path]; hasOwnPool {
		return pool
	}
	if rpc.IsRelayedPath(request.URL.Path) {
		// The procedure's scope has not been checked yet, so only an administrator or a node may use its pool.
		pool, hasOwnPool := l.poolsByProcedure[rpc.GetProcedure(request.URL.Path)]
		if hasOwnPool && getCaller(request.Context()).scopes.AllowsAll(token.Administer) {
			return pool
		}
		return l.relayPool
	}
	if _, pattern := l.routes.mux.Handler(request); l.routes.accessByPattern[pattern] == accessPublic {
		return l.publicPool
	}
	return l.defaultPool
}

func (l *requestLimiter) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	pool, controller := l.selectPool(request), http.NewResponseController(response)
	share := &poolShare{pool: pool}
	defer share.releaseCharges()
	err := checkBodySize(request.ContentLength, pool.maxBodyBytes)
	if err == nil {
		err = share.addCharge(1, 0)
	}
	if err != nil {
		refuseRequest(response, request, err, pool.maxBodyBytes)
		return
	}
	shares := &requestShares{request: share, response: &poolShare{pool: l.queryResponses}}
	if accessByProcedure[request.URL.Path] == accessLongPoll {
		shares.response.pool = l.longPollResponses
	}
	defer shares.response.releaseCharges()
	admitted := request.WithContext(context.WithValue(request.Context(), sharesKey{}, shares))
	body := &meteredBody{source: request.Body, share: share, controller: controller}
	admitted.Body = body
	if strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+") {
		response.Header().Set("X-Accel-Buffering", "no") // nginx would hold a stream's messages until its buffer is full.
	}
	l.routes.mux.ServeHTTP(deadlineWriter{response, shares, controller}, admitted)
	if body.isOverloaded {
		share.releaseCharges()
		discardBody(request, pool.maxBodyBytes)
	}
}

func checkBodySize(byteCount, maxBodyBytes int64) error {
	if byteCount > maxBodyBytes {
		return rpc.EncodeError(validation.NewError("request body", "%d bytes exceed the limit of %d", byteCount, maxBodyBytes))
	}
	return nil
}

func refuseRequest(response http.ResponseWriter, request *http.Request, err error, maxBodyBytes int64) {
	discardBody(request, maxBodyBytes)
	_ = errorWriter.Write(response, request, err)
}

// discardFactor is the ratio of the largest body that is read before its refusal to the largest that is accepted.
const discardFactor = 8

// discardBody reads the body, because a caller whose upload is cut off cannot tell that its request was refused.
func discardBody(request *http.Request, maxBodyBytes int64) {
	awaitsPermission := request.Header.Get("Expect") != "" && request.ContentLength > maxBodyBytes
	if request.ContentLength <= discardFactor*maxBodyBytes && !awaitsPermission {
		_, _ = io.CopyN(io.Discard, request.Body, discardFactor*maxBodyBytes)
	}
}

// meteredBody charges a request's body to its pool as it arrives. The announced length costs the caller nothing.
type meteredBody struct {
	source       io.Reader
	share        *poolShare
	controller   *http.ResponseController
	readBytes    int64
	refusal      error
	isOverloaded bool
}

func (b *meteredBody) Read(buffer []byte) (count int, err error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	isEvicted := b.share.runTransfer(b.controller.SetReadDeadline, func() int {
		count, err = b.source.Read(buffer)
		return count
	})
	b.readBytes += int64(count)
	b.refusal = checkBodySize(b.readBytes, b.share.pool.maxBodyBytes)
	if isEvicted {
		b.refusal = b.share.pool.newEvictionError()
	} else if b.refusal == nil {
		b.refusal = b.share.addCharge(0, int64(count))
		b.isOverloaded = b.refusal != nil
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	return count, err
}

// Close leaves the source open for discardBody. Package http closes it after the handler.
func (*meteredBody) Close() error { return nil }

// deadlineWriter applies writeTimeout to each write. http.Server.WriteTimeout would end long polls.
type deadlineWriter struct {
	http.ResponseWriter
	shares     *requestShares
	controller *http.ResponseController
}

func (w deadlineWriter) Write(data []byte) (writtenBytes int, err error) {
	if w.Header().Get("Content-Type") == "application/proto" {
		// Connect writes a unary response at once. Without the length, a proxy that uses HTTP/1.0 cannot detect its truncation,
		// and a prefix of a message may decode.
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	}
	_ = w.controller.SetWriteDeadline(time.Now().Add(writeTimeout))
	for part := range slices.Chunk(data, progressBytes) {
		w.shares.runTransfer(w.controller.SetWriteDeadline, func() (count int) {
			count, err = w.ResponseWriter.Write(part)
			writtenBytes += count
			return count
		})
		if err != nil {
			break
		}
	}
	return writtenBytes, err
}

func (w deadlineWriter) Flush() {
	w.shares.runTransfer(w.controller.SetWriteDeadline, func() int {
		_ = w.controller.Flush()
		return 0
	})
}
