package server

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
)

func TestTentativeStateAndAlarmsRequireInspect(t *testing.T) {
	for _, action := range []token.Action{token.Read, token.Metrics, token.Backup, token.Inspect, token.Administer} {
		origin, mayInspect := &caller{scopes: token.Scopes{{Action: action}}}, action == token.Inspect || action == token.Administer
		held := &reprisev1.Transaction{Status: reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN, Diagnostic: "panic: balance is 5"}
		origin.filterTransactions(held, nil)
		status := origin.filterStatus(&reprisev1.NodeStatus{Serving: true, Reason: "c-1", Alarms: []string{"c-1"}, OpenTransactionCount: 1})
		if (held.Diagnostic != "") != mayInspect || (status.Reason != "") != mayInspect || (len(status.Alarms) > 0) != mayInspect ||
			(status.OpenTransactionCount == 0) != (action == token.Read || action == token.Backup) || !status.Serving {
			t.Errorf("scope %s sees %v and %v", action, held, status)
		}
	}
}

func TestContextWithoutCallerHasNoScope(t *testing.T) {
	if getCaller(t.Context()).checkLookup(false, "c-1") == nil {
		t.Fatal("a look-up without a caller is allowed")
	}
}
