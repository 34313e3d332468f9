package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// StartRequest describes a new transaction.
type StartRequest struct {
	// ID identifies the transaction forever. A repeated ID has no second effect; with another Program or Input
	// the start fails with ErrConflict.
	ID      string
	Program string
	// Input is the program's argument. Nil stands for its zero value.
	Input any
	// Deadline is the time after which the transaction aborts, rounded up to milliseconds. Zero selects
	// the deadline that the program declares, by default none. Executables of earlier SDKs get 7 days.
	Deadline time.Duration
	// Labels lets lists find the transaction, and appears in its outcome. It has at most 8 entries.
	Labels map[string]string
}

// Message is a message for a channel or a topic.
type Message struct {
	// ID deduplicates the message until one hour after its TTL, together with Name, Key and Sender.
	ID string
	// Name is the channel or topic, and Key holds the parts of the key.
	Name   string
	Key    []string
	Sender string
	// Payload is a value of the channel's or topic's type. Nil stands for its zero value.
	Payload    any
	Attributes map[string]string
	// TTL is how long the message is kept, rounded up to milliseconds. Zero keeps it for 7 days, and beyond that
	// while a part of Key is the ID of an open transaction, or one that had started by then may still receive it.
	TTL time.Duration
	// Consumers is how many receivers of a channel get the message. Zero means one.
	Consumers uint32
	// Recipient is empty, or the ID of the only transaction that can receive this channel message, on the key tx.ID().
	// Key may then be empty. The message may precede the start by its TTL, and then lasts until the transaction ends.
	// Once the program has returned or the transaction has aborted, a new message fails with ErrFailedPrecondition.
	Recipient string
}

// WriteResult is the acknowledgment of a durable write.
type WriteResult struct {
	// Duplicate means that the ID was already known or, for a cancellation, that the transaction had
	// already aborted. An earlier attempt of the same call, whose answer was lost, can be the reason.
	Duplicate bool
	// Expired means that the first use of a duplicate ID is past the retention period.
	Expired bool
}

// Callback receives the result of an asynchronous write. Callbacks run concurrently on the client's
// goroutines. They may issue further asynchronous writes, and should otherwise not block.
type Callback func(WriteResult, error)

// Start starts a transaction, and returns once the start is durable.
func (c *Client) Start(ctx context.Context, request StartRequest) (WriteResult, error) {
	return c.performWrite(newStart(ctx, request))
}

// Send sends a message to a channel, and returns once the message is durable.
func (c *Client) Send(ctx context.Context, message Message) (WriteResult, error) {
	return c.performWrite(newMessage(ctx, request.Send, message))
}

// Publish publishes a message on a topic, and returns once the message is durable.
func (c *Client) Publish(ctx context.Context, message Message) (WriteResult, error) {
	return c.performWrite(newMessage(ctx, request.Publication, message))
}

// Cancel lets the open transaction with the given id run on the inputs that preceded the call, and aborts it where it
// would wait for a later one or issue a request with effects. Success means that the transaction has aborted.
//
// It fails with ErrFailedPrecondition if the transaction commits, has disabled cancellation, or does not allow an abort
// after a request that may have been processed. If ctx ends before the decision, the error matches
// ErrCancellationPending, and the cluster decides without a further call. If an open transaction refuses the retry of an
// unanswered attempt, the error is ErrOutcomeUnknown, because that attempt may still cancel a later stage.
//
// It keeps its order with c's unfinished writes that name id: the start, and messages with id as Recipient or as a part of
// Key. It is sent after the earlier ones have finished, and the later ones are sent once it is durable.
func (c *Client) Cancel(ctx context.Context, id string) (WriteResult, error) {
	return c.performWrite(newCancellation(ctx, id), nil)
}

// Terminate aborts the open transaction with the given id at once, even if Cancel would be refused. The outcome lists the
// requests that may have been processed.
func (c *Client) Terminate(ctx context.Context, id string) (WriteResult, error) {
	return c.performWrite(&pendingWrite{ctx: ctx, Write: request.Write{Kind: request.Termination, ID: id}}, nil)
}

// StartAsync is the callback form of Start. It encodes request before it returns, and blocks only while
// the queue of the write's group is full. If it returns nil, callback runs exactly once; otherwise the
// write has no effect and callback does not run.
//
// The write is retried until ctx ends, which the client notices within about 50 ms. Writes may share one
// ctx. Writes that are unfinished at the same time take effect in any order, except as Cancel describes.
func (c *Client) StartAsync(ctx context.Context, request StartRequest, callback Callback) error {
	write, err := newStart(ctx, request)
	if err != nil {
		return err
	}
	return c.enqueueWrite(write, callback)
}

// SendAsync is the callback form of Send. See StartAsync.
func (c *Client) SendAsync(ctx context.Context, message Message, callback Callback) error {
	write, err := newMessage(ctx, request.Send, message)
	if err != nil {
		return err
	}
	return c.enqueueWrite(write, callback)
}

// PublishAsync is the callback form of Publish. See StartAsync.
func (c *Client) PublishAsync(ctx context.Context, message Message, callback Callback) error {
	write, err := newMessage(ctx, request.Publication, message)
	if err != nil {
		return err
	}
	return c.enqueueWrite(write, callback)
}

// CancelAsync is the callback form of Cancel. See StartAsync.
func (c *Client) CancelAsync(ctx context.Context, id string, callback Callback) error {
	return c.enqueueWrite(newCancellation(ctx, id), callback)
}

func (c *Client) enqueueWrite(write *pendingWrite, callback Callback) error {
	if callback == nil {
		return newError(validation.NewError("callback", "must not be nil"), nil)
	}
	if err := validation.CheckWrite(&write.Write); err != nil {
		return newError(err, nil)
	}
	write.batcher = c.selectBatcher(write)
	if write.batcher == nil {
		group := routing.GetGroup(&write.Write, c.router.GetShardMap())
		return newError(rpc.ToAPIError(write.failures.GetFinalError(write.Kind, group)), ErrClosed)
	}
	write.size, write.callback = rpc.GetWriteSize(&write.Write), callback
	return write.batcher.enqueueWrite(write)
}

func (c *Client) performWrite(write *pendingWrite, encodingErr error) (WriteResult, error) {
	if encodingErr != nil {
		return WriteResult{}, encodingErr
	}
	finished := make(chan struct{})
	if err := c.enqueueWrite(write, func(WriteResult, error) { close(finished) }); err != nil {
		return WriteResult{}, err
	}
	select {
	case <-finished:
	case <-write.ctx.Done():
		write.batcher.abandonWrite(write)
	}
	return write.result, write.err
}

func newStart(ctx context.Context, start StartRequest) (*pendingWrite, error) {
	input, err := encodePayload("input", start.Input)
	return &pendingWrite{ctx: ctx, Write: request.Write{
		Kind: request.Start, ID: start.ID, Name: start.Program, Payload: input,
		DurationMs: roundToMilliseconds(start.Deadline), Attributes: maps.Clone(start.Labels),
	}}, err
}

func newMessage(ctx context.Context, kind request.WriteKind, message Message) (*pendingWrite, error) {
	content, err := encodePayload("payload", message.Payload)
	return &pendingWrite{ctx: ctx, Write: request.Write{
		Kind: kind, ID: message.ID, Name: message.Name, Payload: content, DurationMs: roundToMilliseconds(message.TTL),
		Key: request.GetMessageKey(slices.Clone(message.Key), message.Recipient), Sender: message.Sender, Attributes: maps.Clone(message.Attributes),
		Consumers: message.Consumers, Recipient: message.Recipient,
	}}, err
}

func newCancellation(ctx context.Context, id string) *pendingWrite {
	return &pendingWrite{ctx: ctx, Write: request.Write{Kind: request.Cancellation, ID: id}}
}

func encodePayload(field string, value any) (payload.Parts, error) {
	if value == nil {
		return payload.Parts{}, nil
	}
	data, err := payload.Marshal(value)
	if err != nil {
		return payload.Parts{}, newError(validation.NewError(field, "%v", err), nil)
	}
	return payload.Split(data), nil
}

// roundToMilliseconds rounds away from zero, because zero would select the default.
func roundToMilliseconds(duration time.Duration) int64 {
	switch remainder := duration % time.Millisecond; {
	case remainder > 0:
		return duration.Milliseconds() + 1
	case remainder < 0:
		return duration.Milliseconds() - 1
	}
	return duration.Milliseconds()
}
