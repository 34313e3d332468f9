package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// overloadedCluster imitates a node that forwards to two groups. Group 0 works on a limited number of starts at a time.
// Group 1 has the IDs that contain "blocked", and refuses them until group 0 has accepted all others. The ID
// "postponed" gets a retry delay beyond the timeout of its call.
type overloadedCluster struct {
	t *testing.T

	mutex                                    sync.Mutex
	retryTimes                               map[string]time.Time
	activeCount, acceptedCount, refusalCount int
}

// newOverloadedCluster fails t if a retry is early, or if there are more than 1.5 refusals per accepted start.
func newOverloadedCluster(t *testing.T) *overloadedCluster {
	c := &overloadedCluster{t: t, retryTimes: map[string]time.Time{}}
	t.Cleanup(func() {
		if 2*c.refusalCount > 3*c.acceptedCount {
			t.Errorf("%d starts had %d refusals, expected at most 1.5 each", c.acceptedCount, c.refusalCount)
		}
	})
	return c
}

func (c *overloadedCluster) submitStarts(writer http.ResponseWriter, body []byte) {
	const pacedCount, maxActiveCount, serviceTime = 4000, 200, 20 * time.Millisecond
	var batch struct{ Starts []struct{ ID string } }
	if err := json.Unmarshal(body, &batch); err != nil {
		c.t.Error(err)
	}
	results, acceptedCount := make([]string, len(batch.Starts)), 0
	c.mutex.Lock()
	for index, start := range batch.Starts {
		if time.Now().Before(c.retryTimes[start.ID]) {
			c.t.Errorf("%s was retried before its retry_after_ms", start.ID)
		}
		group, retryAfter := 0, 5*time.Millisecond
		switch {
		case start.ID == "postponed":
			retryAfter = time.Hour
		case strings.Contains(start.ID, "blocked") && c.acceptedCount < pacedCount:
			group, retryAfter = 1, 200*time.Millisecond
		case c.activeCount < maxActiveCount:
			results[index], c.activeCount, acceptedCount = `{"duplicate":false}`, c.activeCount+1, acceptedCount+1
			continue
		}
		c.refusalCount, c.retryTimes[start.ID] = c.refusalCount+1, time.Now().Add(retryAfter)
		results[index] = fmt.Sprintf(`{"duplicate":false,"error":{"code":"overloaded","scope":"class","refusing_group":%d,"retry_after_ms":%d}}`,
			group, retryAfter.Milliseconds())
	}
	c.mutex.Unlock()
	if acceptedCount > 0 {
		time.Sleep(serviceTime)
		c.mutex.Lock()
		c.activeCount, c.acceptedCount = c.activeCount-acceptedCount, c.acceptedCount+acceptedCount
		c.mutex.Unlock()
	}
	fmt.Fprintf(writer, `{"starts":[%s]}`, strings.Join(results, ","))
}
