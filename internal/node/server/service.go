package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// service implements the handlers of RepriseService and AdminService. proto/reprise/v1/api.proto
// documents the methods.
type service struct {
	group           int
	confirmShardMap func(context.Context) bool
	// isUpgrading is Config.IsUpgrading.
	isUpgrading func() bool
	refusals    refusalDelayer
	// The embedded Submit is never called; see newHandler.
	reprisev1connect.UnimplementedRepriseServiceHandler
	backend routing.Node
	// localRouter serves requests that disable forwarding. Every forwarded request does, so a request is
	// forwarded at most once.
	localRouter, forwardingRouter *routing.Router
	names                         *routing.NameChecker
}

// newHandler returns the path and the handler of RepriseService.
func (s *service) newHandler(options connect.HandlerOption) (string, http.Handler) {
	const submitPath = reprisev1connect.RepriseServiceSubmitProcedure
	submitHandler := connect.NewUnaryHandlerSimple(submitPath, s.submitBatch, options)
	path, generatedHandler := reprisev1connect.NewRepriseServiceHandler(s, options)
	return path, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == submitPath {
			submitHandler.ServeHTTP(response, request)
		} else {
			generatedHandler.ServeHTTP(response, request)
		}
	})
}

func (s *service) selectRouter(ctx context.Context) *routing.Router {
	if !MayForward(ctx) {
		return s.localRouter
	}
	return s.forwardingRouter
}

func hasHeader(ctx context.Context, name string) bool {
	call, exists := connect.CallInfoForHandlerContext(ctx)
	return exists && call.RequestHeader().Get(name) != ""
}

func (s *service) checkGroup(group uint32) *reprisev1.Error {
	return validation.CheckGroup(group, len(s.forwardingRouter.GetTopology().Groups))
}

// EncodeResult converts the result of a router's call. A router returns a context's error only if the
// call had no effect.
func EncodeResult[Response any](response *Response, err error) (*Response, error) {
	if err == nil {
		return response, nil
	}
	return nil, EncodeError(err)
}

// EncodeError is EncodeResult for a call without a response. It returns nil for nil.
func EncodeError(err error) error {
	if err == nil {
		return nil
	}
	if decoded, isDecoded := errors.AsType[*reprisev1.Error](err); isDecoded {
		return rpc.EncodeError(decoded)
	}
	if local, isLocal := errors.AsType[*request.Error](err); isLocal {
		return rpc.EncodeError(rpc.ToAPIError(local))
	}
	return rpc.EncodeError(reprisev1.NewError(rpc.Unavailable, "the call was interrupted: %v", err))
}

// encodeContextErrors covers a context that ends before its handler is called, as at a shutdown. Connect would answer
// CANCELED, which is no code of the API.
func encodeContextErrors(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil && err == ctx.Err() {
			err = EncodeError(preferTokenError(ctx, err))
		}
		return response, err
	}
}

func (s *service) Wait(ctx context.Context, request *reprisev1.WaitRequest) (*reprisev1.Transaction, error) {
	if err := validation.CheckWait(request); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if err := getCaller(ctx).checkLookup(request.IncludeAudit, request.Id); err != nil {
		return nil, rpc.EncodeError(err)
	}
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, limits.DefaultWaitTimeout)
	transaction, err := s.selectRouter(ctx).Wait(ctx, request.Id, timeout, request.IncludeAudit)
	getCaller(ctx).filterTransactions(transaction)
	if err == nil {
		err = getShares(ctx).chargeResponse(transaction, itemBytes)
	}
	return EncodeResult(transaction, preferTokenError(ctx, err))
}

func (s *service) Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	if err := cmp.Or(validation.CheckBatchSize("ids", len(request.Ids)), validation.CheckIDs(request.Ids)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if err := getCaller(ctx).checkLookup(request.IncludeAudit, request.Ids...); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if err := getShares(ctx).chargeKeys(len(request.Ids)); err != nil {
		return nil, err
	}
	var responseBytes atomic.Int64
	checkChunk := func(chunk *reprisev1.LookupResponse) error {
		if responseBytes.Add(int64(chunk.SizeVT())) > limits.MaxLookupBytes && len(request.Ids) > 1 {
			return validation.NewError("ids", "the transactions exceed the limit of %d bytes; look up fewer IDs", limits.MaxLookupBytes)
		}
		return getShares(ctx).chargeResponse(chunk, len(chunk.Transactions)*itemBytes)
	}
	options := routing.LookupOptions{CheckChunk: checkChunk, IsPartial: hasHeader(ctx, rpc.PartialLookupHeader)}
	response, err := s.selectRouter(ctx).LookupWithOptions(ctx, request, options)
	getCaller(ctx).filterTransactions(response.GetTransactions()...)
	return EncodeResult(response, err)
}

func (s *service) Read(ctx context.Context, request *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	if err := validation.CheckRead(request); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if err := getCaller(ctx).checkRead(request.Keys); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if err := getShares(ctx).chargeKeys(len(request.Keys)); err != nil {
		return nil, err
	}
	router := s.localRouter
	if router.GetShardMap().IsRemoved(s.group) {
		router = s.selectRouter(ctx) // The replica learns of no further move.
	}
	response, err := router.Read(ctx, request)
	if refusal := rpc.DecodeError(err); rpc.IsRetryable(refusal) && refusal.Code != rpc.Overloaded && s.isUpgrading != nil && s.isUpgrading() && MayForward(ctx) {
		response, err = s.forwardingRouter.Read(ctx, request)
	}
	// Any replica coordinates a read, so NOT_LEADER means that this node runs none at present.
	if refusal := rpc.DecodeError(err); refusal != nil && refusal.Code == rpc.NotLeader && MayForward(ctx) {
		err = reprisev1.NewError(rpc.Unavailable, "%s", refusal.Message)
	}
	if err == nil {
		err = getShares(ctx).chargeResponse(response, len(response.Values)*keyBytes)
	}
	if err == nil {
		err = s.names.CheckRead(ctx, request.Keys, response.Values)
	}
	return EncodeResult(response, err)
}

func (s *service) FindName(
	ctx context.Context, request *reprisev1.FindNameRequest,
) (*reprisev1.FindNameResponse, error) {
	if (request.Counter == "") == (request.Map == "") {
		return nil, rpc.EncodeError(validation.NewError("counter", "exactly one of counter and map must be set"))
	}
	exists, err := s.backend.FindName(ctx, request)
	return EncodeResult(&reprisev1.FindNameResponse{Exists: exists}, err)
}

func (s *service) GetTopology(ctx context.Context, _ *reprisev1.GetTopologyRequest) (*reprisev1.Topology, error) {
	if hasHeader(ctx, rpc.ConfirmTopologyHeader) && !s.confirmShardMap(ctx) {
		return nil, rpc.EncodeError(reprisev1.NewError(rpc.Unavailable, "no leader has confirmed the shard map"))
	}
	return s.forwardingRouter.GetTopology(), nil
}

func (s *service) GetNodeStatus(ctx context.Context, _ *reprisev1.GetNodeStatusRequest) (*reprisev1.NodeStatus, error) {
	status, err := s.backend.GetNodeStatus(ctx)
	if err != nil {
		return nil, EncodeError(err)
	}
	return getCaller(ctx).filterStatus(status), nil
}
