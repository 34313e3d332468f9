package server

import (
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// A diagnostic is text that a program did not address to its clients: a panic's value and stack, a worker's output,
// or the description of a diverged replay. It can hold any transaction's data, so only administrators get it.
//
// The history and deployed executables have diagnostics inside error messages. The node that answers a client
// therefore recognizes them by the abort code or by the text that precedes them.

const withheldSuffix = "; the details require the scope " + string(token.Administer)

// publicMessages replace the whole error message of an abort with these codes.
var publicMessages = map[string]string{
	abortcode.Panic:          "the program panicked",
	abortcode.ReplayMismatch: "a replay of the program differed from its record",
	abortcode.WorkerCrash:    "one step ended its worker",
}

const validationPanicMarker = "decoding or Validate panicked"

// diagnosticMarkers precede a diagnostic that extends to the end of any other message.
var diagnosticMarkers = []string{"; the transaction was held", validationPanicMarker, "one step ended its worker"}

func removeDiagnostic(message string) string {
	for _, marker := range diagnosticMarkers {
		if index := strings.Index(message, marker); index >= 0 {
			message = message[:index] + marker + withheldSuffix
		}
	}
	return message
}

// filterTransactions removes the diagnostics that the caller may not see. An element may be nil.
func (c *caller) filterTransactions(transactions ...*reprisev1.Transaction) {
	if c.scopes.AllowsAll(token.Administer) {
		return
	}
	for _, transaction := range transactions {
		if transaction == nil {
			continue
		}
		transaction.Diagnostic, transaction.ErrorMessage = "", removeDiagnostic(transaction.ErrorMessage)
		if message, exists := publicMessages[transaction.ErrorCode]; exists && !transaction.Expired {
			transaction.ErrorMessage = message + withheldSuffix
		}
	}
}

// filterWriteResults is filterTransactions for failed writes. It replaces an error instead of modifying it, because
// writes may share one. A denial quotes only the caller's own request.
func (c *caller) filterWriteResults(results []request.WriteResult) {
	if c.scopes.AllowsAll(token.Administer) {
		return
	}
	for index, result := range results {
		if result.Error != nil && result.Error.Code != request.PermissionDenied {
			filtered := *result.Error
			filtered.Message = removeDiagnostic(filtered.Message)
			results[index].Error = &filtered
		}
	}
}
