package servertest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Program is the only program. Its result is its input.
const Program = "settle"

// SubmitHook replaces the leader's handling of a Submit, which is to call apply.
type SubmitHook func(ctx context.Context, request *reprisev1.SubmitRequest, apply func(*reprisev1.SubmitRequest) *reprisev1.SubmitResponse) (*reprisev1.SubmitResponse, error)

// Group is the state that the nodes of one group share.
type Group struct {
	Nodes []*Node

	cluster *Cluster
	index   int

	mutex          sync.Mutex
	changed        chan struct{} // Closed and replaced when the leader or the outcomes change.
	leaderSlot     int
	submitHook     SubmitHook
	activationErr  error
	starts         map[string]*reprisev1.StartRequest
	messages       map[string]*reprisev1.MessageRequest
	outcomesByID   map[string]*reprisev1.Transaction
	outcomes       []*reprisev1.Transaction
	staged, active string
}

func newGroup(cluster *Cluster, index int) *Group {
	group := &Group{
		cluster: cluster, index: index, changed: make(chan struct{}),
		starts:       map[string]*reprisev1.StartRequest{},
		messages:     map[string]*reprisev1.MessageRequest{},
		outcomesByID: map[string]*reprisev1.Transaction{},
	}
	for slot := range platform.GroupSize {
		group.Nodes = append(group.Nodes, &Node{id: platform.NodeID{Group: index, Slot: slot}, group: group})
	}
	return group
}

func (g *Group) runLocked(action func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	action()
}

func (g *Group) notifyLocked() {
	close(g.changed)
	g.changed = make(chan struct{})
}

// SetLeader makes slot the leader. It accepts platform.NoSlot.
func (g *Group) SetLeader(slot int) { g.runLocked(func() { g.leaderSlot = slot; g.notifyLocked() }) }

// SetSubmitHook installs hook, or removes the current one if hook is nil.
func (g *Group) SetSubmitHook(hook SubmitHook) { g.runLocked(func() { g.submitHook = hook }) }

// SetActivationError makes ActivateDeployment fail with err.
func (g *Group) SetActivationError(err error) { g.runLocked(func() { g.activationErr = err }) }

// GetStart returns the start that took effect for id, or nil.
func (g *Group) GetStart(id string) (start *reprisev1.StartRequest) {
	g.runLocked(func() { start = g.starts[id] })
	return start
}

// GetMessage returns the message or publication that took effect for id, or nil.
func (g *Group) GetMessage(id string) (message *reprisev1.MessageRequest) {
	g.runLocked(func() { message = g.messages[id] })
	return message
}

// GetActiveDeployment returns the ID of the active deployment, or "".
func (g *Group) GetActiveDeployment() (id string) {
	g.runLocked(func() { id = g.active })
	return id
}

// Commit commits the transaction with the given id.
func (g *Group) Commit(id string) {
	g.runLocked(func() {
		g.finishLocked(&reprisev1.Transaction{
			Id: id, Status: reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED, Result: g.starts[id].GetInput(),
		})
	})
}

func (g *Group) finishLocked(outcome *reprisev1.Transaction) {
	outcome.Group = uint32(g.index)
	g.outcomesByID[outcome.Id], g.outcomes = outcome, append(g.outcomes, outcome)
	g.notifyLocked()
}

func (g *Group) requireShard(shard int) {
	if shard%len(g.cluster.Groups) != g.index {
		panic(fmt.Sprintf("group %d received a request for shard %d", g.index, shard))
	}
}

func (g *Group) getTransactionLocked(id string) *reprisev1.Transaction {
	g.requireShard(keyspace.GetTransactionShard(id))
	if outcome := g.outcomesByID[id]; outcome != nil {
		return outcome
	}
	transaction := &reprisev1.Transaction{Id: id, Group: uint32(g.index)}
	if g.starts[id] != nil {
		transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN
	}
	return transaction
}

func (g *Group) applyWrites(request *reprisev1.SubmitRequest) *reprisev1.SubmitResponse {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	response := &reprisev1.SubmitResponse{
		Sends:        g.applyMessagesLocked(keyspace.Channel, request.Sends),
		Publications: g.applyMessagesLocked(keyspace.Topic, request.Publications),
	}
	for _, start := range request.Starts {
		g.requireShard(keyspace.GetTransactionShard(start.Id))
		result := &reprisev1.WriteResult{Duplicate: g.starts[start.Id] != nil}
		if start.Program != Program {
			result = &reprisev1.WriteResult{Error: reprisev1.NewError(rpc.InvalidArgument, "program: %q is not deployed", start.Program)}
		} else if !result.Duplicate {
			g.starts[start.Id] = start
		}
		response.Starts = append(response.Starts, result)
	}
	for _, cancellation := range request.Cancellations {
		result := new(reprisev1.WriteResult)
		switch g.getTransactionLocked(cancellation.Id).Status {
		case reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND:
			result.Error = reprisev1.NewError(rpc.NotFound, "no transaction has the ID %q", cancellation.Id)
		case reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN:
			g.finishLocked(&reprisev1.Transaction{
				Id: cancellation.Id, Status: reprisev1.TransactionStatus_TRANSACTION_STATUS_ABORTED, ErrorCode: "cancelled",
			})
		default:
			result.Duplicate = true
		}
		response.Cancellations = append(response.Cancellations, result)
	}
	return response
}

func (g *Group) applyMessagesLocked(kind keyspace.Kind, messages []*reprisev1.MessageRequest) (results []*reprisev1.WriteResult) {
	for _, message := range messages {
		g.requireShard(keyspace.GetShard(keyspace.NewAddress(kind, message.Name, message.Key...)))
		results = append(results, &reprisev1.WriteResult{Duplicate: g.messages[message.Id] != nil})
		g.messages[message.Id] = message
	}
	return results
}

// runAsLeader runs action under the group's mutex, or fails with NOT_LEADER. It also returns a channel
// that is closed at the next change.
func (n *Node) runAsLeader(ctx context.Context, action func()) (<-chan struct{}, error) {
	if err := n.blockIfPaused(ctx); err != nil {
		return nil, err
	}
	n.group.mutex.Lock()
	defer n.group.mutex.Unlock()
	if leaderSlot := n.group.leaderSlot; leaderSlot != n.id.Slot {
		err := reprisev1.NewError(rpc.NotLeader, "node %s is not the leader", n.id)
		if leaderSlot != platform.NoSlot {
			err.LeaderSlot = new(uint32(leaderSlot))
		}
		return nil, err
	}
	action()
	return n.group.changed, nil
}

// SubmitWrites implements routing.Node.
func (n *Node) SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error) {
	var hook SubmitHook
	_, err := n.runAsLeader(ctx, func() { hook = n.group.submitHook })
	if err != nil {
		return nil, err
	}
	if hook == nil {
		return rpc.FromSubmitResponse(writes, n.group.applyWrites(newSubmitRequest(writes)))
	}
	response, err := hook(ctx, newSubmitRequest(writes), n.group.applyWrites)
	if err != nil {
		return nil, err
	}
	return rpc.FromSubmitResponse(writes, response)
}

// Lookup implements routing.Node.
func (n *Node) Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	response := new(reprisev1.LookupResponse)
	_, err := n.runAsLeader(ctx, func() {
		for _, id := range request.Ids {
			transaction := n.group.getTransactionLocked(id)
			if request.IncludeAudit {
				transaction = &reprisev1.Transaction{Id: id, Status: transaction.Status, Audit: &reprisev1.Audit{
					Program: Program, Record: []byte{1}, Attesters: []uint32{0, 2},
				}}
			}
			response.Transactions = append(response.Transactions, transaction)
		}
	})
	return response, err
}

// Wait implements routing.Node.
func (n *Node) Wait(ctx context.Context, request *reprisev1.WaitRequest) (transaction *reprisev1.Transaction, _ error) {
	timeout := time.After(time.Duration(request.TimeoutMs) * time.Millisecond)
	for {
		changed, err := n.runAsLeader(ctx, func() { transaction = n.group.getTransactionLocked(request.Id) })
		if err != nil || transaction.Status != reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN {
			return transaction, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-timeout:
			return transaction, nil
		}
	}
}

// StreamOutcomes implements routing.Node. A cursor is a number of outcomes.
func (n *Node) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	const maxBatchSize = 3
	cursor := request.Cursor
	for isFirst := true; ; isFirst = false {
		var pending []*reprisev1.Transaction
		changed, err := n.runAsLeader(ctx, func() {
			if isFirst && request.FromLatest {
				cursor = uint64(len(n.group.outcomes))
			}
			pending = slices.Clone(n.group.outcomes[cursor:])
		})
		if err != nil {
			return err
		}
		batch := &reprisev1.OutcomeBatch{Transactions: pending[:min(len(pending), maxBatchSize)]}
		if isFirst {
			batch.Transactions = nil
		}
		cursor += uint64(len(batch.Transactions))
		batch.Cursor = cursor
		if err := send(batch); err != nil {
			return err
		}
		if len(pending) == len(batch.Transactions) {
			select {
			case <-changed:
			case <-ctx.Done():
			case <-time.After(time.Second):
			}
		}
	}
}

// Read implements routing.Node. A counter's value is the length of its key, and a map's entry is the
// input of the transaction with that ID.
func (n *Node) Read(_ context.Context, request *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	response, groups := &reprisev1.ReadResponse{Timestamp: 1<<62 + 1}, n.group.cluster.Groups
	for _, key := range request.Keys {
		owner, hasLeader := groups[keyspace.GetHome(key.Key, len(groups))], false
		owner.runLocked(func() { hasLeader = owner.leaderSlot != platform.NoSlot })
		if !hasLeader {
			return nil, reprisev1.NewError(rpc.Unavailable, "group %d did not answer", owner.index)
		}
		value := &reprisev1.ReadValue{Group: uint32(owner.index), Amount: int64(len(key.Key))}
		if key.Map != "" {
			value.Amount, value.Value = 0, owner.GetStart(key.Key).GetInput()
		}
		response.Values = append(response.Values, value)
	}
	return response, nil
}

// StageDeployment implements routing.Node.
func (n *Node) StageDeployment(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	id := fmt.Sprintf("%x", sha256.Sum256(executable))
	_, err := n.runAsLeader(ctx, func() { n.group.staged = id })
	return &reprisev1.Deployment{Id: id, Programs: []string{Program}}, err
}

// ActivateDeployment implements routing.Node.
func (n *Node) ActivateDeployment(ctx context.Context, request *reprisev1.ActivateDeploymentRequest) (*reprisev1.Deployment, error) {
	id := request.Id
	var activationErr error
	_, err := n.runAsLeader(ctx, func() {
		activationErr = n.group.activationErr
		if id != n.group.staged {
			activationErr = reprisev1.NewError(rpc.NotFound, "deployment %s is not staged", id)
		}
		if activationErr == nil {
			n.group.active = id
		}
	})
	if err == nil {
		err = activationErr
	}
	return &reprisev1.Deployment{Id: id, Programs: []string{Program}}, err
}

// GetNodeStatus implements routing.Node.
func (n *Node) GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error) {
	status := &reprisev1.NodeStatus{Group: uint32(n.id.Group), Slot: uint32(n.id.Slot), Role: "follower"}
	_, _ = n.runAsLeader(ctx, func() { status.Role, status.Serving = "leader", true })
	return status, ctx.Err()
}

func newSubmitRequest(writes rpc.WriteBatch) *reprisev1.SubmitRequest {
	message := new(reprisev1.SubmitRequest)
	encoded, err := rpc.ProtoCodec{}.Marshal(&writes)
	if err := cmp.Or(err, message.UnmarshalVT(encoded)); err != nil {
		panic(err)
	}
	return message
}
