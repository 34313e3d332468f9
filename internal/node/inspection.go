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
	routes.Handle(reprisev1connect.NewRequestServiceHandler(requestService{n}, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewPlacementServiceHandler(placementService{n}, routes.HandlerOptions))
	service := inspectionService{inspection.Coordinator{Router: routes.Router}}
	groupService := groupInspectionService{n}
	routes.Handle(reprisev1connect.NewInspectionServiceHandler(service, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewBufferServiceHandler(service, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewGroupInspectionServiceHandler(groupService, routes.HandlerOptions))
	routes.Handle(reprisev1connect.NewGroupBufferServiceHandler(groupService, routes.HandlerOptions))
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

func (s inspectionService) ExportMaps(ctx context.Context, request *reprisev1.ExportMapsRequest, stream *connect.ServerStream[reprisev1.MapBatch]) error {
	return server.EncodeError(s.coordinator.ExportMaps(ctx, request, stream.Send))
}
