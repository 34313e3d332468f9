package endtoend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestOnlyAdministratorsReceiveDiagnostics(t *testing.T) {
	t.Parallel()
	const confidentialText = "confidential balance"
	h := startCluster(t, localcluster.Config{Secure: true})
	h.deployResultPrograms("")
	administratorToken, _ := h.createToken("operator", "--scope=administer")
	serviceToken, _ := h.createToken("service",
		"--scope=read", "--scope=start", "--scope=send:sender=*", "--scope=metrics")
	// One node leads, and the others forward under their own certificates.
	requireWithheld := func(method, body string, expectedStatus int) {
		t.Helper()
		for _, node := range h.cluster.GetTopology().ListNodeIDs() {
			h.requireAnswer(node, administratorToken, servicePath+method, body, expectedStatus, confidentialText)
			status, answer := h.callWithToken(node, serviceToken, servicePath+method, body)
			hasDiagnostic := strings.Contains(answer, confidentialText) || strings.Contains(answer, "main.go")
			if status != expectedStatus || hasDiagnostic {
				t.Errorf("node %v answers %s %s with %d %s, expected no diagnostic", node, method, body, status, answer)
			}
		}
	}

	const rejectedStart = `{"id":"rejected","program":"fail","input":{"Kind":"validation_panic"}}`
	requireWithheld("Start", rejectedStart, http.StatusBadRequest)
	requireWithheld("Submit", `{"starts":[`+rejectedStart+`],"cancellations":[{"id":"denied"}]}`, http.StatusOK)
	for _, kind := range []string{"validation_panic", "validation_crash"} {
		message := fmt.Sprintf(`{"id":"m","name":"failures","key":"k","payload":{"Kind":%q}}`, kind)
		requireWithheld("Send", message, http.StatusBadRequest)
	}

	h.startTransaction("hold", "fail", plannedFailure{"hold"})
	h.waitUntil("the transaction is held", func() bool {
		found, err := h.client.Lookup(h.ctx, "hold")
		return err == nil && found[0].Held
	})
	requireWithheld("Lookup", `{"ids":["hold"]}`, http.StatusOK)
	_, err := h.client.Cancel(h.ctx, "hold")
	h.requireNoError(err)
	_, err = h.client.Start(h.ctx, client.StartRequest{
		ID: "deadline", Program: "fail", Input: plannedFailure{"hold"}, Deadline: time.Millisecond,
	})
	h.requireNoError(err)
	for _, kind := range []string{"panic", "crash", "mismatch"} {
		h.startTransaction(kind, "fail", plannedFailure{kind})
	}
	for id, code := range map[string]string{
		"hold": "cancelled", "deadline": "deadline", "panic": "panic",
		"crash": "worker_crash", "mismatch": "replay_mismatch",
	} {
		h.requireOutcome(id, code)
		requireWithheld("Wait", fmt.Sprintf(`{"id":%q}`, id), http.StatusOK)
		requireWithheld("Lookup", fmt.Sprintf(`{"ids":[%q],"include_audit":true}`, id), http.StatusOK)
	}

	h.startTransaction("parent", "fail", plannedFailure{"parent"})
	followUpID := h.requireOutcome("parent", "panic").FollowUpID
	h.requireOutcome(followUpID, "")
	for _, token := range []string{administratorToken, serviceToken} {
		found, err := h.connectWithToken(token).LookupWithAudit(h.ctx, followUpID)
		h.requireNoError(err)
		if record := string(found[0].Audit.GetRecord()); strings.Contains(record, confidentialText) != (token == administratorToken) {
			t.Errorf("the follow-up's record is %q, expected its parent's panic only for an administrator", record)
		}
	}

	// A program's own error is addressed to its clients, and an empty one is not an expired one.
	consumer := h.connectWithToken(serviceToken)
	for kind, expectedMessage := range map[string]string{"error": "the lane is closed", "empty_error": ""} {
		h.startTransaction(kind, "fail", plannedFailure{kind})
		outcome, err := consumer.Wait(h.ctx, kind)
		if err != nil || outcome.ErrorMessage != expectedMessage || outcome.Expired || outcome.Audit != nil {
			t.Errorf("the outcome is %+v with error %v, expected only the message %q", outcome, err, expectedMessage)
		}
	}
	h.commitAwards("last")
	for _, includeAudit := range []bool{false, true} {
		outcomes, _ := h.streamUntil(consumer, client.WatchOptions{IncludeAudit: includeAudit}, "last")
		for _, outcome := range outcomes {
			text := outcome.ErrorMessage + string(outcome.Audit.GetRecord())
			// The completion of "mismatch" is the error that the program itself returned on the leader.
			if outcome.ID != "mismatch" {
				text += string(outcome.Audit.GetCompletion())
			}
			if strings.Contains(text, confidentialText) || outcome.Expired || (outcome.Audit != nil) != includeAudit {
				t.Errorf("the stream with IncludeAudit = %t has %+v", includeAudit, outcome)
			}
		}
	}
	for _, node := range h.cluster.GetTopology().ListNodeIDs() {
		for path, body := range map[string]string{adminPath + "GetNodeStatus": "{}", "/metrics": ""} {
			status, answer := h.callWithToken(node, serviceToken, path, body)
			if status != http.StatusOK || strings.Contains(answer, confidentialText) {
				t.Errorf("node %v answers %s with %d %s, expected no diagnostic", node, path, status, answer)
			}
		}
	}
}
