package server

import (
	"cmp"
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

func (s *service) Deploy(ctx context.Context, request *reprisev1.DeployRequest) (*reprisev1.Deployment, error) {
	if err := validation.CheckExecutable(request.Executable); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return EncodeResult(s.selectRouter(ctx).Deploy(ctx, request.Executable))
}

func (s *service) StageDeployment(
	ctx context.Context, request *reprisev1.StageDeploymentRequest,
) (*reprisev1.Deployment, error) {
	if err := cmp.Or(s.checkGroup(request.Group), validation.CheckExecutable(request.Executable)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return EncodeResult(s.selectRouter(ctx).StageDeployment(ctx, int(request.Group), request.Executable))
}

func (s *service) ActivateDeployment(
	ctx context.Context, request *reprisev1.ActivateDeploymentRequest,
) (*reprisev1.Deployment, error) {
	if err := cmp.Or(s.checkGroup(request.Group), validation.CheckDeploymentID(request.Id)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return EncodeResult(s.selectRouter(ctx).ActivateDeployment(ctx, request))
}

func (s *service) ListDeployments(
	ctx context.Context, request *reprisev1.ListDeploymentsRequest,
) (*reprisev1.ListDeploymentsResponse, error) {
	if err := s.checkGroup(request.GetGroup()); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return EncodeResult(s.selectRouter(ctx).ListDeployments(ctx, request))
}

func (s *service) ChangeDeployment(
	ctx context.Context, request *reprisev1.ChangeDeploymentRequest,
) (*reprisev1.Deployment, error) {
	err := cmp.Or(s.checkGroup(request.GetGroup()), s.checkGroup(request.GetSourceGroup()))
	if request.SourceGroup != nil && (request.Group == nil || request.Action != deploy.RollBack) {
		err = validation.NewError("source_group", "requires group and the action roll_back")
	}
	if request.Action < deploy.RollBack || request.Action > deploy.Remove {
		err = validation.NewError("action", "expected roll_back, pause, resume or remove, got %v", request.Action)
	}
	if request.Group != nil {
		err = cmp.Or(err, validation.CheckDeploymentID(request.Id))
	}
	if err != nil {
		return nil, rpc.EncodeError(err)
	}
	return EncodeResult(s.selectRouter(ctx).ChangeDeployment(ctx, request))
}

func (s *service) MigrateTransactions(
	ctx context.Context, request *reprisev1.MigrateTransactionsRequest,
) (*reprisev1.MigrateTransactionsResponse, error) {
	if err := cmp.Or(s.checkGroup(request.Group), validation.CheckDeploymentID(request.Id)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return EncodeResult(s.selectRouter(ctx).MigrateTransactions(ctx, request))
}
