package soak

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/diskusage"
)

const (
	samplesPerInterval = 20
	minSampleInterval  = 500 * trace.Millisecond
	scrapeTimeout      = time.Second
	// minAvailableDiskBytes ends a run while there is still room for its report.
	minAvailableDiskBytes = 1 << 30
)

// Resource names a quantity that is measured on each node.
type Resource string

// The resources.
const (
	nodeMemory       Resource = "node_resident_bytes"
	workerMemory     Resource = "worker_resident_bytes"
	stateSize        Resource = "state_bytes"
	openTransactions Resource = "open_transactions"
	goroutines       Resource = "goroutines"
	openFiles        Resource = "open_files"
	logSize          Resource = "log_bytes"
	snapshotSize     Resource = "snapshot_bytes"
	dataSize         Resource = "data_bytes"
	historySize      Resource = "history_bytes"
)

var (
	resourcesByMetric = map[string]Resource{
		"reprise_state_bytes": stateSize, "reprise_open_transactions": openTransactions, "go_goroutines": goroutines, "process_open_fds": openFiles,
	}
	resourcesByDirectory = map[string]Resource{"consensus/log": logSize, "consensus/snapshots": snapshotSize, "data": dataSize, "history": historySize}
)

// Statistic describes the samples of one resource. Each sample is the value of one node at one time.
type Statistic struct {
	Mean        float64 `json:"mean"`
	Max         float64 `json:"max"`
	SampleCount int     `json:"samples"`
}

// Statistics has an entry for each resource that has a sample.
type Statistics map[Resource]Statistic

func (s Statistics) addSamples(values map[Resource]float64) {
	for resource, value := range values {
		old := s[resource]
		s[resource] = Statistic{old.Mean + (value-old.Mean)/float64(old.SampleCount+1), max(old.Max, value), old.SampleCount + 1}
	}
}

// Resources covers the nodes that were running and had a complete replica when they were sampled.
type Resources struct {
	AllNodes Statistics `json:"all_nodes"`
	// UnrestartedNodes covers the group whose processes no fault ends. It is empty if there is only one group.
	UnrestartedNodes Statistics `json:"unrestarted_nodes"`
}

// sampler measures the nodes at a fixed period.
type sampler struct {
	cluster *localcluster.Cluster
	clock   trace.Clock
	config  *Config
}

// sampleInterval runs until the end of the interval that starts at startAt. It fails if the disk is nearly full.
func (s *sampler) sampleInterval(ctx context.Context, startAt trace.Time) (Resources, error) {
	interval := trace.NewTime(s.config.Interval)
	period, endAt := max(interval/samplesPerInterval, minSampleInterval), startAt+interval
	resources := Resources{Statistics{}, Statistics{}}
	var mutex sync.Mutex
	for at := startAt + period/2; at < endAt && s.clock.SleepUntil(ctx, at); at = max(at+period, s.clock.GetTime()) {
		err := checkAvailableDisk(s.config.OutputDirectory)
		if err != nil {
			return resources, err
		}
		var measurements sync.WaitGroup
		for id, usage := range s.cluster.GetUsage().Nodes {
			measurements.Go(func() {
				values, isMeasured := s.measureNode(ctx, id, usage)
				if !isMeasured {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				resources.AllNodes.addSamples(values)
				if id.Group >= s.config.getRestartableGroupCount() {
					resources.UnrestartedNodes.addSamples(values)
				}
			})
		}
		measurements.Wait()
	}
	return resources, context.Cause(ctx)
}

// measureNode skips a node that is down, paused or catching up, whose sizes say nothing about the trend.
func (s *sampler) measureNode(ctx context.Context, id platform.NodeID, usage localcluster.Usage) (values map[Resource]float64, isMeasured bool) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	status, err := s.cluster.GetNodeStatus(ctx, id)
	if err != nil || !status.HistoryComplete || status.Role != "follower" && !status.Serving {
		return nil, false
	}
	values = map[Resource]float64{nodeMemory: float64(usage.ResidentBytes - usage.WorkerResidentBytes), workerMemory: float64(usage.WorkerResidentBytes)}
	if s.scrapeMetrics(ctx, id, values) != nil {
		return nil, false
	}
	for directory, resource := range resourcesByDirectory {
		values[resource] = float64(sumFileSizes(filepath.Join(s.cluster.GetPaths(id).DataDirectory, directory)))
	}
	return values, true
}

// scrapeMetrics adds the gauges of resourcesByMetric to values.
func (s *sampler) scrapeMetrics(ctx context.Context, id platform.NodeID, values map[Resource]float64) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.cluster.GetBaseURL(id)+"/metrics", nil)
	if err != nil {
		return err
	}
	response, err := s.cluster.GetHTTPClient().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		series, value, _ := strings.Cut(lines.Text(), " ")
		name, _, _ := strings.Cut(series, "{")
		if resource, found := resourcesByMetric[name]; found {
			values[resource], err = strconv.ParseFloat(value, 64)
			if err != nil {
				return err
			}
		}
	}
	return lines.Err()
}

// sumFileSizes ignores errors, because the node deletes files during the walk.
func sumFileSizes(directory string) (totalBytes int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if information, err := entry.Info(); err == nil {
				totalBytes += information.Size()
			}
		}
		return nil
	})
	return totalBytes
}

func checkAvailableDisk(directory string) error {
	_, availableBytes, err := diskusage.MeasureFileSystem(directory)
	if err != nil {
		return fmt.Errorf("measure the file system of %s: %w", directory, err)
	}
	if availableBytes < minAvailableDiskBytes {
		return fmt.Errorf("the file system of %s has %d bytes available; the minimum is %d", directory, availableBytes, minAvailableDiskBytes)
	}
	return nil
}
