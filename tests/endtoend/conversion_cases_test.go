package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

func (h conversionHarness) requireResult(id string, expected any) {
	h.Helper()
	var result any
	h.requireNoError(h.requireOutcome(id, "").Result.Decode(&result))
	if fmt.Sprint(result) != fmt.Sprint(expected) {
		h.Fatalf("%s has the result %v, expected %v", id, result, expected)
	}
}

func TestConversionWithoutAMajorityHashKeepsServing(t *testing.T) {
	t.Parallel()
	h := startEarlierCluster(t, previousrelease.Version4, localcluster.Config{GroupCount: 1}, "orders")
	h.startTransaction("before", "access", orderAccess{Key: "key", Length: 10})
	h.requireResult("before", 0)
	setPrefix := h.restartWithConverterPrefix()
	setPrefix(`printProcessID() { "$@" >/dev/null && printf 'f006%012x\n' $$; }; printProcessID`)
	h.requireCommand(false, "the results differ", "cluster", "upgrade", "--to=6")
	h.startTransaction("aborted", "access", orderAccess{Key: "key", Length: 20})
	h.requireResult("aborted", 10)
	setPrefix("")
	h.requireCommand(true, "Format version 6 is active", "cluster", "upgrade", "--to=6")
	h.startTransaction("converted", "access", orderAccess{Key: "key"})
	h.requireResult("converted", 20)
}

func TestMessageOfTheFirstReleasePrecedesEveryWaitAfterTheConversion(t *testing.T) {
	t.Parallel()
	h := startEarlierCluster(t, previousrelease.Version2, localcluster.Config{GroupCount: 1}, "ordering")
	sendProof := func(sender string) {
		_, err := h.client.Send(h.ctx, client.Message{ID: "proof", Name: "proofs", Key: []string{"key"}, Sender: sender})
		h.requireNoError(err)
	}
	sendProof("earlier")
	h.restartAllNodes()
	h.requireCommand(true, "Format version 6 is active", "cluster", "upgrade", "--to=6")
	sendProof("later")
	h.startTransaction("polls", "receive", map[string]any{"Keys": []string{"key", "key", "key"}, "Timeout": time.Microsecond})
	h.requireResult("polls", "earlier,later,timeout")
}

// The steps are those of "Requests in flight" in docs/upgrade.md.
func TestDrainedRequestOfAnEarlierReleaseKeepsItsReply(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]previousrelease.Release{"first": previousrelease.Version2, "second": previousrelease.Version3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			mayReply := make(chan struct{})
			allowReply := sync.OnceFunc(func() { close(mayReply) })
			bank := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				requestCount.Add(1)
				<-mayReply
				_, _ = io.WriteString(writer, `"paid"`)
			}))
			defer bank.Close()
			defer allowReply()
			endpoints := map[string]topology.Endpoint{"bank": {URL: bank.URL, Timeout: topology.Duration(time.Minute)}}
			h := startEarlierCluster(t, release, localcluster.Config{GroupCount: 1, Endpoints: endpoints}, "paidorders")
			runEarlierCommand := func(arguments ...string) string {
				output, err := exec.CommandContext(h.ctx, h.previousPath, append(arguments, "--address", h.cluster.GetClientAddresses()[0])...).Output()
				h.requireNoError(err)
				return string(output)
			}
			isListed := func() bool {
				return strings.Contains(runEarlierCommand("tx", "list", "--status=open", "--waits-for=fetch"), "payment")
			}
			h.startTransaction("payment", "pay", "carrier")
			h.waitUntil("the request is in flight and listed", func() bool { return requestCount.Load() > 0 && isListed() })
			deployments, err := h.client.ListDeployments(h.ctx)
			h.requireNoError(err)
			runEarlierCommand("deployment", "pause", deployments[0].Id)
			allowReply()
			h.waitUntil("the reply is logged", func() bool { return !isListed() })

			h.restartAllNodes()
			h.requireCommand(true, "Format version 6 is active", "cluster", "upgrade", "--to=6")
			h.requireCommand(true, "", "deployment", "resume", deployments[0].Id)
			h.requireResult("payment", true)
			if count := requestCount.Load(); count != 1 {
				t.Errorf("the bank has received %d requests, expected 1", count)
			}
		})
	}
}
