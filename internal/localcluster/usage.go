package localcluster

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/diskusage"
)

const (
	// clockTick is the unit of CPU times in /proc.
	clockTick = 10 * time.Millisecond
	// forkedWithoutExecFlag is the kernel's PF_FORKNOEXEC.
	forkedWithoutExecFlag = 0x40
)

// Usage is the resource usage of nodes together with their workers.
type Usage struct {
	// CPUTime is user plus system time since Start, including processes that have exited. It never
	// decreases. Its resolution is 10 ms per process.
	CPUTime time.Duration
	// ResidentBytes excludes the pages of a node's mapped files, because its segments belong to the page cache.
	ResidentBytes int64
	// WorkerResidentBytes is the part of ResidentBytes that belongs to workers.
	WorkerResidentBytes int64
	// PeakResidentBytes adds up the kernel's high-water marks of a node and its live workers, and keeps
	// the highest sum that GetUsage or a kill has seen. It includes the pages of mapped files.
	PeakResidentBytes int64
	// mappedFileBytes is set by sumUsage, for its own process only.
	mappedFileBytes int64
}

// ClusterUsage holds the usage of each node and the sums over all nodes.
type ClusterUsage struct {
	Usage
	Nodes map[platform.NodeID]Usage
}

// GetUsage measures the nodes and their workers. It reads all of /proc, which takes milliseconds.
func (c *Cluster) GetUsage() ClusterUsage {
	table := readProcessTable()
	total := ClusterUsage{Nodes: make(map[platform.NodeID]Usage, len(c.listNodes()))}
	for _, node := range c.listNodes() {
		usage := node.sampleUsage(table)
		total.Nodes[node.id] = usage
		total.addUsage(usage)
	}
	return total
}

// MeasureDiskUsage returns the bytes that the data directories of all nodes occupy.
func (c *Cluster) MeasureDiskUsage() (byteCount int64) {
	for _, node := range c.listNodes() {
		byteCount += diskusage.MeasureDirectory(c.GetPaths(node.id).DataDirectory)
	}
	return byteCount
}

func (n *node) sampleUsage(table processTable) Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	usage := Usage{CPUTime: n.exitedCPUTime}
	if n.process != nil {
		sample := table.sumUsage(n.process.handle.Pid)
		n.process.cpuTime = max(n.process.cpuTime, sample.CPUTime)
		n.peakResidentBytes = max(n.peakResidentBytes, sample.PeakResidentBytes)
		usage.CPUTime += n.process.cpuTime
		usage.ResidentBytes, usage.WorkerResidentBytes = sample.ResidentBytes-sample.mappedFileBytes, sample.WorkerResidentBytes
	}
	usage.PeakResidentBytes = n.peakResidentBytes
	return usage
}

// processTable maps a process ID to its children. Its readers skip a process that cannot be read,
// which means that it has exited.
type processTable map[int][]procfs.ProcStat

func readProcessTable() processTable {
	table := processTable{}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			table[stat.PPID] = append(table[stat.PPID], stat)
		}
	}
	return table
}

func (t processTable) getDescendants(processID int) []procfs.ProcStat {
	var descendants []procfs.ProcStat
	for _, child := range t[processID] {
		descendants = append(append(descendants, child), t.getDescendants(child.PID)...)
	}
	return descendants
}

// sumUsage reads a process before its children, so a child that is reaped meanwhile is not counted twice.
func (t processTable) sumUsage(processID int) Usage {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}
	}
	stat, _ := process.Stat()
	status, _ := process.NewStatus()
	usage := Usage{
		CPUTime:           time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * clockTick,
		ResidentBytes:     int64(status.VmRSS),
		mappedFileBytes:   int64(status.RssFile),
		PeakResidentBytes: int64(status.VmHWM),
	}
	for _, child := range t[processID] {
		// A child between vfork and exec reports its parent's memory.
		if child.Flags&forkedWithoutExecFlag == 0 {
			usage.addUsage(t.sumUsage(child.PID))
		}
	}
	usage.WorkerResidentBytes = usage.ResidentBytes - int64(status.VmRSS)
	return usage
}

func (u *Usage) addUsage(other Usage) {
	u.CPUTime += other.CPUTime
	u.ResidentBytes += other.ResidentBytes
	u.WorkerResidentBytes += other.WorkerResidentBytes
	u.PeakResidentBytes += other.PeakResidentBytes
}

// isAlive reports whether the process that was listed still runs.
func isAlive(listed procfs.ProcStat) bool {
	stat, err := readProcessStat(listed.PID)
	// State is that of the first thread. The files of the process stay open until its last thread has ended.
	return err == nil && stat.Starttime == listed.Starttime && (stat.State != "Z" || stat.NumThreads > 1)
}

func readProcessStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
