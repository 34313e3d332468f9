package workload

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	tokenLifetime = 24 * time.Hour
	// A carrier's token covers the contracts whose ID starts with scopedPrefix, and the account scopedCarrier.
	scopedPrefix  = "scoped"
	scopedCarrier = "carrier-0"
	otherCarrier  = "carrier-1"
	// streamTimeout outlasts a token's use and its revocation while a node does not answer.
	streamTimeout = 12 * time.Second
)

var carrierScopes = []string{
	"start:program=" + schema.SettleProgram + ",id=" + scopedPrefix + "-*",
	"send:sender=" + scopedCarrier + ",channel=" + schema.ProofsChannel,
	"read:id=" + scopedPrefix + "-*",
	"read:counter=" + schema.AccountsCounter + ",key=" + scopedCarrier,
	"cancel:id=" + scopedPrefix + "-*",
}

func (w *Workload) createToken(subject string, lifetime time.Duration, scopes ...string) (operator.Token, error) {
	token, err := w.operator.CreateToken(subject, lifetime, scopes...)
	if err == nil {
		w.writer.Append(record.Event{Token: &record.Token{Name: subject, Expiry: record.Time(token.Expiry.UnixMicro())}})
	}
	return token, err
}

// CreateCarrierToken returns a new token with carrierScopes, which the workload uses from then on.
func (w *Workload) CreateCarrierToken() (operator.Token, error) {
	return w.addCarrierToken(tokenLifetime)
}

func (w *Workload) addCarrierToken(lifetime time.Duration) (operator.Token, error) {
	token, err := w.createToken(w.newID("token"), lifetime, carrierScopes...)
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.tokens = append(w.tokens, token)
	}
	return token, err
}

// prepareTokens registers a token that stays valid, an absent one, and one with the signature of another.
func (w *Workload) prepareTokens() error {
	if !w.operator.HasCredentials() {
		return nil
	}
	valid, err := w.CreateCarrierToken()
	if err != nil {
		return err
	}
	otherSignature := w.applicationToken[strings.LastIndex(w.applicationToken, "."):]
	for _, token := range []operator.Token{
		{Subject: "absent"}, {Subject: "wrong-signature", Text: valid.Text[:strings.LastIndex(valid.Text, ".")] + otherSignature},
	} {
		w.writer.Append(record.Event{Token: &record.Token{Name: token.Subject}})
		w.tokens = append(w.tokens, token)
	}
	return nil
}

// RevokeToken revokes token by its ID or by its subject. The command's result is in the record.
func (w *Workload) RevokeToken(token operator.Token, expected record.Expectation) {
	selector := chooseElement([]string{"--id=" + token.ID, "--subject=" + token.Subject})
	_ = w.writer.RecordCommand(record.Revoke, token.Subject, expected, func() error { return w.operator.RunCommand("token", "revoke", selector) })
}

// runTokenLifecycle creates a token for a carrier or for a stream, and revokes it or lets it expire.
func (w *Workload) runTokenLifecycle() {
	lifetime := chooseElement([]time.Duration{tokenLifetime, tokenLifetime, 3 * time.Second})
	var token operator.Token
	var err error
	if isChosen(60) {
		token, err = w.addCarrierToken(lifetime)
	} else {
		token, err = w.createToken(w.newID("token"), lifetime, "read")
		if err == nil {
			w.operations.Go(func() { w.readStream(token) })
		}
	}
	w.reportError(err)
	if err == nil && lifetime == tokenLifetime {
		time.Sleep(time.Second)
		w.RevokeToken(token, record.AnyResult)
	}
}

// newTokenRoute forbids forwarding for a third of the routes. The answer not_leader then shows that a node has admitted
// the token, even if its group has no leader.
func (w *Workload) newTokenRoute(node record.Node, token operator.Token, isOutOfScope bool) route {
	noForward := isChosen(33)
	return route{
		api: w.newNodeAPI(node, token.Text, noForward), node: &node, noForward: noForward, timeout: rawCallTimeout,
		tokenName: token.Subject, isOutOfScope: isOutOfScope,
	}
}

// query is a raw call whose answer matters only as a success or an error code.
type query func(context.Context, nodeAPI) error

func (w *Workload) recordAccess(via route, access *record.Access, call query) {
	var err error
	access.Call = via.measureCall(func(ctx context.Context) { err = call(ctx, via.api.(nodeAPI)) })
	if err != nil {
		access.Code, access.Error = string(classifyError(err).Code), err.Error()
	}
	w.writer.Append(record.Event{Access: access})
}

// readStream reads the outcomes of a random group at a random node until the stream ends.
func (w *Workload) readStream(token operator.Token) {
	via := w.newTokenRoute(chooseElement(w.nodes), token, false)
	via.timeout = streamTimeout
	access := &record.Access{Method: record.StreamMethod}
	w.recordAccess(via, access, func(ctx context.Context, node nodeAPI) error {
		stream, err := node.service.StreamOutcomes(ctx, &reprisev1.StreamOutcomesRequest{Group: rand.Uint32N(uint32(w.GetGroupCount())), FromLatest: true})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if transactions := stream.Msg().Transactions; len(transactions) > 0 {
				access.LastIDs = nil
				for _, transaction := range transactions {
					access.LastIDs = append(access.LastIDs, transaction.Id)
				}
			}
		}
		return stream.Err()
	})
}

func getError[T any](_ T, err error) error { return err }

func newReadQuery(accounts ...string) query {
	var keys []client.ReadKey
	for _, account := range accounts {
		keys = append(keys, client.ReadKey{Counter: schema.AccountsCounter, Key: account})
	}
	return func(ctx context.Context, node nodeAPI) error { return getError(node.Read(ctx, keys...)) }
}

func newLookupQuery(ids ...string) query {
	return func(ctx context.Context, node nodeAPI) error {
		return getError(node.service.Lookup(ctx, &reprisev1.LookupRequest{Ids: ids}))
	}
}

// serverStream is the client's end of a streaming call.
type serverStream interface {
	Receive() bool
	Err() error
	Close() error
}

// getFirstMessageError returns nil if the stream delivers a message.
func getFirstMessageError(stream serverStream, err error) error {
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.Receive()
	return stream.Err()
}

// listForbiddenQueries returns queries that carrierScopes do not allow. otherID is another carrier's transaction.
func listForbiddenQueries(otherID string) map[string]query {
	const ownID = scopedPrefix + "-0"
	return map[string]query{
		"read_other_key":    newReadQuery(otherCarrier),
		"read_mixed_keys":   newReadQuery(scopedCarrier, otherCarrier),
		"read_longer_key":   newReadQuery(scopedCarrier + "0"),
		"lookup_other_id":   newLookupQuery(otherID),
		"lookup_mixed_ids":  newLookupQuery(ownID, otherID),
		"lookup_with_audit": func(ctx context.Context, node nodeAPI) error { return getError(node.LookupWithAudit(ctx, ownID)) },
		"wait_other_id":     func(ctx context.Context, node nodeAPI) error { return getError(node.Wait(ctx, otherID)) },
		"wait_unknown_id":   func(ctx context.Context, node nodeAPI) error { return getError(node.Wait(ctx, "unknown")) },
		"open_stream": func(ctx context.Context, node nodeAPI) error {
			return getFirstMessageError(node.service.StreamOutcomes(ctx, &reprisev1.StreamOutcomesRequest{FromLatest: true}))
		},
		"export": func(ctx context.Context, node nodeAPI) error {
			return getFirstMessageError(node.inspection.ExportCounters(ctx, &reprisev1.ExportCountersRequest{Counter: schema.AccountsCounter}))
		},
		"describe": func(ctx context.Context, node nodeAPI) error {
			return getError(node.inspection.DescribeTransaction(ctx, &reprisev1.DescribeTransactionRequest{Id: ownID}))
		},
		"list": func(ctx context.Context, node nodeAPI) error {
			return getError(node.inspection.ListTransactions(ctx, &reprisev1.ListTransactionsRequest{}))
		},
		"deploy": func(ctx context.Context, node nodeAPI) error {
			return getError(node.admin.Deploy(ctx, &reprisev1.DeployRequest{Executable: []byte("not an executable")}))
		},
		"cluster_status": func(ctx context.Context, node nodeAPI) error {
			return getError(node.monitoring.GetClusterStatus(ctx, &reprisev1.GetClusterStatusRequest{}))
		},
		"backup_cut": func(ctx context.Context, node nodeAPI) error {
			return getError(node.backup.GetBackupCut(ctx, &reprisev1.GetBackupCutRequest{}))
		},
		"list_registry": func(ctx context.Context, node nodeAPI) error {
			return getError(node.registry.ListEntries(ctx, &reprisev1.ListEntriesRequest{}))
		},
	}
}

// probeRandomToken uses a recent token, one of the first three or one of any age at a random node.
func (w *Workload) probeRandomToken() {
	w.mutex.Lock()
	token := chooseElement(chooseElement([][]operator.Token{w.tokens, w.tokens[:3], w.tokens[len(w.tokens)-3:], w.tokens[:1]}))
	w.mutex.Unlock()
	if node := chooseElement(w.nodes); isChosen(50) {
		w.probeWithinScope(w.newTokenRoute(node, token, false))
	} else {
		w.probeOutOfScope(w.newTokenRoute(node, token, true))
	}
}

// ProbeNodes uses token within its scopes at each of nodes, every 20 ms for duration, and waits for the answers.
func (w *Workload) ProbeNodes(nodes []record.Node, token operator.Token, duration time.Duration) {
	var probes sync.WaitGroup
	for began := time.Now(); time.Since(began) < duration; time.Sleep(20 * time.Millisecond) {
		for _, node := range nodes {
			probes.Go(func() { w.probeImmediately(w.newTokenRoute(node, token, false)) })
		}
	}
	probes.Wait()
}

func (w *Workload) newContractFor(idPrefix, carrier string) record.Write {
	input := newContract()
	input.Payee = carrier
	return w.newStartWithPrefix(idPrefix, schema.SettleProgram, input)
}

// probeWrite sends write through via for the contract start, which only that write can end.
func (w *Workload) probeWrite(via route, start, write record.Write) {
	if w.submitWrite(w.getClientRoute(), start).IsAcknowledged() {
		w.submitWrite(via, write)
	}
}

// probeImmediately makes a call within the token's scopes that needs no earlier write.
func (w *Workload) probeImmediately(via route) {
	switch rand.IntN(3) {
	case 0:
		w.submitWrite(via, w.newContractFor(scopedPrefix, scopedCarrier))
	case 1:
		w.recordAccess(via, &record.Access{Method: "read"}, newReadQuery(scopedCarrier))
	default:
		w.recordAccess(via, &record.Access{Method: "lookup"}, newLookupQuery(scopedPrefix+"-0"))
	}
}

func (w *Workload) probeWithinScope(via route) {
	switch rand.IntN(5) {
	case 0:
		start := w.newContractFor(scopedPrefix, scopedCarrier)
		w.probeWrite(via, start, w.newMessage(schema.ProofsChannel, start.ID, scopedCarrier))
	case 1:
		start := w.newContractFor(scopedPrefix, scopedCarrier)
		w.probeWrite(via, start, record.Write{Kind: record.Cancel, ID: start.ID})
	default:
		w.probeImmediately(via)
	}
}

func (w *Workload) probeOutOfScope(via route) {
	switch rand.IntN(10) {
	case 0:
		w.submitWrite(via, w.newStartWithPrefix(scopedPrefix, schema.DepositProgram, schema.Input{Payee: scopedCarrier, Amount: 1}))
	case 1:
		w.submitWrite(via, w.newContractFor("other", scopedCarrier))
	case 2:
		start := w.newContractFor(scopedPrefix, otherCarrier)
		w.probeWrite(via, start, w.newMessage(schema.ProofsChannel, start.ID, otherCarrier))
	case 3:
		start := w.newContractFor(scopedPrefix, scopedCarrier)
		start.Input.Voyage = w.newID("voyage")
		w.probeWrite(via, start, w.newMessage(schema.ArrivalsTopic, start.Input.Voyage, scopedCarrier))
	case 4:
		start := w.newContractFor("other", scopedCarrier)
		w.probeWrite(via, start, record.Write{Kind: record.Cancel, ID: start.ID})
	default:
		w.mutex.Lock()
		queries := listForbiddenQueries(w.ids[0])
		w.mutex.Unlock()
		method := chooseElement(slices.Collect(maps.Keys(queries)))
		w.recordAccess(via, &record.Access{Method: method}, queries[method])
	}
}

// ProbeReplacedMachine reads at the old address of a replaced machine, every 20 ms for duration.
func (w *Workload) ProbeReplacedMachine(address string, duration time.Duration) {
	via := route{api: w.newAddressAPI(func() string { return address }, w.applicationToken, false), timeout: rawCallTimeout}
	var probes sync.WaitGroup
	for began := time.Now(); time.Since(began) < duration; time.Sleep(20 * time.Millisecond) {
		probes.Go(func() {
			w.recordAccess(via, &record.Access{Method: record.ReplacedMachineMethod}, newReadQuery(formatName("carrier", rand.IntN(carrierCount))))
		})
	}
	probes.Wait()
}
