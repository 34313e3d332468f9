package localcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/gendry-freight/reprise/internal/platform"
)

var heapAllocPattern = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// MeasureLiveHeap makes each node collect its garbage, and returns the sum of their heaps. The nodes need --enable-profiling.
// Resident memory also has up to 384 MiB of garbage per node, depending on the recent load.
func (c *Cluster) MeasureLiveHeap(ctx context.Context) (byteCount int64, err error) {
	for _, node := range c.listNodes() {
		nodeBytes, err := c.measureNodeHeap(ctx, node.id)
		if err != nil {
			return 0, fmt.Errorf("measure the heap of node %s: %w", node.id, err)
		}
		byteCount += nodeBytes
	}
	return byteCount, nil
}

func (c *Cluster) measureNodeHeap(ctx context.Context, id platform.NodeID) (int64, error) {
	var profile []byte
	for range 2 { // The content of a sync.Pool outlasts one collection.
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.GetBaseURL(id)+"/debug/pprof/heap?gc=1&debug=1", nil)
		if err != nil {
			return 0, err
		}
		response, err := c.httpClient.Do(request)
		if err != nil {
			return 0, err
		}
		profile, err = io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			return 0, err
		}
	}
	match := heapAllocPattern.FindSubmatch(profile)
	if match == nil {
		return 0, fmt.Errorf("the answer %.100q is no heap profile", profile)
	}
	return strconv.ParseInt(string(match[1]), 10, 64)
}
