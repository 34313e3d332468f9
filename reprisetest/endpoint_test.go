package reprisetest_test

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestMockReportsAnUncertainResultAsAnUnknownOutcome(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) { return doubler.WithTimeout(time.Hour).Fetch(tx, 1) })
	reprisetest.MockEndpoint(c, doubler, func(int) (int, error) { return 0, &reprise.StatusError{StatusCode: 502} })
	requireText(t, c.Start("gateway", "p", nil).RequireAbort("outcome_unknown"), "HTTP status 502")

	mock := reprisetest.MockEndpoint(c, doubler, func(int) (int, error) { return 2, nil })
	mock.Latency = time.Hour - time.Second
	c.Start("punctual", "p", nil).RequireCommit(2)
	mock.Latency = time.Hour + time.Second
	requireText(t, c.Start("late", "p", nil).RequireAbort("outcome_unknown"), "the timeout expired")
}
