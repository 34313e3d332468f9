package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

// Write is a start, message or cancellation that a client repeats until it is acknowledged or rejected.
type Write struct {
	// Result is nil until then.
	Result *reprisev1.WriteResult
	// OnResult, unless nil, is called when Result has been set.
	OnResult func(*reprisev1.WriteResult)

	shard int
	// field is the position, in a SubmitRequest, of the field that add appends to.
	field int
	add   func(*reprisev1.SubmitRequest)
}

// NewPayload encodes a value of a program's type.
func NewPayload(value any) *reprisev1.Payload {
	encoded, err := payload.Marshal(value)
	if err != nil {
		panic(err)
	}
	return apipayload.New(encoded)
}

// Start starts a transaction. A deadline of zero selects the default.
func (c *Cluster) Start(id, program string, input any, deadline time.Duration) *Write {
	start := &reprisev1.StartRequest{Id: id, Program: program, Input: NewPayload(input), DeadlineMs: deadline.Milliseconds()}
	return c.submitWrite(keyspace.GetTransactionShard(id), 0, func(r *reprisev1.SubmitRequest) { r.Starts = append(r.Starts, start) })
}

// Send sends a message to a channel.
func (c *Cluster) Send(message *reprisev1.MessageRequest) *Write {
	return c.submitWrite(getMessageShard(message), 1, func(r *reprisev1.SubmitRequest) { r.Sends = append(r.Sends, message) })
}

// Publish publishes a message on a topic.
func (c *Cluster) Publish(message *reprisev1.MessageRequest) *Write {
	return c.submitWrite(getMessageShard(message), 2, func(r *reprisev1.SubmitRequest) { r.Publications = append(r.Publications, message) })
}

// Cancel cancels a transaction.
func (c *Cluster) Cancel(id string) *Write {
	return c.submitWrite(keyspace.GetTransactionShard(id), 3, func(r *reprisev1.SubmitRequest) {
		r.Cancellations = append(r.Cancellations, &reprisev1.CancelRequest{Id: id})
	})
}

// Terminate terminates a transaction.
func (c *Cluster) Terminate(id string) *Write {
	return c.submitWrite(keyspace.GetTransactionShard(id), 4, func(r *reprisev1.SubmitRequest) {
		r.Terminations = append(r.Terminations, &reprisev1.CancelRequest{Id: id})
	})
}

// WaitForResult runs until a write has its result, and returns it.
func (c *Cluster) WaitForResult(write *Write) *reprisev1.WriteResult {
	c.WaitUntil("a write has a result", func() bool { return write.Result != nil })
	return write.Result
}

// getMessageShard relies on the shard of an address depending only on its key.
func getMessageShard(message *reprisev1.MessageRequest) int {
	return keyspace.GetShard(keyspace.NewAddress(keyspace.Channel, message.Name, message.Key...))
}

func (c *Cluster) submitWrite(shard, field int, add func(*reprisev1.SubmitRequest)) *Write {
	write := &Write{shard: shard, field: field, add: add}
	c.clients.pendingCount++
	c.enqueueWrite(write, c.drawLatency())
	return write
}

// enqueueWrite adds a write to the next batch, which leaves after delay unless it is already scheduled.
func (c *Cluster) enqueueWrite(write *Write, delay time.Duration) {
	group := c.drawOwner(write.shard)
	queue := &c.clients.queuedWrites[group]
	*queue = append(*queue, write)
	if len(*queue) == 1 {
		c.World.After(delay, func() { c.sendBatch(group) })
	}
}

func (c *Cluster) sendBatch(group int) {
	writes := c.clients.queuedWrites[group]
	c.clients.queuedWrites[group] = nil
	slices.SortStableFunc(writes, func(a, b *Write) int { return cmp.Compare(a.field, b.field) })
	request := &reprisev1.SubmitRequest{}
	for _, write := range writes {
		write.add(request)
	}
	c.SubmitAt(c.drawTarget(group), request, func(response *reprisev1.SubmitResponse, err *reprisev1.Error) {
		for i, result := range checker.ListResults(response, err, len(writes)) {
			write := writes[i]
			code := result.Error.GetCode()
			if code == reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION && i < len(request.Starts) {
				c.coverage["start during a pause"]++
				code = reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE
			}
			switch code {
			case reprisev1.ErrorCode_ERROR_CODE_UNSPECIFIED, reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND, reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
				reprisev1.ErrorCode_ERROR_CODE_CONFLICT:
				c.clients.pendingCount--
				write.Result = result
				if write.OnResult != nil {
					write.OnResult(result)
				}
			default:
				c.enqueueWrite(write, c.drawBackoff())
			}
		}
	})
}

// SubmitAt makes one attempt to perform writes at node, whose group must be their home or owner.
func (c *Cluster) SubmitAt(
	node *Node, message *reprisev1.SubmitRequest, done func(*reprisev1.SubmitResponse, *reprisev1.Error),
) {
	submit := func(r *replica.Replica, reply func(*reprisev1.SubmitResponse, *reprisev1.Error)) {
		checkReply := c.Checker.BeginSubmit(message)
		batch := rpc.FromSubmitRequest(message)
		replicaapi.PrepareWrites(batch, r.Writes.GetRefusals(), nil)(r, func(results []request.WriteResult, err *reprisev1.Error) {
			var response *reprisev1.SubmitResponse
			if err == nil {
				response = rpc.ToSubmitResponse(batch, results)
			}
			checkReply(response, err)
			reply(response, err)
		})
	}
	callStage(c, node, platform.StageScheduling, requestTimeout, submit, done)
}
