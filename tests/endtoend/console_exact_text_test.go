package endtoend

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/node/console"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// openMockTransaction opens the page of a transaction that has description and inputJSON.
func openMockTransaction(t *testing.T, description *reprisev1.TransactionDescription, inputJSON string) *browser {
	b := startBrowser(t)
	description.Summary = &reprisev1.TransactionSummary{Id: "c", Status: reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED}
	text, err := server.EncodeJSON(description)
	testkit.RequireNoError(t, err)
	text = append(text[:bytes.LastIndexByte(text, '}')], `,"input":`+inputJSON+"}"...)
	mux := http.NewServeMux()
	mux.Handle(console.Path, console.NewHandler())
	mux.HandleFunc(reprisev1connect.InspectionServiceDescribeTransactionProcedure, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write(text)
	})
	mock := httptest.NewServer(mux)
	t.Cleanup(mock.Close)
	runAction(b, chromedp.Navigate(mock.URL+console.Path+"#/transaction?id=c"))
	return b
}

func TestConsoleKeepsTheDigitsOfNumbers(t *testing.T) {
	t.Parallel()
	b := openMockTransaction(t, &reprisev1.TransactionDescription{}, "[99999999999999.99,1.000000000000000001,19.90,1e400,-0,9007199254740993,19.5]")
	b.waitForTexts("pre", "99999999999999.99,", "1.000000000000000001,", "19.90,", "1e400,", "-0,", "9007199254740993,", "19.5")
}

func TestConsoleKeepsRepeatedSpaces(t *testing.T) {
	t.Parallel()
	b := openMockTransaction(t, &reprisev1.TransactionDescription{
		Waits: []*reprisev1.TransactionWait{{
			Kind:              reprisev1.WaitKind_WAIT_KIND_MESSAGE,
			Description:       "wait a  b",
			UnmatchedMessages: []*reprisev1.UnmatchedMessage{{Key: &reprisev1.ObjectKey{}, Reason: "reason a  b"}},
		}},
		Participants: []*reprisev1.ParticipantDescription{{Error: "hold a  b"}},
		Timeline:     []*reprisev1.TimelineEvent{{Kind: "start", Description: "event a  b"}},
		Effects:      []string{"effect a  b"},
	}, "null")
	// Unlike textContent, innerText has only the spaces that are rendered.
	b.waitForCondition(`["wait", "reason", "hold", "event", "effect"].every((name) => document.body.innerText.includes(name + " a  b"))`)
}
