package summary

import (
	"sort"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Sample is the resource usage at one time. CPU times are cumulative. The cluster's fields cover nodes
// and workers, and are zero for a cluster that the player did not start.
type Sample struct {
	At                               trace.Time
	ClusterCPU, FeedCPU, PlayerCPU   trace.Time
	ResidentBytes, PeakResidentBytes int64
	// StealCPU is the time that the hypervisor withheld from all CPUs of the player's machine.
	StealCPU trace.Time
	// MaxSendDelay is the longest time so far by which the player was behind its schedule.
	MaxSendDelay trace.Time
}

// Usage holds the costs of a run. A cost that could not be measured is zero.
type Usage struct {
	CPU    CPUPerContract `json:"cpu_us_per_contract"`
	Memory Memory         `json:"memory"`
	// StealSeconds is the increase of Sample.StealCPU over the run, on the player's machine with the highest.
	StealSeconds float64 `json:"steal_cpu_s"`
	// MaxSendDelay is part of the latencies. If it is high, a player was the limit, and not the cluster.
	MaxSendDelay trace.Time `json:"max_send_delay_ms"`
	// DiskBytes is the size of all nodes' data directories after the run.
	DiskBytes int64 `json:"disk_bytes"`
}

// CPUPerContract is the CPU time of the steady phase in microseconds, divided by its commits.
type CPUPerContract struct {
	Cluster float64 `json:"nodes_and_workers"`
	Feed    float64 `json:"feed"`
	Player  float64 `json:"player"`
}

// Memory covers nodes and workers.
type Memory struct {
	// PeakBytes is the sum of the processes' high-water marks, including the mapped segments.
	PeakBytes int64 `json:"peak_bytes"`
	// SuspendedCount is the number of open contracts at the end of the load phase.
	SuspendedCount int `json:"suspended"`
	// BytesPerSuspended is the growth of resident memory in the load phase, per open contract and replica. It includes garbage.
	BytesPerSuspended float64 `json:"resident_bytes_per_suspended_replica"`
}

// minSuspendedCount is the smallest load whose memory says more about contracts than about fixed costs.
const minSuspendedCount = 1000

// newUsage requires samples in the order of their times, starting before the first event. Its CPU is not yet divided.
func newUsage(samples []Sample, steady SteadyPhase, result *checker.Result, firstReadyAt trace.Time) Usage {
	var usage Usage
	if len(samples) == 0 {
		return usage
	}
	usage.StealSeconds = float64(samples[len(samples)-1].StealCPU-samples[0].StealCPU) / float64(trace.Second)
	usage.MaxSendDelay = samples[len(samples)-1].MaxSendDelay
	getCost := func(getCPU func(*Sample) trace.Time) float64 {
		return interpolateCPU(samples, steady.EndAt, getCPU) - interpolateCPU(samples, steady.StartAt, getCPU)
	}
	usage.CPU = CPUPerContract{
		Cluster: getCost(func(s *Sample) trace.Time { return s.ClusterCPU }),
		Feed:    getCost(func(s *Sample) trace.Time { return s.FeedCPU }),
		Player:  getCost(func(s *Sample) trace.Time { return s.PlayerCPU }),
	}
	memory, loaded := &usage.Memory, &samples[findSample(samples, firstReadyAt)]
	memory.PeakBytes = samples[len(samples)-1].PeakResidentBytes
	for contractIndex := range result.Contracts {
		if contract := &result.Contracts[contractIndex]; contract.StartedAt <= loaded.At && contract.FinishedAt > loaded.At {
			memory.SuspendedCount++
		}
	}
	memory.BytesPerSuspended = DividePerSuspended(loaded.ResidentBytes-samples[0].ResidentBytes, memory.SuspendedCount)
	return usage
}

// addPart adds the result of newUsage for one player. At most one of them has started the cluster, and one samples the feeds.
func (u *Usage) addPart(part *Usage) {
	u.CPU = CPUPerContract{u.CPU.Cluster + part.CPU.Cluster, u.CPU.Feed + part.CPU.Feed, u.CPU.Player + part.CPU.Player}
	u.Memory = Memory{u.Memory.PeakBytes + part.Memory.PeakBytes, u.Memory.SuspendedCount + part.Memory.SuspendedCount, u.Memory.BytesPerSuspended + part.Memory.BytesPerSuspended}
	u.StealSeconds, u.MaxSendDelay = max(u.StealSeconds, part.StealSeconds), max(u.MaxSendDelay, part.MaxSendDelay)
}

func (c CPUPerContract) divideBy(settledCount int) CPUPerContract {
	if settledCount == 0 {
		return CPUPerContract{}
	}
	count := float64(settledCount)
	return CPUPerContract{roundTenths(c.Cluster / count), roundTenths(c.Feed / count), roundTenths(c.Player / count)}
}

// DividePerSuspended returns growthBytes per contract and replica, or zero below minSuspendedCount.
func DividePerSuspended(growthBytes int64, suspendedCount int) float64 {
	if suspendedCount < minSuspendedCount {
		return 0
	}
	return roundTenths(float64(max(growthBytes, 0)) / float64(suspendedCount*platform.GroupSize))
}

// findSample returns the index of the last sample up to at, or 0.
func findSample(samples []Sample, at trace.Time) int {
	return max(sort.Search(len(samples), func(index int) bool { return samples[index].At > at })-1, 0)
}

func interpolateCPU(samples []Sample, at trace.Time, getCPU func(*Sample) trace.Time) float64 {
	index := findSample(samples, at)
	before := &samples[index]
	if index == len(samples)-1 || at < before.At {
		return float64(getCPU(before))
	}
	after := &samples[index+1]
	return float64(getCPU(before)) + float64(getCPU(after)-getCPU(before))*float64(at-before.At)/float64(after.At-before.At)
}
