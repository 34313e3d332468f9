package reprisetest_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestLostReplyWaitsForAResolution(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) { return doubler.Fetch(tx, 1) })
	var failure error
	mock := reprisetest.MockEndpoint(c, doubler, func(int) (int, error) { return 2, failure })
	startUnresolved := func(id string, err error) (*reprisetest.Transaction, reprisetest.UnresolvedRequest) {
		failure = err
		transaction := c.Start(id, "p", nil)
		requests := transaction.ListUnresolvedRequests()
		if len(requests) != 1 || requests[0].Body != "1" || requests[0].Cause == "" {
			t.Fatalf("the unresolved requests of %s are %+v, expected one", id, requests)
		}
		return transaction, requests[0]
	}
	paid, request := startUnresolved("paid", reprise.ErrOutcomeUnknown)
	request.Resolve(7, nil)
	paid.RequireCommit(7)

	declined, request := startUnresolved("declined", &reprise.StatusError{StatusCode: 502})
	request.Resolve(nil, &reprise.StatusError{StatusCode: 402})
	requireText(t, declined.RequireAbort("fetch_failed"), "402")

	unknown, request := startUnresolved("unknown", reprise.ErrInvalidSignature)
	request.Resolve(nil, reprise.ErrOutcomeUnknown)
	unknown.RequireAbort("outcome_unknown")

	resent, request := startUnresolved("resent", reprise.ErrOutcomeUnknown)
	failure = nil
	request.Send()
	resent.RequireCommit(2)
	if len(mock.Requests) != 5 {
		t.Errorf("the mock has got %d requests, expected 5", len(mock.Requests))
	}
}

func TestLostReplyOfAReadOnlyEndpointIsAFailure(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) { return doubler.Fetch(tx, 1) })
	reprisetest.MockReadOnlyEndpoint(c, doubler, func(int) (int, error) { return 0, reprise.ErrOutcomeUnknown })
	c.Start("quote", "p", nil).RequireAbort("fetch_failed")
}

func TestReplyIsCheckedAsTheTypeOfItsOwnFetch(t *testing.T) {
	notices, texts := reprise.NewEndpoint[int, struct{}]("mixed"), reprise.NewEndpoint[int, string]("mixed")
	numbers := reprise.NewEndpoint[int, int]("mixed")
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		_, noticeErr := notices.Fetch(tx, 1)
		_, textErr := texts.Fetch(tx, 2)
		number, err := numbers.Fetch(tx, 3)
		return number, errors.Join(noticeErr, textErr, err)
	})
	reprisetest.MockEndpoint(c, texts, func(int) (string, error) { return "paid", nil })
	transaction := c.Start("payment", "p", nil)
	requests := transaction.ListUnresolvedRequests()
	if len(requests) != 1 || requests[0].Body != "3" {
		t.Fatalf("the unresolved requests are %+v, expected the third", requests)
	}
	requests[0].Resolve(7, nil)
	transaction.RequireCommit(7)
}

func TestCommitListsTheRequestWhoseReplyWasUndecodable(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (bool, error) {
		tx.AllowAbort()
		_, firstErr := apiWithJSON.WithPath(`"paid"`).Fetch(tx, 1)
		_, secondErr := apiWithJSON.WithPath("7").Fetch(tx, 1)
		return errors.Is(secondErr, reprise.ErrUndecodableReply), firstErr
	})
	mock := reprisetest.MockService(c, "api", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, request.URL.Path[1:])
	}))
	transaction := c.Start("x", "p", nil)
	transaction.RequireCommit(true)
	sent := transaction.Wait().SentRequests
	if len(sent) != 1 || sent[0].HasReply || sent[0].IdempotencyKey != mock.Requests[1].Header.Get("Idempotency-Key") {
		t.Errorf("the commit lists %+v, expected the second request without a reply", sent)
	}
}
