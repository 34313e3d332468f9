package endtoend

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestShutdownOfAMajorityLosesNoReply(t *testing.T) {
	t.Parallel()
	for name, stopsLeader := range map[string]bool{"all nodes": true, "all followers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			released := make(chan struct{})
			releaseReply := sync.OnceFunc(func() { close(released) })
			defer releaseReply()
			service := newScriptedService(map[string][]http.HandlerFunc{"payment": {
				func(response http.ResponseWriter, request *http.Request) {
					<-released
					newReplies(http.StatusOK)[0](response, request)
				},
			}})
			server := httptest.NewServer(service)
			t.Cleanup(server.Close)
			c := startProgramCluster(t, fetchProgramPath, localcluster.Config{
				Endpoints: map[string]topology.Endpoint{"once": {URL: server.URL, Timeout: topology.Duration(time.Minute)}},
			})
			c.startAll(newFetchCall("payment", "once", 0))
			c.waitForCondition("the request is in flight", func() bool { return len(service.getRequestTimes("payment")) > 0 })
			leader, err := c.nodes.FindLeader(c.ctx, 0)
			testkit.RequireNoError(t, err)
			var terminations errgroup.Group
			for _, id := range c.nodes.GetTopology().ListNodeIDs() {
				if stopsLeader || id != leader {
					terminations.Go(func() error { return c.nodes.Terminate(id) })
				}
			}
			time.AfterFunc(2*time.Second, releaseReply)
			testkit.RequireNoError(t, terminations.Wait())
			select {
			case <-released:
			default:
				t.Error("a majority has stopped while the request is in flight")
			}
			testkit.RequireNoError(t, c.nodes.Recover())
			c.checkFetchResult("payment", "price 7")
		})
	}
}
