package workload

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/fxamacker/cbor/v2"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// api is a way to reach the cluster: the Go client, or nodeAPI.
type api interface {
	Start(context.Context, client.StartRequest) (client.WriteResult, error)
	Send(context.Context, client.Message) (client.WriteResult, error)
	Publish(context.Context, client.Message) (client.WriteResult, error)
	Cancel(context.Context, string) (client.WriteResult, error)
	Wait(context.Context, string) (client.Transaction, error)
	LookupWithAudit(context.Context, ...string) ([]client.Transaction, error)
	Read(context.Context, ...client.ReadKey) (client.Snapshot, error)
}

// nodeAPI makes exactly one attempt per call, at one node. Its errors are *client.Error values.
type nodeAPI struct {
	upgrade    reprisev1connect.UpgradeServiceClient
	service    reprisev1connect.RepriseServiceClient
	inspection reprisev1connect.InspectionServiceClient
	admin      reprisev1connect.AdminServiceClient
	monitoring reprisev1connect.MonitoringServiceClient
	backup     reprisev1connect.BackupServiceClient
	registry   reprisev1connect.RegistryServiceClient
}

// nodeTransport sends each request to the present address of a node, with a token unless that is empty.
type nodeTransport struct {
	httpClient *http.Client
	getAddress func() string
	token      string
}

// Do implements connect.HTTPClient.
func (t nodeTransport) Do(request *http.Request) (*http.Response, error) {
	request.URL.Host, request.Host = t.getAddress(), ""
	operator.SetToken(request, t.token)
	return t.httpClient.Do(request)
}

// getAddress returns the node's address as the Go client knows it, so raw calls follow a replaced machine only if that client does.
func (w *Workload) getAddress(node record.Node) string {
	return w.client.GetTopology().Groups[node.Group].Addresses[node.Slot]
}

func (w *Workload) newNodeAPI(node record.Node, token string, noForward bool) nodeAPI {
	return w.newAddressAPI(func() string { return w.getAddress(node) }, token, noForward)
}

func (w *Workload) newAddressAPI(getAddress func() string, token string, noForward bool) nodeAPI {
	intercept := func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if noForward {
				request.Header().Set("Reprise-No-Forward", "1")
			}
			response, err := next(ctx, request)
			if err != nil {
				return nil, classifyError(err)
			}
			return response, nil
		}
	}
	transport, url := nodeTransport{w.operator.HTTPClient, getAddress, token}, w.operator.GetURL(getAddress())
	option := connect.WithInterceptors(connect.UnaryInterceptorFunc(intercept))
	return nodeAPI{
		upgrade:    reprisev1connect.NewUpgradeServiceClient(transport, url, option),
		service:    reprisev1connect.NewRepriseServiceClient(transport, url, option),
		inspection: reprisev1connect.NewInspectionServiceClient(transport, url, option),
		admin:      reprisev1connect.NewAdminServiceClient(transport, url, option),
		monitoring: reprisev1connect.NewMonitoringServiceClient(transport, url, option),
		backup:     reprisev1connect.NewBackupServiceClient(transport, url, option),
		registry:   reprisev1connect.NewRegistryServiceClient(transport, url, option),
	}
}

// classifyError returns the code in the error's detail. An error without one, such as a timeout or a
// broken connection, leaves the outcome unknown.
func classifyError(err error) *client.Error {
	if clientError, ok := errors.AsType[*client.Error](err); ok {
		return clientError
	}
	if connectError, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range connectError.Details() {
			value, _ := detail.Value()
			if apiError, ok := value.(*reprisev1.Error); ok {
				return &client.Error{Code: client.Code(formatEnum(apiError.Code.String(), "ERROR_CODE_")), Message: apiError.Message}
			}
		}
	}
	return &client.Error{Code: client.ErrOutcomeUnknown, Message: err.Error()}
}

func formatEnum(name, prefix string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }

func encodePayload(value any) *reprisev1.Payload {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // The workload's payloads are plain structs and strings.
	}
	return &reprisev1.Payload{Cbor: encoded}
}

func convertWriteResult(response *reprisev1.WriteResult, err error) (client.WriteResult, error) {
	if err != nil {
		return client.WriteResult{}, err
	}
	return client.WriteResult{Duplicate: response.Duplicate}, nil
}

func newMessageRequest(message client.Message) *reprisev1.MessageRequest {
	return &reprisev1.MessageRequest{
		Id: message.ID, Name: message.Name, Key: message.Key, Sender: message.Sender,
		Payload: encodePayload(message.Payload), TtlMs: message.TTL.Milliseconds(), Consumers: message.Consumers,
	}
}

func convertTransaction(transaction *reprisev1.Transaction) client.Transaction {
	var sentRequests []client.SentRequest
	for _, request := range transaction.SideEffects.GetSentRequests() {
		sentRequests = append(sentRequests, client.SentRequest{IdempotencyKey: request.IdempotencyKey})
	}
	return client.Transaction{
		ID: transaction.Id, Status: client.Status(formatEnum(transaction.Status.String(), "TRANSACTION_STATUS_")),
		Group: int(transaction.Group), Result: apipayload.GetBytes(transaction.Result), Timestamp: transaction.Timestamp,
		ErrorCode: transaction.ErrorCode, ErrorMessage: transaction.ErrorMessage,
		ReleasePending: transaction.ReleasePending, Audit: transaction.Audit, SentRequests: sentRequests,
	}
}

func (n nodeAPI) Start(ctx context.Context, request client.StartRequest) (client.WriteResult, error) {
	return convertWriteResult(n.service.Start(ctx, &reprisev1.StartRequest{
		Id: request.ID, Program: request.Program, Input: encodePayload(request.Input),
		DeadlineMs: request.Deadline.Milliseconds(),
	}))
}

func (n nodeAPI) Send(ctx context.Context, message client.Message) (client.WriteResult, error) {
	return convertWriteResult(n.service.Send(ctx, newMessageRequest(message)))
}

func (n nodeAPI) Publish(ctx context.Context, message client.Message) (client.WriteResult, error) {
	return convertWriteResult(n.service.Publish(ctx, newMessageRequest(message)))
}

func (n nodeAPI) Cancel(ctx context.Context, id string) (client.WriteResult, error) {
	return convertWriteResult(n.service.Cancel(ctx, &reprisev1.CancelRequest{Id: id}))
}

func (n nodeAPI) Wait(ctx context.Context, id string) (client.Transaction, error) {
	response, err := n.service.Wait(ctx, &reprisev1.WaitRequest{Id: id, TimeoutMs: 1000})
	if err != nil {
		return client.Transaction{}, err
	}
	return convertTransaction(response), nil
}

func (n nodeAPI) LookupWithAudit(ctx context.Context, ids ...string) ([]client.Transaction, error) {
	response, err := n.service.Lookup(ctx, &reprisev1.LookupRequest{Ids: ids, IncludeAudit: true})
	if err != nil {
		return nil, err
	}
	var transactions []client.Transaction
	for _, transaction := range response.Transactions {
		transactions = append(transactions, convertTransaction(transaction))
	}
	return transactions, nil
}

func (n nodeAPI) Read(ctx context.Context, keys ...client.ReadKey) (client.Snapshot, error) {
	request := &reprisev1.ReadRequest{}
	for _, key := range keys {
		request.Keys = append(request.Keys, &reprisev1.ReadKey{Counter: key.Counter, Map: key.Map, Key: key.Key})
	}
	response, err := n.service.Read(ctx, request)
	if err != nil {
		return client.Snapshot{}, err
	}
	snapshot := client.Snapshot{Timestamp: response.Timestamp}
	for _, value := range response.Values {
		snapshot.Values = append(snapshot.Values,
			client.ReadValue{Amount: value.Amount, Value: apipayload.GetBytes(value.Value), Group: int(value.Group)})
	}
	return snapshot, nil
}

// route is an api together with what the record says about it.
type route struct {
	api       api
	node      *record.Node
	noForward bool
	timeout   time.Duration
	// tokenName and isOutOfScope are set for the tokens whose rights the workload tests.
	tokenName    string
	isOutOfScope bool
}

// measureCall runs call with the route's timeout, and returns the times before and after it.
func (r route) measureCall(call func(context.Context)) record.Call {
	ctx, cancel := context.WithTimeout(context.Background(), r.timeout)
	defer cancel()
	sent := record.GetTime()
	call(ctx)
	return record.Call{
		Sent: sent, Received: record.GetTime(), Node: r.node, NoForward: r.noForward,
		OutlastsFaults: r.timeout == clientCallTimeout, Token: r.tokenName, OutOfScope: r.isOutOfScope,
	}
}

func convertReadKey(key schema.Key) client.ReadKey {
	if key.Object == schema.SequencesMap {
		return client.ReadKey{Map: key.Object, Key: key.Name}
	}
	return client.ReadKey{Counter: key.Object, Key: key.Name}
}
