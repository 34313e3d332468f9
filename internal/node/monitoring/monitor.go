package monitoring

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
)

const (
	// loopWaitLimit is how long a report waits for the loop before it uses the previous state.
	loopWaitLimit = 400 * time.Millisecond
	// The disk usage is measured at most once per diskInterval, and a report waits diskWaitLimit for it.
	diskInterval  = 10 * time.Second
	diskWaitLimit = 100 * time.Millisecond
)

// Config configures a Monitor.
type Config struct {
	Self          platform.NodeID
	DataDirectory string
	// ReadReport returns the result of Replica.GetReport, or of NewStartingReport. It may block indefinitely.
	ReadReport func() *reprisev1.NodeReport
}

// Monitor measures one node. It outlives the replica instances, and is safe for concurrent use.
type Monitor struct {
	// Statistics belongs in the configuration of each replica instance.
	Statistics *replica.Statistics

	config      Config
	version     string
	startTime   time.Time
	instruments instruments
	loop        probe[*reprisev1.NodeReport]
	disk        probe[*reprisev1.DiskUsage]
}

// New returns a Monitor. It has goroutines only while it reads a value for a request.
func New(config Config) *Monitor {
	m := &Monitor{
		Statistics: replica.NewStatistics(), config: config, version: buildinfo.GetVersion(), startTime: time.Now(),
		instruments: newInstruments(),
	}
	m.loop.read, m.loop.last = config.ReadReport, NewStartingReport(consensus.RoleStarting, "")
	m.loop.getWaitLimit = func(*reprisev1.NodeReport, time.Duration) (time.Duration, bool) { return loopWaitLimit, true }
	m.disk.read = func() *reprisev1.DiskUsage { return measureDiskUsage(config.DataDirectory) }
	m.disk.getWaitLimit = func(_ *reprisev1.DiskUsage, age time.Duration) (time.Duration, bool) {
		return diskWaitLimit, age >= diskInterval
	}
	return m
}

// NewStartingReport returns the report of a node that has no replica instance at present.
func NewStartingReport(role consensus.Role, reason string) *reprisev1.NodeReport {
	return &reprisev1.NodeReport{State: &reprisev1.ReplicaState{
		Role: role.String(), Reason: reason, UnreadyCause: "the replica is starting",
	}}
}

// getReplicaReport returns the replica's part of the report. If loopDelay is positive, the loop has not answered
// for that long, and the report is its previous one, marked as not ready.
func (m *Monitor) getReplicaReport() (report *reprisev1.NodeReport, loopDelay time.Duration) {
	shared, loopDelay := m.loop.getValue()
	report = &reprisev1.NodeReport{State: proto.CloneOf(shared.State), StateHashes: shared.StateHashes}
	if loopDelay > 0 {
		report.State.Serving, report.State.UnreadyCause = false, describeLoopDelay(loopDelay)
	}
	return report, loopDelay
}

func describeLoopDelay(delay time.Duration) string {
	return fmt.Sprintf("the event loop has not responded for %v", delay.Round(time.Millisecond))
}

// getReport is like getReplicaReport, and adds what the process knows. It also returns the counts behind the report.
func (m *Monitor) getReport() (report *reprisev1.NodeReport, counts replica.Counts, loopDelay time.Duration) {
	report, loopDelay = m.getReplicaReport()
	report.State.Version, report.State.StartTimeMicros = m.version, m.startTime.UnixMicro()
	report.State.Disk, _ = m.disk.getValue()
	counts = m.Statistics.GetCounts()
	report.Activity = replicaapi.NewActivity(counts)
	return report, counts, loopDelay
}
