package endtoend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

var buildGrowthProgram = newSharedBuild("./testdata/growth", "")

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

type growthHarness struct {
	orderingHarness
	// diskBytes is the size that requireFreeDisks assumes.
	diskBytes int64
}

func startGrowthCluster(t *testing.T, config localcluster.Config) growthHarness {
	t.Helper()
	c := startProgramCluster(t, buildGrowthProgram(t), config)
	h := newHarness(t)
	h.cluster, h.client, c.ctx = c.nodes, c.client, h.ctx
	return growthHarness{orderingHarness{inspectionHarness: inspectionHarness{h, c}}, smallDiskBytes}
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

// isRefused reports whether the group refuses one of messages, which the client repeats for a second.
func (h growthHarness) isRefused(messages ...client.Message) bool {
	return errors.Is(h.sendForASecond(messages...), client.ErrOverloaded)
}

func (h growthHarness) sendForASecond(messages ...client.Message) error {
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	results := make([]error, len(messages))
	var senders sync.WaitGroup
	for index, message := range messages {
		senders.Go(func() { _, results[index] = h.client.Send(ctx, message) })
	}
	senders.Wait()
	return errors.Join(results...)
}
