package endtoend

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The empty reply of gatedBank does not decode, and only the source permits the abort that follows.
func TestMigrationDoesNotRemoveAllowAbortDuringAPayment(t *testing.T) {
	t.Parallel()
	bank := &gatedBank{repliesOpen: make(chan struct{})}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	h := startCluster(t, localcluster.Config{
		GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: server.URL, Timeout: topology.Duration(time.Minute)}},
	})
	defer close(bank.repliesOpen)
	h.deployAllowingVariant()
	h.startTransaction("payment", "pay-for-receipt", nil)
	bank.waitForKey(h, "payment")
	h.requireCommand(false, "a request with effects is in flight", "deploy", "./testdata/aborts", "--migrate")
}

func (h *harness) deployAllowingVariant() (deploymentID string) {
	allowing := buildAbortsVariant(h.T, "allowing")
	h.requireCommand(true, "", "deploy", allowing)
	executable, err := os.ReadFile(allowing)
	h.requireNoError(err)
	return fmt.Sprintf("%x", sha256.Sum256(executable))
}

func TestMigrationDoesNotRemoveAllowAbortBeforeAnUnusableReplyIsRead(t *testing.T) {
	t.Parallel()
	isPaused, scripts := make(chan struct{}), map[string][]http.HandlerFunc{}
	for id, reply := range map[string]http.HandlerFunc{
		"valid": newReply(http.StatusOK, "7"), "undecodable": newReply(http.StatusOK, `"text"`),
		"lost": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		scripts[id] = []http.HandlerFunc{newGatedReply(isPaused, reply)}
	}
	bank := newScriptedService(scripts)
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	h := startCluster(t, localcluster.Config{
		GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: server.URL, Timeout: topology.Duration(time.Minute)}},
	})
	allowingID := h.deployAllowingVariant()
	for id := range scripts {
		h.startTransaction(id, "pay-for-receipt", nil)
		h.waitUntil("the bank has the request of "+id, func() bool { return len(bank.getRequestTimes(id)) > 0 })
	}
	h.requireCommand(true, "", "deployment", "pause", allowingID)
	close(isPaused)
	for id := range scripts {
		h.waitUntil("the answer of "+id+" is recorded", func() bool {
			description, err := h.client.DescribeTransaction(h.ctx, id)
			return err == nil && len(description.Choices) > 0
		})
	}
	h.requireCommand(false, "would get the lost or undecodable reply", "deploy", "./testdata/aborts", "--migrate")
	h.requireOutcome("valid", "")
	for _, id := range []string{"undecodable", "lost"} {
		found, err := h.client.Lookup(h.ctx, id)
		h.requireNoError(err)
		if found[0].Status != client.StatusOpen {
			t.Errorf("%s has ended with the code %q, expected it to stay on the paused deployment", id, found[0].ErrorCode)
		}
	}
}

func TestMigrationKeepsTheEmptyReplyType(t *testing.T) {
	t.Parallel()
	job, isHeld := newReply(http.StatusAccepted, `{"receipt":"job"}`, "Location", "/jobs/1"), make(chan struct{})
	bank := newScriptedService(map[string][]http.HandlerFunc{
		"pending": newReplies(http.StatusTooManyRequests), "recorded": {job},
		"unread": {newGatedReply(isHeld, job)},
	})
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	c := startProgramCluster(t, "./testdata/aborts", localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		"bank": {URL: server.URL, Timeout: topology.Duration(time.Minute)},
	}})
	c.startAll(client.StartRequest{ID: "unread", Program: "pay-beside-panic"})
	c.waitForCondition("the bank has the request", func() bool { return len(bank.getRequestTimes("unread")) > 0 })
	c.sendAll(client.Message{ID: "panic", Name: "amounts", Key: []string{"panic"}, Payload: 1})
	c.waitForEndOrHold("unread")
	close(isHeld)
	c.waitForCondition("the reply is recorded", func() bool {
		description, err := c.client.DescribeTransaction(c.ctx, "unread")
		return err == nil && strings.Contains(description.String(), "receipt")
	})
	for id, expectedWait := range map[string]string{"pending": "bank", "recorded": "amounts"} {
		c.startAll(client.StartRequest{ID: id, Program: "pay-and-wait"})
		c.waitForCondition(id+" waits", func() bool {
			description, err := c.client.DescribeTransaction(c.ctx, id)
			return err == nil && len(description.Waits) == 1 && strings.Contains(description.Waits[0].Description, expectedWait)
		})
	}
	typed := buildAbortsVariant(t, "typed")
	for _, expectedText := range []string{"(fetch) has the reply type struct{}", "differently: it had the reply type struct{}", "but it had the reply type struct{}"} {
		c.requireCommand(false, expectedText, "deploy", typed, "--migrate")
	}
}

func buildAbortsVariant(t *testing.T, variant string) (path string) {
	return buildExecutable(t, "testdata/aborts", "-X main.variant="+variant)
}

// The source's check of the reply lasts until its worker's limit. If the reply precedes the migration all the same, the source
// exhausts its worker on it, which holds the transaction too.
func TestMigrationDuringTheCheckOfAReplyRepeatsThatCheck(t *testing.T) {
	t.Parallel()
	isDeployed := make(chan struct{})
	bank := newScriptedService(map[string][]http.HandlerFunc{"payment": {newGatedReply(isDeployed, newReply(http.StatusOK, "7"))}})
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	executable, err := os.ReadFile(buildAbortsVariant(t, "typed"))
	testkit.RequireNoError(t, err)
	c := startProgramCluster(t, "./testdata/aborts", localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		"bank": {URL: server.URL, Timeout: topology.Duration(time.Minute)},
	}})
	c.startAll(client.StartRequest{ID: "payment", Program: "pay-for-checked-receipt"})
	c.waitForCondition("the bank has the request", func() bool { return len(bank.getRequestTimes("payment")) > 0 })
	_, err = c.client.Deploy(c.ctx, executable)
	testkit.RequireNoError(t, err)
	close(isDeployed)
	time.Sleep(100 * time.Millisecond) // The check begins meanwhile.
	_, err = c.client.Migrate(c.ctx, fmt.Sprintf("%x", sha256.Sum256(executable)), client.MigrateOptions{})
	testkit.RequireNoError(t, err)
	if payment := c.waitForEndOrHold("payment"); payment.Status != client.StatusOpen {
		t.Errorf("the payment has ended with the code %q, expected a hold", payment.ErrorCode)
	}
}

// newGatedReply calls reply once isOpen is closed.
func newGatedReply(isOpen <-chan struct{}, reply http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		select {
		case <-isOpen:
			reply(response, request)
		case <-request.Context().Done():
		}
	}
}
