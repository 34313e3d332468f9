package node

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/leader"
	"github.com/gendry-freight/reprise/internal/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica"
)

// streamHeartbeatInterval is the longest silence on an outcome stream.
const streamHeartbeatInterval = time.Second

// backend implements server.Backend by posting calls to the loop of the present replica instance.
type backend struct{ *node }

// call runs start on the loop and waits for its answer. If the replica stops first, the error has stopCode.
func call[T any](ctx context.Context, n *node, stopCode reprisev1.ErrorCode, start func(*replica.Replica, func(T, *reprisev1.Error))) (T, error) {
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
	prepared := leader.NewRequest(request)
	b.writes.enter()
	defer b.writes.leave()
	return call(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.SubmitResponse, *reprisev1.Error)) {
		r.Submit(prepared, done)
	})
}

func (b backend) Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	return call(ctx, b.node, notLeader, func(r *replica.Replica, done func(*reprisev1.LookupResponse, *reprisev1.Error)) {
		r.Lookup(request, done)
	})
}

func (b backend) Read(ctx context.Context, request *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	return call(ctx, b.node, notLeader, func(r *replica.Replica, done func(*reprisev1.ReadResponse, *reprisev1.Error)) {
		r.Read(request, done)
	})
}

func (b backend) StageDeployment(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	return call(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.Deployment, *reprisev1.Error)) {
		r.StageDeployment(executable, done)
	})
}

func (b backend) ActivateDeployment(ctx context.Context, id string) (*reprisev1.Deployment, error) {
	return call(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.Deployment, *reprisev1.Error)) {
		r.ActivateDeployment(id, done)
	})
}

func (b backend) GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error) {
	status, err := call(ctx, b.node, notLeader, func(r *replica.Replica, done func(*reprisev1.NodeStatus, *reprisev1.Error)) {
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

// outcomeWatch is a one-time notification of an outcome. It takes effect before any later call.
type outcomeWatch struct {
	instance *instance
	notified chan struct{}
	// encodedBlock may be read once notified is closed.
	encodedBlock []byte
	// cancel is confined to the loop.
	cancel func()
}

func (b backend) watchOutcome(id string) *outcomeWatch {
	watch := &outcomeWatch{instance: b.instance.Load(), notified: make(chan struct{})}
	if watch.instance != nil {
		watch.instance.loop.Post(func() {
			watch.cancel = watch.instance.replica.WatchOutcome(id, func(encodedBlock []byte) {
				watch.encodedBlock = encodedBlock
				close(watch.notified)
			})
		})
	}
	return watch
}

// wait returns when the outcome may have changed, at the deadline, or when ctx ends.
func (w *outcomeWatch) wait(ctx context.Context, deadline time.Time) {
	if w.instance == nil {
		return
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-w.notified:
	case <-timer.C:
	case <-w.instance.loop.Done():
	case <-ctx.Done():
	}
}

// getBlock returns the block of the notification if it follows cursor. That spares two trips through a busy loop.
func (w *outcomeWatch) getBlock(cursor uint64, includeAudit bool) []*historypb.Block {
	select {
	case <-w.notified:
	default:
		return nil
	}
	block := &historypb.Block{}
	if w.encodedBlock == nil || block.UnmarshalVTUnsafe(w.encodedBlock) != nil || block.Sequence != cursor+1 {
		return nil
	}
	if !includeAudit {
		block.Audits = nil
	}
	return []*historypb.Block{block}
}

func (w *outcomeWatch) close() {
	select {
	case <-w.notified:
	default:
		if w.instance != nil {
			w.instance.loop.Post(func() { w.cancel() })
		}
	}
}

func (b backend) Wait(ctx context.Context, request *reprisev1.WaitRequest) (*reprisev1.Transaction, error) {
	deadline := time.Now().Add(time.Duration(request.TimeoutMs) * time.Millisecond)
	lookup := &reprisev1.LookupRequest{Ids: []string{request.Id}, IncludeAudit: request.IncludeAudit}
	for {
		watch := b.watchOutcome(request.Id)
		response, err := b.Lookup(ctx, lookup)
		if err != nil {
			watch.close()
			return nil, err
		}
		transaction := response.Transactions[0]
		if transaction.Status != reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN || !time.Now().Before(deadline) {
			watch.close()
			return transaction, nil
		}
		watch.wait(ctx, deadline)
		watch.close()
	}
}

func (b backend) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	cursor, err := call(ctx, b.node, notLeader, func(r *replica.Replica, done func(uint64, *reprisev1.Error)) {
		if err := r.CheckServing(); err != nil || !request.FromLatest {
			done(request.Cursor, err)
		} else {
			done(r.GetOutcomeCursor(), nil)
		}
	})
	batch := &reprisev1.OutcomeBatch{Cursor: cursor}
	for err == nil {
		if err = send(batch); err == nil {
			batch, err = b.readOutcomeBatch(ctx, batch.Cursor, request.IncludeAudit)
		}
	}
	return err
}

// readOutcomeBatch returns once it has an outcome, or a heartbeat is due.
func (b backend) readOutcomeBatch(ctx context.Context, cursor uint64, includeAudit bool) (*reprisev1.OutcomeBatch, error) {
	deadline := time.Now().Add(streamHeartbeatInterval)
	for {
		watch := b.watchOutcome(replica.AnyTransaction)
		blocks, err := call(ctx, b.node, notLeader, func(r *replica.Replica, done func([]*historypb.Block, *reprisev1.Error)) {
			r.ReadOutcomes(cursor, includeAudit, done)
		})
		if err == nil && len(blocks) == 0 {
			watch.wait(ctx, deadline)
			blocks = watch.getBlock(cursor, includeAudit)
		}
		watch.close()
		if err != nil {
			return nil, err
		}
		batch, err := replica.ConvertBlocks(b.config.Self.Group, cursor, blocks)
		if err != nil || len(batch.Transactions) > 0 || !time.Now().Before(deadline) {
			return batch, err
		}
		cursor = batch.Cursor
	}
}
