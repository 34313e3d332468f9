package server

import (
	"bytes"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// A diagnostic is text that a program did not address to its clients: a panic's value and stack, a worker's output,
// or the description of a diverged replay. It can hold any transaction's data, so it requires the scope inspect.
//
// The history and deployed executables have diagnostics inside error messages. The node that answers a client
// therefore recognizes them by the abort code or by the text that precedes them.

const withheldSuffix = "; the details require the scope " + string(token.Inspect)

// publicMessages replace the whole error message of an abort with these codes.
var publicMessages = map[string]string{
	abortcode.Panic:          "the program panicked",
	abortcode.ReplayMismatch: "a replay of the program differed from its record",
	abortcode.WorkerCrash:    "one step ended its worker",
}

// engineCodes are the other codes with which a transaction can abort although its program has not returned an error.
var engineCodes = []string{
	abortcode.Deadline, abortcode.Cancelled, abortcode.Overflow, abortcode.InvalidArgument, abortcode.StartConflict,
	abortcode.LimitExceeded, abortcode.CPULimit, abortcode.StackOverflow, abortcode.MemoryLimit, abortcode.Terminated,
}

const validationPanicMarker = "decoding or Validate panicked"

// diagnosticMarker precedes a diagnostic that extends to the end of a message. Only its publicText is kept.
type diagnosticMarker struct{ publicText, continuation string }

var (
	// programMarkers apply to the codes of a program's own errors, which may wrap an error of the SDK.
	programMarkers = []diagnosticMarker{{validationPanicMarker, ": "}, {"; the transaction was held", " after panic: "}}
	// diagnosticMarkers can occur in any other message.
	diagnosticMarkers = []diagnosticMarker{
		{"; the transaction was held", " after "}, programMarkers[0], {"one step ended its worker", " with "},
	}
)

func removeDiagnostic(message string, markers []diagnosticMarker) string {
	for _, marker := range markers {
		if index := strings.Index(message, marker.publicText+marker.continuation); index >= 0 {
			message = message[:index] + marker.publicText + withheldSuffix
		}
	}
	return message
}

// getPublicMessage returns the error message of an abort with code, without its diagnostic.
func getPublicMessage(code, message string) string {
	if public, exists := publicMessages[code]; exists {
		return public + withheldSuffix
	} else if slices.Contains(engineCodes, code) {
		return removeDiagnostic(message, diagnosticMarkers)
	}
	return removeDiagnostic(message, programMarkers)
}

// hasRecordedDiagnostic reports whether an encoded Record has one as the reason for rejecting a message, or in the
// abort of a follow-up's parent.
func hasRecordedDiagnostic(encoded []byte) bool {
	var record programpb.Record
	return record.UnmarshalVTUnsafe(encoded) != nil || slices.ContainsFunc(record.Choices, func(choice *programpb.Choice) bool {
		if choice.Kind == programpb.OperationKind_OPERATION_KIND_PARENT_ABORT {
			var abort programpb.Abort
			return abort.UnmarshalVTUnsafe(choice.Value) != nil || getPublicMessage(abort.ErrorCode, abort.ErrorMessage) != abort.ErrorMessage
		}
		return strings.Contains(choice.GetRejection().GetReason(), validationPanicMarker)
	})
}

// hasPanicInError reports whether an encoded Completion has a panic's value in its error message.
func hasPanicInError(encoded []byte) bool {
	if !bytes.Contains(encoded, []byte(validationPanicMarker)) {
		return false
	}
	var completion programpb.Completion
	return completion.UnmarshalVT(encoded) != nil || strings.Contains(completion.ErrorMessage, validationPanicMarker)
}

// filterTransactions removes the diagnostics that the caller may not see. An element may be nil.
func (c *caller) filterTransactions(transactions ...*reprisev1.Transaction) {
	if c.scopes.AllowsAll(token.Inspect) {
		return
	}
	for _, transaction := range transactions {
		if transaction == nil {
			continue
		}
		transaction.Diagnostic = ""
		if !transaction.Expired {
			transaction.ErrorMessage = getPublicMessage(transaction.ErrorCode, transaction.ErrorMessage)
		}
		if hasRecordedDiagnostic(transaction.Audit.GetRecord()) {
			transaction.Audit.Record = nil // Its hash covers the diagnostic, so a part of it would be of no use.
		}
		if hasPanicInError(transaction.Audit.GetCompletion()) {
			transaction.Audit.Completion = nil
		}
	}
}

// filterWriteResults is filterTransactions for failed writes. It replaces an error instead of modifying it, because
// writes may share one. A denial quotes only the caller's own request.
func (c *caller) filterWriteResults(results []request.WriteResult) {
	if c.scopes.AllowsAll(token.Inspect) {
		return
	}
	for index, result := range results {
		if result.Error != nil && result.Error.Code != request.PermissionDenied {
			filtered := *result.Error
			filtered.Message = removeDiagnostic(filtered.Message, diagnosticMarkers)
			results[index].Error = &filtered
		}
	}
}
