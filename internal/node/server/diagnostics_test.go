package server

import (
	"bytes"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

var readingCaller = &caller{scopes: token.Scopes{{Action: token.Read}}}

func TestProgramErrorThatResemblesADiagnosticIsUnchanged(t *testing.T) {
	for _, code := range []string{abortcode.ProgramError, "customs"} {
		for _, message := range []string{
			"customs; the transaction was held after Rotterdam", "one step ended its worker with a fine",
		} {
			transaction := &reprisev1.Transaction{ErrorCode: code, ErrorMessage: message}
			readingCaller.filterTransactions(transaction)
			if transaction.ErrorMessage != message {
				t.Errorf("code %s: the message is %q, expected %q", code, transaction.ErrorMessage, message)
			}
		}
	}
}

func TestRecordWithAPanicValueIsWithheld(t *testing.T) {
	const text = validationPanicMarker + ": confidential"
	for isVisible, choice := range map[bool]*programpb.Choice{
		false: {Rejection: &programpb.Rejection{Reason: text}}, true: {Value: []byte(text)},
	} {
		record := wire.Encode(&programpb.Record{Choices: []*programpb.Choice{choice}})
		transaction := &reprisev1.Transaction{Audit: &reprisev1.Audit{Record: record}}
		readingCaller.filterTransactions(transaction)
		if bytes.Contains(transaction.Audit.Record, []byte(text)) != isVisible {
			t.Errorf("the record of %v is %q, expected it to be visible: %t", choice, transaction.Audit.Record, isVisible)
		}
	}
}

func TestCompletionWithAPanicValueIsWithheld(t *testing.T) {
	const text = validationPanicMarker + ": confidential"
	for isVisible, completion := range map[bool]*programpb.Completion{
		false: {ErrorCode: abortcode.InvalidArgument, ErrorMessage: text}, true: {Result: []byte(text)},
	} {
		transaction := &reprisev1.Transaction{Audit: &reprisev1.Audit{Completion: wire.Encode(completion)}}
		readingCaller.filterTransactions(transaction)
		if bytes.Contains(transaction.Audit.Completion, []byte(text)) != isVisible {
			t.Errorf("the completion is %q, expected it to be visible: %t", transaction.Audit.Completion, isVisible)
		}
	}
}
