package audit

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Trust is what the auditor knows from other sources than the file.
type Trust struct {
	// Verifiers holds the keys of each endpoint by its name.
	Verifiers map[string]*signing.Verifier
	// UnsignedEndpoints need no verifier. A reply of any other endpoint without one fails, so that
	// removing a signature does not pass.
	UnsignedEndpoints []string
	// Hash, unless empty, is the transaction hash in hexadecimal.
	Hash string
	// Outcome, unless empty, has the form of Outcome.FormatStatus. The hash does not cover it.
	Outcome string
}

// Check is the result of one check.
type Check struct {
	Name, Detail string
	Failed       bool
}

// String returns one line. It escapes control characters, which a file could use to forge other lines.
func (c Check) String() string {
	status := "ok"
	if c.Failed {
		status = "FAILED"
	}
	return fmt.Sprintf("%-7s %-11s %s", status, c.Name, programtext.EscapeText(c.Detail))
}

// Executor runs one task of the file's deployment.
type Executor func(*programpb.Task) (*programpb.TaskResult, error)

type verification struct {
	file       *File
	trust      Trust
	record     *programpb.Record
	completion *programpb.Completion
	// operations holds the requests of the replay by their ID.
	operations []*programpb.Operation
	checks     []Check
}

func (v *verification) addCheck(name string, passed bool, format string, arguments ...any) {
	v.checks = append(v.checks, Check{Name: name, Detail: fmt.Sprintf(format, arguments...), Failed: !passed})
}

// Verify runs every check, also after one has failed. An error means that execute could not run.
func Verify(file *File, execute Executor, trust Trust) ([]Check, error) {
	v := &verification{file: file, trust: trust}
	v.checkHash()
	var err error
	v.record, v.completion, err = file.decodeFields()
	if err != nil {
		v.addCheck("encoding", false, "%v", err)
		return v.checks, nil
	}
	v.checkSummary()
	v.checkOutcome()
	v.checkStage()
	if err := v.checkReplay(execute); err != nil {
		return nil, err
	}
	v.checkSignatures()
	v.checkSentRequests()
	return v.checks, nil
}

func (f *File) computeHash() string {
	digest, _ := hex.DecodeString(f.Deployment) // An invalid deployment gives another hash.
	hash := engine.HashTransaction(engine.HashExecution(digest, keyspace.TrimStage(f.TransactionID), f.Program, f.Input, f.Record), f.Completion)
	return hex.EncodeToString(hash[:])
}

func (v *verification) checkHash() {
	switch hash := v.file.computeHash(); {
	case hash != v.file.Hash:
		v.addCheck("hash", false, "the content has the hash %s, but the file states %s", hash, v.file.Hash)
	case v.trust.Hash != "" && !strings.EqualFold(hash, strings.TrimSpace(v.trust.Hash)):
		v.addCheck("hash", false, "the content has the hash %s, but the trusted hash is %s", hash, v.trust.Hash)
	case v.trust.Hash != "":
		v.addCheck("hash", true, "%s, which is the trusted hash", hash)
	default:
		v.addCheck("hash", true, "%s", hash)
	}
}

func (v *verification) checkSummary() {
	stated, actual := v.file.Summary, buildSummary(v.file.Input, v.record, v.completion)
	for _, field := range []struct {
		name, source   string
		stated, actual []string
	}{
		{"input", "input", []string{stated.Input}, []string{actual.Input}},
		{"choices", "record", stated.Choices, actual.Choices},
		{"ending", "completion", []string{stated.Ending}, []string{actual.Ending}},
		{"effects", "completion", stated.Effects, actual.Effects},
	} {
		for index := range max(len(field.stated), len(field.actual)) {
			if statedText, actualText := formatElement(field.stated, index), formatElement(field.actual, index); statedText != actualText {
				v.addCheck("summary", false, "summary.%s has %s, but the %s has %s", field.name, statedText, field.source, actualText)
				return
			}
		}
	}
	v.addCheck("summary", true, "it matches the input, %d choices and %d effects", len(actual.Choices), len(actual.Effects))
}

func formatElement(elements []string, index int) string {
	if index >= len(elements) {
		return fmt.Sprintf("no element %d", index)
	}
	return "`" + elements[index] + "`"
}

// clusterAbortCodes can end a transaction whatever its program returns.
var clusterAbortCodes = []string{
	abortcode.Deadline, abortcode.Cancelled, abortcode.Overflow, abortcode.ReplayMismatch, abortcode.InvalidArgument,
	abortcode.LimitExceeded, abortcode.CPULimit, abortcode.MemoryLimit, abortcode.StackOverflow, abortcode.WorkerCrash,
	abortcode.StartConflict, abortcode.Terminated,
}

func (v *verification) checkOutcome() {
	switch outcome, trusted := v.file.Outcome, strings.TrimSpace(v.trust.Outcome); {
	case v.trust.Outcome != "" && !strings.EqualFold(trusted, outcome.FormatStatus()):
		v.addCheck("outcome", false, "the file states %s, but the trusted outcome is %s", outcome.FormatStatus(), trusted)
	case outcome.Status == client.StatusCommitted && outcome.ErrorCode == "" && v.completion != nil && v.completion.ErrorCode == "":
		v.addCheck("outcome", true, "committed")
	case outcome.Status == client.StatusAborted && outcome.ErrorCode != "" && outcome.ErrorCode == v.completion.GetErrorCode():
		v.addCheck("outcome", true, "the program aborted with %s", outcome.ErrorCode)
	case outcome.Status == client.StatusAborted && slices.Contains(clusterAbortCodes, outcome.ErrorCode):
		v.addCheck("outcome", true, "the cluster aborted with %s, which the hash does not cover", outcome.ErrorCode)
	case outcome.Status == client.StatusAborted && (outcome.ErrorCode == abortcode.Panic || outcome.ErrorCode == abortcode.ProgramError) && v.completion == nil:
		v.addCheck("outcome", true, "the cluster aborted with %s after a hold, which the hash does not cover", outcome.ErrorCode)
	default:
		v.addCheck("outcome", false, "status is %q with error_code %q, but the program %s",
			outcome.Status, outcome.ErrorCode, buildSummary(nil, &programpb.Record{}, v.completion).Ending)
	}
}

// checkStage compares the part of the ID that the hash omits with the record and the completion. It reports only a failure.
func (v *verification) checkStage() {
	var expectedStage uint32
	isContinuation := func(effect *programpb.Effect) bool { return effect.Kind == programpb.EffectKind_EFFECT_KIND_CONTINUE }
	if v.file.Outcome.Status == client.StatusCommitted && slices.ContainsFunc(v.completion.GetEffects(), isContinuation) {
		expectedStage = engine.FindStageStart(v.file.Record).GetCommittedStageCount() + 1
	}
	expectedID := keyspace.TrimStage(v.file.TransactionID)
	if expectedStage > 0 {
		expectedID = keyspace.NewStageID(expectedID, expectedStage)
	}
	if v.file.TransactionID != expectedID {
		v.addCheck("stage", false, "transaction_id is %q, but this outcome has the ID %q", v.file.TransactionID, expectedID)
	}
}

// listLoggedFetches returns Task.LoggedFetches, with which the replay reports the bodies that were signed.
func listLoggedFetches(record *programpb.Record) (fetches []*programpb.LoggedFetch) {
	for _, choice := range record.Choices {
		if choice.Kind == programpb.OperationKind_OPERATION_KIND_FETCH && choice.FetchId == 0 {
			fetches = append(fetches, &programpb.LoggedFetch{Operation: choice.Operation, Digest: choice.Digest})
		}
	}
	slices.SortFunc(fetches, func(a, b *programpb.LoggedFetch) int { return cmp.Compare(a.Operation, b.Operation) })
	return fetches
}

// appendMarkers appends the markers among laterChoices to record. A marker can follow the choice that it concerns.
// Without that of a rejection, a deployment to which the transaction migrated later might accept the message.
func appendMarkers(record []byte, laterChoices []*programpb.Choice) []byte {
	for _, choice := range laterChoices {
		if choice.IsMarker() {
			record = protocol.AppendElement(record, choice)
		}
	}
	return record
}

func (v *verification) findOperation(choice *programpb.Choice) *programpb.Operation {
	if choice.IsMarker() || int64(choice.Operation) >= int64(len(v.operations)) {
		return nil
	}
	return v.operations[choice.Operation]
}

func (v *verification) addMismatch(choiceIndex int, completion *programpb.Completion) {
	detail := completion.ErrorMessage
	if choiceIndex >= 0 {
		if operation := v.findOperation(v.record.Choices[choiceIndex]); operation != nil {
			detail += "; the program requests " + programtext.FormatOperation(operation)
		}
	}
	v.addCheck("replay", false, "%s", detail)
}

func (v *verification) compareEnding(step *programpb.Step, replayed *programpb.Completion) {
	switch {
	case v.completion == nil:
		v.addCheck("replay", true, "all %d choices match; the cluster aborted the transaction before its program ended", len(v.record.Choices))
	case len(step.Completion) == 0:
		v.addCheck("replay", false, "the program has not ended after all %d choices, but the completion %s", len(v.record.Choices), programtext.FormatEnding(v.completion))
	case !bytes.Equal(step.Completion, v.file.Completion) && bytes.Equal(step.Completion, wire.Encode(v.completion)):
		v.addCheck("replay", false, "the completion is not canonically encoded")
	case !bytes.Equal(step.Completion, v.file.Completion):
		statedText, replayedText := programtext.FindDifference(v.completion, replayed)
		v.addCheck("replay", false, "the file %s, but the replay %s", statedText, replayedText)
	default:
		v.addCheck("replay", true, "all %d choices and %d effects match, and the program %s", len(v.record.Choices), len(replayed.Effects), programtext.FormatEnding(replayed))
	}
}

func (v *verification) checkSignatures() {
	for index, choice := range v.record.Choices {
		if choice.Kind != programpb.OperationKind_OPERATION_KIND_FETCH {
			continue
		}
		request := v.findOperation(choice)
		if request.GetKind() != choice.Kind {
			v.addCheck("signature", false, "choice %d: the replay made no request for this reply", index)
			continue
		}
		subject := fmt.Sprintf("choice %d, %s", index, programtext.FormatOperation(request))
		key := engine.GetChoiceKey(clusterid.GetOrigin(v.file.ClusterID), keyspace.TrimStage(v.file.TransactionID), choice)
		signedBody := choice.Value
		if len(choice.SignedBody) > 0 {
			signedBody = choice.SignedBody
		}
		message := signing.AppendSignedMessage(nil, key, request.Body, signedBody)
		switch verifier := v.trust.Verifiers[request.Endpoint]; {
		case choice.IsFromOperator:
			v.checkOperatorAnswer(subject, request.Endpoint, choice)
		case choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK:
			v.addCheck("signature", true, "%s: the fetch failed, and endpoints do not sign failures", subject)
		case verifier == nil && slices.Contains(v.trust.UnsignedEndpoints, request.Endpoint):
			v.addCheck("signature", true, "%s: not checked, because the endpoint is declared unsigned", subject)
		case verifier == nil:
			v.addCheck("signature", false, "%s: pass --public-key %s=BASE64, or --unsigned %[2]s", subject, request.Endpoint)
		case len(choice.Signature) == 0:
			v.addCheck("signature", false, "%s: the record has no signature", subject)
		case !verifier.Verify(message, choice.Signature):
			v.addCheck("signature", false, "%s: no given key signed the reply %s for this request, transaction and cluster", subject, choice.Value)
		case choice.Detail != "" && string(choice.Value) == payload.InexactReplyPrefix+string(signedBody):
			v.addCheck("signature", true, "%s: %s, which the program could not decode", subject, signedBody)
		case !bytes.Equal(bytes.TrimPrefix(signedBody, []byte("\uFEFF")), bytes.TrimPrefix(choice.Value, []byte("\uFEFF"))):
			v.checkUnsignedValue(subject, "converted to UTF-8 from the signed bytes", choice)
		case httprequest.Decode(request.Body).ReadsResponse:
			v.checkUnsignedValue(subject, "read with its unsigned status and headers", choice)
		case len(httprequest.Decode(request.Body).Headers) > 0:
			v.checkUnsignedValue(subject, "requested with unsigned headers", choice)
		default:
			v.addCheck("signature", true, "%s: %s", subject, choice.Value)
		}
	}
}

// checkSentRequests requires that the replay issues each request that the outcome lists, with the same key.
func (v *verification) checkSentRequests() {
	for _, sent := range v.file.Outcome.SentRequests {
		request := v.findOperation(&programpb.Choice{Operation: sent.Operation})
		if request.GetKind() == programpb.OperationKind_OPERATION_KIND_FETCH && request.Endpoint == cmp.Or(sent.Endpoint, request.Endpoint) &&
			v.isKeyOfRequest(sent.IdempotencyKey, request) {
			v.addCheck("request", true, "endpoint %s may have processed %s under the key %s", request.Endpoint, httprequest.Format(request.Body), sent.IdempotencyKey)
		} else {
			v.addCheck("request", false, "the replay sends no request to endpoint %s under the key %s", sent.Endpoint, sent.IdempotencyKey)
		}
	}
}

// maxKeyReplacementCount bounds the search of isKeyOfRequest. Each replacement takes a lossy restore.
const maxKeyReplacementCount = 64

// isKeyOfRequest reports whether key is the first idempotency key of request, or one that replaces it after a restore.
func (v *verification) isKeyOfRequest(key string, request *programpb.Operation) bool {
	for count := range uint32(maxKeyReplacementCount + 1) {
		// A transaction that started without fetch IDs derives its keys from the operation.
		for _, fetchID := range []uint64{request.FetchId, 0} {
			choice := &programpb.Choice{Operation: request.Id, FetchId: fetchID, Digest: request.Digest, KeyHasDigest: count > 0, KeyReplacementCount: count}
			if key == engine.GetChoiceKey(clusterid.GetOrigin(v.file.ClusterID), keyspace.TrimStage(v.file.TransactionID), choice) {
				return true
			}
		}
	}
	return false
}

func (v *verification) checkOperatorAnswer(subject, endpoint string, choice *programpb.Choice) {
	origin := programtext.FormatOperator(choice)
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK || slices.Contains(v.trust.UnsignedEndpoints, endpoint) {
		v.addCheck("signature", true, "%s: %s, %s: %s", subject, programtext.FormatEnum(choice.Status), origin, choice.Value)
	} else {
		v.checkUnsignedValue(subject, origin, choice)
	}
}

// checkUnsignedValue requires a trusted hash for a reply that no signature covers, because anyone can write it into a file.
func (v *verification) checkUnsignedValue(subject, origin string, choice *programpb.Choice) {
	if v.trust.Hash == "" {
		v.addCheck("signature", false, "%s: the reply %s was %s, which only the trusted hash proves; pass --hash", subject, choice.Value, origin)
	} else {
		v.addCheck("signature", true, "%s: %s: %s", subject, origin, choice.Value)
	}
}
