package settlement_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

var programRuntime = execution.NewRuntime(settlement.Programs...)

func newContract() settlement.Contract {
	return settlement.Contract{
		Shipper: "shipper-1", Carrier: "carrier-7", Lane: "CNSHA-NLRTM", Base: 90_000, FuelLitres: 300, Escrow: 160_000, Voyage: "v-12",
	}
}

func newQuote(price int64) *programpb.Choice {
	return &programpb.Choice{Value: fmt.Appendf(nil, `{"price":%d}`, price), Number: 200, Signature: make([]byte, 64)}
}

func runContract(t testing.TB, id string, contract settlement.Contract, quote *programpb.Choice) *executiontest.Transaction {
	x := executiontest.Start(t, programRuntime, id, settlement.SettleProgram, contract)
	x.Answer(0, &programpb.Choice{})
	x.Answer(1, &programpb.Choice{MessageId: "p-" + id, Sender: contract.Carrier})
	x.Answer(2, quote)
	return x
}

func formatAddress(address []byte) string {
	name, key := keyspace.SplitAddress(address)
	return fmt.Sprint(name, key)
}

func formatEffects(x *executiontest.Transaction) (text string) {
	for _, effect := range x.Completion.Effects {
		text += fmt.Sprintf("%s%+d ", formatAddress(effect.Address), effect.Delta)
	}
	return strings.TrimSpace(text)
}

func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func TestSettlePaysCarrier(t *testing.T) {
	x := runContract(t, "c-1", newContract(), newQuote(150))
	x.RequireCommit(map[string]int64{"payout": 135_000})
	requireEqual(t, formatEffects(x), "accounts[carrier-7]+135000 accounts[shipper-1]-135000")

	reserve, wait, fetch := x.Operations[0], x.Operations[1], x.Operations[2]
	requireEqual(t, fmt.Sprint(formatAddress(reserve.Address), " ", reserve.Amount), "accounts[shipper-1] 160000")
	requireEqual(t, len(wait.Cases), 2)
	requireEqual(t, formatAddress(wait.Cases[0].Address)+wait.Cases[0].Sender, "proofs[c-1]carrier-7")
	requireEqual(t, formatAddress(wait.Cases[1].Address)+wait.Cases[1].Sender, "arrivals[carrier-7 v-12]carrier-7")
	requireEqual(t, fetch.Endpoint+string(fetch.Body), `fuel-price{"contract":"c-1","lane":"CNSHA-NLRTM"}`)
}

func TestSettleAcceptsArrival(t *testing.T) {
	x := executiontest.Start(t, programRuntime, "c-1", settlement.SettleProgram, newContract())
	x.Answer(0, &programpb.Choice{})
	x.Answer(1, &programpb.Choice{CaseIndex: 1, Number: 1})
	x.Answer(2, newQuote(100))
	x.RequireCommit(settlement.Receipt{Payout: 120_000})
}

func TestSettleWithoutVoyageWaitsOnlyForProof(t *testing.T) {
	contract := newContract()
	contract.Voyage = ""
	requireEqual(t, len(runContract(t, "c-1", contract, newQuote(100)).Operations[1].Cases), 1)
}

func TestSettleWithShipperAsCarrierChangesNothing(t *testing.T) {
	contract := newContract()
	contract.Carrier = contract.Shipper
	x := runContract(t, "c-1", contract, newQuote(100))
	x.RequireCommit(settlement.Receipt{Payout: 120_000})
	requireEqual(t, formatEffects(x), "")
}

func TestSettleAbortsWithoutFunds(t *testing.T) {
	x := executiontest.Start(t, programRuntime, "c-1", settlement.SettleProgram, newContract())
	x.Answer(0, &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS})
	x.RequireAbort(settlement.CodeInsufficientFunds, "shipper-1", "160000")
}

func TestSettleAbortsOnEveryQuoteFailure(t *testing.T) {
	for _, quote := range []*programpb.Choice{
		{Status: programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE},
		{Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN},
		{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, Number: 404},
		{Value: []byte("<html>")}, {Value: []byte("{}")}, {}, newQuote(-1),
	} {
		runContract(t, "c-1", newContract(), quote).RequireAbort(settlement.CodeQuoteFailed, "fuel-price")
	}
}

func TestSettleComparesPayoutWithEscrow(t *testing.T) {
	contract := newContract()
	contract.Escrow = 135_000
	runContract(t, "c-1", contract, newQuote(150)).RequireCommit(settlement.Receipt{Payout: 135_000})
	contract.Escrow--
	runContract(t, "c-1", contract, newQuote(150)).RequireAbort(settlement.CodeEscrowExceeded, "134999")

	contract.Escrow, contract.Base, contract.FuelLitres = math.MaxInt64, math.MaxInt64-100, 1
	runContract(t, "c-1", contract, newQuote(100)).RequireCommit(settlement.Receipt{Payout: math.MaxInt64})
	runContract(t, "c-1", contract, newQuote(101)).RequireAbort(settlement.CodeEscrowExceeded)
	contract.Base, contract.FuelLitres = 0, 1<<57 // The product wraps around to 0.
	runContract(t, "c-1", contract, newQuote(128)).RequireAbort(settlement.CodeEscrowExceeded)
}

func TestDepositCreditsAccount(t *testing.T) {
	x := executiontest.Start(t, programRuntime, "d-1", settlement.DepositProgram, map[string]any{"account": "a", "amount": 5})
	x.RequireCommit(struct{}{})
	requireEqual(t, formatEffects(x), "accounts[a]+5")
}

func TestInvalidInputIsRejectedWithItsField(t *testing.T) {
	oversized := strings.Repeat("x", 257)
	for program, invalidFields := range map[string]map[string]any{
		settlement.SettleProgram: {
			"shipper": "", "carrier": oversized, "lane": oversized, "voyage": oversized,
			"base": -1, "fuel_litres": -1, "escrow": uint64(math.MaxUint64), "escrow_amount": 1,
		},
		settlement.DepositProgram: {"account": "", "amount": -1},
	} {
		for field, value := range invalidFields {
			input := map[string]any{"shipper": "s", "carrier": "c"}
			if program == settlement.DepositProgram {
				input = map[string]any{"account": "a"}
			}
			input[field] = value
			result := programRuntime.Execute(&programpb.Task{Name: program, Input: executiontest.Encode(t, input)})
			if !strings.Contains(result.Rejection, field) || result.Step != nil {
				t.Errorf("%s with invalid %s: result is {%v}", program, field, result)
			}
		}
	}
}
