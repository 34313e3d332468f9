// Package jsonclient imitates many independent callers behind a load balancer. Each write is one JSON call over
// HTTP/1.1 to any node. Its caller obeys Retry-After, and no caller slows down for the refusals of another.
package jsonclient

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
)

const (
	// ConnectionCount is the number of calls in flight.
	ConnectionCount = 4096
	maxQueuedCalls  = 1 << 20
	callTimeout     = 15 * time.Second
	// defaultRetryDelay follows a failure without a Retry-After header.
	defaultRetryDelay = 100 * time.Millisecond
)

// finalErrors maps Connect codes to errors. A call with any other code is retried.
var finalErrors = map[string]error{
	"already_exists": client.ErrConflict, "failed_precondition": client.ErrFailedPrecondition, "not_found": client.ErrNotFound,
	"invalid_argument": client.ErrInvalidArgument, "unauthenticated": client.ErrUnauthenticated,
	"permission_denied": client.ErrPermissionDenied,
}

// Client replaces the asynchronous writes of a client.Client. It needs a cluster without credentials.
type Client struct {
	*client.Client
	calls chan *call
}

type call struct {
	ctx       context.Context
	procedure string
	body      []byte
	callback  client.Callback
}

type requestBody struct {
	ID         string   `json:"id"`
	Program    string   `json:"program,omitzero"`
	Input      any      `json:"input,omitzero"`
	DeadlineMs int64    `json:"deadline_ms,omitzero"`
	Name       string   `json:"name,omitzero"`
	Key        []string `json:"key,omitzero"`
	Sender     string   `json:"sender,omitzero"`
	Payload    any      `json:"payload,omitzero"`
}

// Start returns a Client for the cluster of queries. When ctx ends, it closes its connections and drops its calls.
func Start(ctx context.Context, queries *client.Client) *Client {
	c := &Client{Client: queries, calls: make(chan *call, maxQueuedCalls)}
	var addresses []string
	for _, group := range queries.GetTopology().Groups {
		addresses = append(addresses, group.Addresses...)
	}
	for _, address := range addresses {
		node := &fasthttp.HostClient{Addr: address, MaxConns: ConnectionCount, ReadTimeout: callTimeout}
		context.AfterFunc(ctx, node.CloseIdleConnections)
		for range max(ConnectionCount/len(addresses), 1) {
			go c.sendCalls(ctx, node)
		}
	}
	return c
}

// StartAsync calls Start.
func (c *Client) StartAsync(ctx context.Context, start client.StartRequest, callback client.Callback) error {
	body := requestBody{ID: start.ID, Program: start.Program, Input: start.Input, DeadlineMs: start.Deadline.Milliseconds()}
	return c.enqueueCall(ctx, reprisev1connect.RepriseServiceStartProcedure, &body, callback)
}

// SendAsync calls Send.
func (c *Client) SendAsync(ctx context.Context, message client.Message, callback client.Callback) error {
	return c.enqueueCall(ctx, reprisev1connect.RepriseServiceSendProcedure, newMessageBody(message), callback)
}

// PublishAsync calls Publish.
func (c *Client) PublishAsync(ctx context.Context, message client.Message, callback client.Callback) error {
	return c.enqueueCall(ctx, reprisev1connect.RepriseServicePublishProcedure, newMessageBody(message), callback)
}

// CancelAsync calls Cancel.
func (c *Client) CancelAsync(ctx context.Context, id string, callback client.Callback) error {
	return c.enqueueCall(ctx, reprisev1connect.RepriseServiceCancelProcedure, &requestBody{ID: id}, callback)
}

// newMessageBody has the fields that a trace can set.
func newMessageBody(message client.Message) *requestBody {
	return &requestBody{ID: message.ID, Name: message.Name, Key: message.Key, Sender: message.Sender, Payload: message.Payload}
}

func (c *Client) enqueueCall(ctx context.Context, procedure string, body *requestBody, callback client.Callback) error {
	encoded, err := json.Marshal(body)
	if err == nil {
		c.calls <- &call{ctx, procedure, encoded, callback}
	}
	return err
}

func (c *Client) sendCalls(ctx context.Context, node *fasthttp.HostClient) {
	// A shared Done channel would serialize the goroutines.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var request fasthttp.Request
	var response fasthttp.Response
	request.Header.SetMethod(fasthttp.MethodPost)
	request.Header.SetContentType("application/json")
	request.SetHost(node.Addr)
	for {
		select {
		case <-ctx.Done():
			return
		case current := <-c.calls:
			request.URI().SetPath(current.procedure)
			request.SetBodyRaw(current.body)
			c.handleResponse(current, &response, node.Do(&request, &response))
		}
	}
}

func (c *Client) handleResponse(current *call, response *fasthttp.Response, err error) {
	var failure struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	}
	delay := defaultRetryDelay
	switch {
	case err != nil:
	case response.StatusCode() == fasthttp.StatusOK:
		current.callback(client.WriteResult{}, nil)
		return
	case response.StatusCode() == fasthttp.StatusTooManyRequests:
		if seconds, err := strconv.Atoi(string(response.Header.Peek(fasthttp.HeaderRetryAfter))); err == nil {
			delay = time.Duration(seconds) * time.Second
		}
	case json.Unmarshal(response.Body(), &failure) == nil && finalErrors[failure.Code] != nil:
		current.callback(client.WriteResult{}, fmt.Errorf("%w: %s", finalErrors[failure.Code], failure.Message))
		return
	}
	if current.ctx.Err() == nil {
		time.AfterFunc(delay, func() { c.calls <- current })
	}
}
