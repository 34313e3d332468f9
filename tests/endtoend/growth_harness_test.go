package endtoend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

var buildGrowthProgram = newSharedBuild("growth", "./testdata/growth", "")

// growthJob mirrors the input of testdata/growth.
type growthJob struct {
	Subscribe, Receive     []string
	Send, Report, Publish  string
	ByteCount, RepeatCount int
	ChildCount             int
	Fetches, Stores        bool
	Child                  *growthJob
	Padding                []byte
	TTL                    time.Duration
}

type growthHarness struct{ orderingHarness }

func startGrowthCluster(t *testing.T, config localcluster.Config) growthHarness {
	t.Helper()
	c := startProgramCluster(t, buildGrowthProgram(t), config)
	h := &harness{T: t, cluster: c.nodes, client: c.client}
	var cancel func()
	h.ctx, cancel = context.WithTimeout(c.ctx, 50*time.Second)
	c.ctx = h.ctx
	t.Cleanup(cancel)
	return growthHarness{orderingHarness{inspectionHarness: inspectionHarness{h, c}}}
}

func newJob(id string, job growthJob) client.StartRequest {
	return client.StartRequest{ID: id, Program: "job", Input: job}
}

func newDocument(id, name, key string, byteCount int) client.Message {
	document := make([]byte, byteCount)
	_, _ = rand.Read(document) // It never fails.
	return client.Message{ID: id, Name: name, Key: []string{key}, Payload: document}
}

// getGauge returns the largest value of a metric among the nodes of group.
func (h growthHarness) getGauge(group int, name string) (value int) {
	h.Helper()
	for slot := range platform.GroupSize {
		_, metrics := h.getNodePage(platform.NodeID{Group: group, Slot: slot}, "/metrics")
		value = max(value, int(findGauge(metrics, name)))
	}
	return value
}

// waitForLimit returns once the step of id waits at a limit whose description has text. It calls checkBound meanwhile.
func (h growthHarness) waitForLimit(id, text string, checkBound func()) {
	h.Helper()
	h.waitUntil(fmt.Sprintf("%s waits for %q", id, text), func() bool {
		checkBound()
		description, err := h.client.DescribeTransaction(h.ctx, id)
		return err == nil && regexp.MustCompile("capacity for its next step.*"+text).MatchString(description.String())
	})
	checkBound()
}

// isRefused sends message, which the client repeats for a second.
func (h growthHarness) isRefused(message client.Message) bool {
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	_, err := h.client.Send(ctx, message)
	return errors.Is(err, client.ErrOverloaded)
}
