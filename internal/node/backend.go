package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	core "github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// backend implements server.Backend by posting calls to the loop of the present replica instance.
type backend struct{ *node }

// callReplica runs start on the loop and waits for its answer. If the replica stops first, the error has stopCode.
func callReplica[T any](ctx context.Context, n *node, stopCode reprisev1.ErrorCode, start func(*replica.Replica, func(T, *reprisev1.Error))) (T, error) {
	type answer struct {
		value T
		err   *reprisev1.Error
	}
	var zero T
	current := n.instance.Load()
	if current == nil {
		return zero, reprisev1.NewError(notLeader, "node %v is restarting its replica", n.config.Self)
	}
	answers := make(chan answer, 1)
	current.loop.Post(func() {
		start(current.replica, func(value T, err *reprisev1.Error) { answers <- answer{value, err} })
	})
	select {
	case received := <-answers:
		if received.err != nil {
			return zero, received.err
		}
		return received.value, nil
	case <-current.loop.Done():
		return zero, reprisev1.NewError(stopCode, "node %v stopped its replica during the request", n.config.Self)
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

const (
	notLeader      = reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER
	outcomeUnknown = reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
)

func (b backend) Submit(ctx context.Context, request *reprisev1.SubmitRequest) (*reprisev1.SubmitResponse, error) {
	writes := rpc.FromSubmitRequest(request)
	prepared := leader.NewRequest(writes)
	b.writes.beginWrite()
	defer b.writes.endWrite()
	return callReplica(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.SubmitResponse, *reprisev1.Error)) {
		r.Submit(prepared, func(results []core.WriteResult, err *reprisev1.Error) {
			if err != nil {
				done(nil, err)
			} else {
				done(rpc.ToSubmitResponse(writes, results), nil)
			}
		})
	})
}

func (b backend) Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	return callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done func(*reprisev1.LookupResponse, *reprisev1.Error)) {
		r.Lookup(request, done)
	})
}

func (b backend) Read(ctx context.Context, request *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	return callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done func(*reprisev1.ReadResponse, *reprisev1.Error)) {
		r.Read(request, done)
	})
}

func (b backend) FindName(ctx context.Context, request *reprisev1.FindNameRequest) (bool, error) {
	return callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done func(bool, *reprisev1.Error)) {
		r.FindName(request, done)
	})
}

func (b backend) StageDeployment(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	return callReplica(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.Deployment, *reprisev1.Error)) {
		r.StageDeployment(executable, done)
	})
}

func (b backend) ActivateDeployment(ctx context.Context, id string) (*reprisev1.Deployment, error) {
	return callReplica(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.Deployment, *reprisev1.Error)) {
		r.ActivateDeployment(id, done)
	})
}

func (b backend) GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error) {
	status, err := callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done func(*reprisev1.NodeStatus, *reprisev1.Error)) {
		status := r.GetStatus()
		status.Alarms = append(status.Alarms, b.listCertificateAlarms()...)
		if alarm := b.configuration.Load().alarm; alarm != "" {
			status.Alarms = append(status.Alarms, alarm)
		}
		done(status, nil)
	})
	if err == nil || ctx.Err() != nil {
		return status, err
	}
	status = &reprisev1.NodeStatus{Group: uint32(b.config.Self.Group), Slot: uint32(b.config.Self.Slot), Role: "starting"}
	if failure := b.lastFailure.Load(); failure != nil {
		status.Reason = *failure
	}
	return status, nil
}

func (b backend) SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error) {
	response, err := b.Submit(ctx, rpc.ToSubmitRequest(writes))
	if err != nil {
		return nil, err
	}
	return rpc.FromSubmitResponse(writes, response)
}
