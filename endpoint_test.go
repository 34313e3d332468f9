package reprise_test

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

var notifications = reprise.NewEndpoint[int, struct{}]("notifications")

func TestReplyIsDecodedByTheRulesUnderWhichItWasRecorded(t *testing.T) {
	const undecodable = "undecodable_reply"
	for _, test := range []struct {
		body     string
		isStrict bool
		// expected holds the error codes for the reply types order and struct{}.
		expected []string
	}{
		{"", false, []string{"", ""}},
		{"", true, []string{undecodable, ""}},
		{"null", false, []string{"", ""}},
		{"null", true, []string{undecodable, ""}},
		{"OK", false, []string{undecodable, undecodable}},
		{"OK", true, []string{undecodable, ""}},
	} {
		x := startProgram(t, func(tx *reprise.Tx) (any, error) {
			_, orderErr := supplier.Fetch(tx, nil)
			_, notificationErr := notifications.Fetch(tx, 0)
			return []string{reprise.GetErrorCode(orderErr), reprise.GetErrorCode(notificationErr)}, nil
		})
		x.Answer(0, &programpb.Choice{Number: 200, Value: []byte(test.body), StrictBody: test.isStrict})
		x.Answer(1, &programpb.Choice{Number: 200, Value: []byte(test.body), StrictBody: test.isStrict})
		x.RequireCommit(test.expected)
	}
}

func TestFetchTimeoutWithoutAFetchStateIsAnUnknownOutcome(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		_, err := supplier.WithTimeout(time.Second).Fetch(tx, nil)
		return reprise.GetErrorCode(err), nil
	})
	requireEqual(t, x.Operations[0].Timeout, time.Second.Microseconds())
	x.Answer(0, newTimeout())
	x.RequireCommit("outcome_unknown")
}
