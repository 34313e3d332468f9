package audit

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var (
	programRuntime = execution.NewRuntime(settlement.Programs...)
	privateKey     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	contract       = settlement.Contract{Shipper: "s", Carrier: "c", Lane: "lane", Base: 100, FuelLitres: 2, Escrow: 500}
)

// newSettledFile returns the file of a contract with a signed price of 10.
func newSettledFile(t testing.TB) *File {
	x := executiontest.Start(t, programRuntime, "c-1", settlement.SettleProgram, contract)
	x.Answer(0, &programpb.Choice{})
	x.Answer(1, &programpb.Choice{Sender: "c", MessageId: "p-1"})
	reply := []byte(`{"price":10}`)
	message := signing.AppendSignedMessage(nil, signing.NewIdempotencyKey("cluster", "c-1", 2, 0), x.Operations[2].Body, reply)
	x.Answer(2, &programpb.Choice{Number: 200, Value: reply, Signature: ed25519.Sign(privateKey, message)})
	return newCommittedFile(t, x)
}

// A node marks such a reply for an SDK that would take null as zero.
func TestSignedReplyThatWasMarkedUndecodableNeedsNoHash(t *testing.T) {
	x := executiontest.Start(t, programRuntime, "c-1", settlement.SettleProgram, contract)
	x.Answer(0, &programpb.Choice{})
	x.Answer(1, &programpb.Choice{Sender: "c", MessageId: "p-1"})
	reply := []byte(`{"price":null}`)
	message := signing.AppendSignedMessage(nil, signing.NewIdempotencyKey("cluster", "c-1", 2, 0), x.Operations[2].Body, reply)
	x.Answer(2, &programpb.Choice{
		Number: 200, Value: append([]byte(payload.InexactReplyPrefix), reply...), SignedBody: reply, Detail: "null", Signature: ed25519.Sign(privateKey, message),
	})
	verifier, err := signing.NewVerifier([]string{base64.StdEncoding.EncodeToString(privateKey.Public().(ed25519.PublicKey))})
	testkit.RequireNoError(t, err)
	checks, err := Verify(newCommittedFile(t, x), func(task *programpb.Task) (*programpb.TaskResult, error) { return programRuntime.Execute(task), nil },
		Trust{Verifiers: map[string]*signing.Verifier{settlement.FuelPriceEndpoint: verifier}})
	testkit.RequireNoError(t, err)
	if last := checks[len(checks)-1]; last.Name != "signature" || last.Failed {
		t.Errorf("the last check is %q, expected a valid signature", last)
	}
}

func newCommittedFile(t testing.TB, x *executiontest.Transaction) *File {
	task := x.Tasks[len(x.Tasks)-1]
	file, err := NewFile("cluster", client.Transaction{ID: "c-1", Status: client.StatusCommitted, Audit: &reprisev1.Audit{
		Program: task.Name, Deployment: "00", Input: apipayload.New(task.Input), Record: task.Record, Completion: x.LastStep.Completion,
	}})
	testkit.RequireNoError(t, err)
	file.Hash = file.computeHash()
	return file
}

// forgeFile edits a file, and recomputes everything that needs no key.
func forgeFile(t *testing.T, file *File, edit func(*programpb.Record, *programpb.Completion)) {
	record, completion, err := file.decodeFields()
	testkit.RequireNoError(t, err)
	edit(record, completion)
	file.Record, file.Completion = wire.Encode(record), wire.Encode(completion)
	record, completion, _ = file.decodeFields()
	file.Hash, file.Summary = file.computeHash(), buildSummary(file.Input, record, completion)
}

func TestVerifyReportsEachTampering(t *testing.T) {
	verifier, err := signing.NewVerifier([]string{base64.StdEncoding.EncodeToString(privateKey.Public().(ed25519.PublicKey))})
	testkit.RequireNoError(t, err)
	forgeInput := func(edit func(*settlement.Contract)) func(*File, *Trust) {
		return func(file *File, _ *Trust) {
			changed := contract
			edit(&changed)
			file.Input = executiontest.Encode(t, changed)
			forgeFile(t, file, func(*programpb.Record, *programpb.Completion) {})
		}
	}
	forge := func(edit func(*programpb.Record, *programpb.Completion)) func(*File, *Trust) {
		return func(file *File, _ *Trust) { forgeFile(t, file, edit) }
	}
	for name, test := range map[string]struct {
		edit func(*File, *Trust)
		// expectedChecks lists the names of the failed checks.
		expectedChecks, expectedText string
	}{
		"nothing": {func(*File, *Trust) {}, "", `commits with the result {"payout":120}`},
		"record bytes": {func(f *File, _ *Trust) { f.Record = bytes.Replace(f.Record, []byte("p-1"), []byte("p-2"), 1) },
			"hash summary", `the record has ` + "`" + `operation 1 (select): ok, case 0, message "p-2"`},
		"truncated record": {func(f *File, _ *Trust) { f.Record = f.Record[:5] }, "hash encoding", "record does not decode"},
		"summary":          {func(f *File, _ *Trust) { f.Summary.Effects = f.Summary.Effects[:1] }, "summary", "summary.effects has no element 1"},
		"outcome":          {func(f *File, _ *Trust) { f.Outcome = Outcome{Status: client.StatusAborted, ErrorCode: "quote_failed"} }, "outcome", "but the program commits"},
		"cluster":          {func(f *File, _ *Trust) { f.ClusterID = "other" }, "signature", "no given key signed"},
		"stage":            {func(f *File, _ *Trust) { f.TransactionID = client.GetStageID(f.TransactionID, 1) }, "stage", "but this outcome has the ID"},
		"trusted hash":     {func(_ *File, trust *Trust) { trust.Hash = "ab" }, "hash", "the trusted hash is ab"},
		"no key":           {func(_ *File, trust *Trust) { trust.Verifiers = nil }, "signature", "pass --public-key fuel-price=BASE64"},
		"unsigned":         {func(_ *File, trust *Trust) { *trust = Trust{UnsignedEndpoints: []string{"fuel-price"}} }, "", "declared unsigned"},
		"escrow": {forgeInput(func(c *settlement.Contract) { c.Escrow = 501 }),
			"replay signature", "the program requests a reservation of 501"},
		"base": {forgeInput(func(c *settlement.Contract) { c.Base = 101 }), "replay", `but the replay has effect 0: add 121 to counter accounts["c"]`},
		"effect": {forge(func(_ *programpb.Record, c *programpb.Completion) { c.Effects[0].Delta++ }),
			"replay", "the file has effect 0: add 121"},
		"last choice": {forge(func(r *programpb.Record, _ *programpb.Completion) { r.Choices = r.Choices[:2] }), "replay", "has not ended after all 2 choices"},
		"signature":   {forge(func(r *programpb.Record, _ *programpb.Completion) { r.Choices[2].Signature = nil }), "signature", "has no signature"},
		"reply with matching effects": {forge(func(r *programpb.Record, c *programpb.Completion) {
			r.Choices[2].Value = []byte(`{"price":11}`)
			c.Effects[0].Delta, c.Effects[1].Delta, c.Result = 122, -122, executiontest.Encode(t, settlement.Receipt{Payout: 122})
		}), "signature", `no given key signed the reply {"price":11}`},
		"cancelled while waiting": {func(f *File, _ *Trust) {
			f.Outcome = Outcome{Status: client.StatusAborted, ErrorCode: "cancelled"}
			forgeFile(t, f, func(r *programpb.Record, c *programpb.Completion) { r.Choices = r.Choices[:1]; c.Reset() })
		}, "", "before its program ended"},
	} {
		file, trust := newSettledFile(t), Trust{Verifiers: map[string]*signing.Verifier{settlement.FuelPriceEndpoint: verifier}}
		test.edit(file, &trust)
		file, err := ReadFile(bytes.NewReader(file.Encode()))
		testkit.RequireNoError(t, err)
		checks, err := Verify(file, func(task *programpb.Task) (*programpb.TaskResult, error) { return programRuntime.Execute(task), nil }, trust)
		testkit.RequireNoError(t, err)
		var failedNames []string
		for _, check := range checks {
			if check.Failed {
				failedNames = append(failedNames, check.Name)
			}
		}
		if strings.Join(failedNames, " ") != test.expectedChecks || !strings.Contains(fmt.Sprint(checks), test.expectedText) {
			t.Errorf("%s: checks are %v, expected failures of %q and the text %q", name, checks, test.expectedChecks, test.expectedText)
		}
	}
}

// The service's signature is the same for every value of the header, so it cannot show which price was requested.
func TestSignatureProvesNoReplyToARequestWithHeaders(t *testing.T) {
	prices := reprise.NewEndpoint[struct{}, int]("prices")
	runtime := execution.NewRuntime(reprise.NewProgram("quote", func(tx *reprise.Tx, currency string) (int, error) {
		return prices.WithHeader("X-Currency", currency).Fetch(tx, struct{}{})
	}))
	verifier, err := signing.NewVerifier([]string{base64.StdEncoding.EncodeToString(privateKey.Public().(ed25519.PublicKey))})
	testkit.RequireNoError(t, err)
	x := executiontest.Start(t, runtime, "c-1", "quote", "EUR")
	signedRequest := httprequest.Request{Headers: httprequest.NewHeaders(map[string]string{"X-Currency": "JPY"}), Body: []byte("{}")}
	message := signing.AppendSignedMessage(nil, signing.NewIdempotencyKey("cluster", "c-1", 0, 0), signedRequest.Encode(), []byte("1500"))
	x.Answer(0, &programpb.Choice{Number: 200, Value: []byte("1500"), Signature: ed25519.Sign(privateKey, message)})
	file := newCommittedFile(t, x)
	for _, trustedHash := range []string{"", file.Hash} {
		checks, err := Verify(file, func(task *programpb.Task) (*programpb.TaskResult, error) { return runtime.Execute(task), nil },
			Trust{Hash: trustedHash, Verifiers: map[string]*signing.Verifier{"prices": verifier}})
		testkit.RequireNoError(t, err)
		if hasFailed := slices.ContainsFunc(checks, func(check Check) bool { return check.Failed }); hasFailed != (trustedHash == "") {
			t.Errorf("the checks with the trusted hash %q are %v, expected a failure only without one", trustedHash, checks)
		}
	}
}

func TestReadFileNamesTheCause(t *testing.T) {
	text := string(newSettledFile(t).Encode())
	_, err := ReadFile(strings.NewReader("\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")))
	testkit.RequireNoError(t, err)
	for invalid, expected := range map[string]string{
		text[:100]: "not a file of 'reprise export'",
		"{}":       `expected "reprise-audit" version 1`,
		strings.Replace(text, `"version": 1`, `"version": 2, "added": 1`, 1): "version 2, expected",
		strings.Replace(text, `"hash"`, `"hash": "", "hash"`, 1):             "duplicate",
		strings.Replace(text, `"hash"`, `"Hash"`, 1):                         "unknown",
	} {
		if _, err := ReadFile(strings.NewReader(invalid)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzReadFile(f *testing.F) {
	f.Add(newSettledFile(f).Encode())
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := ReadFile(bytes.NewReader(text)); err == nil {
			_, err = ReadFile(bytes.NewReader(file.Encode()))
			testkit.RequireNoError(t, err)
		}
	})
}

// FuzzVerify requires that each check is one line, and that no other payout passes all checks under the trusted key.
func FuzzVerify(f *testing.F) {
	original := newSettledFile(f)
	verifier, err := signing.NewVerifier([]string{base64.StdEncoding.EncodeToString(privateKey.Public().(ed25519.PublicKey))})
	testkit.RequireNoError(f, err)
	f.Add(original.Record, original.Completion)
	f.Fuzz(func(t *testing.T, encodedRecord, encodedCompletion []byte) {
		file := *original
		file.Record, file.Completion = encodedRecord, encodedCompletion
		record, completion, err := file.decodeFields()
		if err == nil {
			file.Hash, file.Summary = file.computeHash(), buildSummary(file.Input, record, completion)
		}
		checks, err := Verify(&file, func(task *programpb.Task) (*programpb.TaskResult, error) { return programRuntime.Execute(task), nil },
			Trust{Verifiers: map[string]*signing.Verifier{settlement.FuelPriceEndpoint: verifier}})
		testkit.RequireNoError(t, err)
		hasPassed := true
		for _, check := range checks {
			hasPassed = hasPassed && !check.Failed
			if strings.ContainsAny(check.String(), "\r\n\x1b") {
				t.Fatalf("check %q has a control character", check)
			}
		}
		if hasPassed && !bytes.Equal(file.Completion, original.Completion) {
			t.Fatalf("another completion passed: %v", checks)
		}
	})
}
