package reprise_test

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

type payment struct {
	Units big.Int `json:"units"`
}

var payments = reprise.NewEndpoint[payment, struct{}]("payments")

func payUnits(tx *reprise.Tx) (any, error) {
	_, err := payments.Fetch(tx, payment{*big.NewInt(5000)})
	return "paid", err
}

func TestFetchCallsMarshalJSONWithPointerReceiver(t *testing.T) {
	requireEqual(t, string(startProgram(t, payUnits).Operations[0].Body), `{"units":5000}`)
}

// legacyPayments encodes its zero request as the SDKs of earlier releases encode every payment.
var legacyPayments = reprise.NewEndpoint[struct {
	Units struct{} `json:"units"`
}, struct{}]("payments")

func TestFetchThatWasRecordedWithLegacyBodyReplays(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) { return fetchZeroRequest(tx, legacyPayments) })
	x.SetRuntime(newRuntime(payUnits))
	x.Answer(0, &programpb.Choice{Number: 200})
	x.RequireCommit("paid")
}

func fetchZeroRequest[Request any](tx *reprise.Tx, endpoint reprise.Endpoint[Request, struct{}]) (any, error) {
	var request Request
	return endpoint.Fetch(tx, request)
}

var (
	labels         = reprise.NewEndpoint[string, struct{}]("labels")
	optionalOrders = reprise.NewEndpoint[int, *order]("optional-orders")
)

func TestNewRequestWithInvalidTextAborts(t *testing.T) {
	sendLabel := func(tx *reprise.Tx) (any, error) { return labels.Fetch(tx, "Zürich"[:2]) }
	startProgram(t, sendLabel).RequireAbort("invalid_argument", "not valid UTF-8")

	// An earlier SDK has sent the request with a replacement character.
	x := startProgram(t, func(tx *reprise.Tx) (any, error) { return rawLabels.Fetch(tx, []byte(`"Z\ufffd"`)) })
	x.SetRuntime(newRuntime(sendLabel))
	x.Answer(0, &programpb.Choice{Number: 200})
	x.RequireCommit(struct{}{})
}

var rawLabels = reprise.NewEndpoint[json.RawMessage, struct{}]("labels")

func TestNullReplyThatValidateCannotCheckIsUndecodable(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) { return optionalOrders.Fetch(tx, 1) })
	x.Answer(0, &programpb.Choice{Number: 200, Value: []byte("null"), StrictBody: true})
	x.RequireAbort("undecodable_reply", "null")
}

// The attestation of a fetch lowers KnownOperationCount to that fetch.
func TestInvalidTextOfAnIssuedRequestDoesNotAbortAnAttestation(t *testing.T) {
	result := newRuntime(func(tx *reprise.Tx) (any, error) {
		tx.Go(func() error { _, err := labels.Fetch(tx, "Zürich"[:2]); return err })
		return labels.Fetch(tx, "Bern")
	}).Execute(&programpb.Task{TransactionId: "t", Name: "test", IssuedOperationCount: 2})
	step, _ := executiontest.DecodeResult(t, result)
	requireEqual(t, len(step.Operations), 2)
}
