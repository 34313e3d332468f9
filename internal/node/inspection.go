package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/inspection"
	"github.com/gendry-freight/reprise/internal/node/server"
)

func (n *node) addInspectionRoutes(routes *server.Routes) {
	routes.Handle(reprisev1connect.NewInspectionServiceHandler(inspectionService{inspection.Coordinator{Router: routes.Router}}, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewGroupInspectionServiceHandler(groupInspectionService{n, routes.Router.GetGroupCount()}, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewRequestServiceHandler(requestService{n}, routes.HandlerOptions))
}

// inspectionService calls only GroupInspectionService, which never forwards, so no request can circulate.
type inspectionService struct{ coordinator inspection.Coordinator }

func (s inspectionService) DescribeTransaction(ctx context.Context, request *reprisev1.DescribeTransactionRequest) (*reprisev1.TransactionDescription, error) {
	return server.EncodeResult(s.coordinator.DescribeTransaction(ctx, request))
}

func (s inspectionService) ListTransactions(ctx context.Context, request *reprisev1.ListTransactionsRequest) (*reprisev1.ListTransactionsResponse, error) {
	return server.EncodeResult(s.coordinator.ListTransactions(ctx, request))
}

func (s inspectionService) ListReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	return server.EncodeResult(s.coordinator.ListReservations(ctx, request))
}

func (s inspectionService) ExportCounters(ctx context.Context, request *reprisev1.ExportCountersRequest, stream *connect.ServerStream[reprisev1.CounterBatch]) error {
	return server.EncodeError(s.coordinator.ExportCounters(ctx, request, stream.Send))
}
