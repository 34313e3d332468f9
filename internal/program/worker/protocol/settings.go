package protocol

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Settings are the limits that a worker enforces on itself.
type Settings struct {
	// TimeLimit bounds both the CPU time and the blocked time of one task.
	TimeLimit        time.Duration `json:"time_limit_ns"`
	MemoryLimitBytes int64         `json:"memory_limit_bytes"`
	StackLimitBytes  int           `json:"stack_limit_bytes"`
	// IsTimeLimitPerStep restarts both times at each delivered choice.
	IsTimeLimitPerStep bool `json:"is_time_limit_per_step,omitempty"`
	// ReportsLookAhead requests KindLookAhead, which an earlier node does not know.
	ReportsLookAhead bool `json:"reports_look_ahead,omitempty"`
	// AddressSpaceCutBytes lowers the limit of the address space, which stays far above MemoryLimitBytes.
	AddressSpaceCutBytes int64 `json:"address_space_cut_bytes,omitempty"`
}

// NewCPUFailure returns the result of a task that used more CPU time than TimeLimit.
func (s Settings) NewCPUFailure() *programpb.TaskResult {
	return newFailure(abortcode.CPULimit, "one step used more CPU time than the limit of %v", s.TimeLimit)
}

// NewBlockedFailure returns the result of a task that was blocked for longer than TimeLimit.
func (s Settings) NewBlockedFailure() *programpb.TaskResult {
	return newFailure(abortcode.CPULimit, "one step was blocked outside the SDK for more than the limit of %v", s.TimeLimit)
}

// NewMemoryFailure returns the result of a task that exceeded MemoryLimitBytes.
func (s Settings) NewMemoryFailure() *programpb.TaskResult {
	return newFailure(abortcode.MemoryLimit, "one step used more memory than the limit of %d bytes", s.MemoryLimitBytes)
}

// NewStackFailure returns the result of a task that exceeded StackLimitBytes.
func (s Settings) NewStackFailure() *programpb.TaskResult {
	return newFailure(abortcode.StackOverflow, "one step used more stack than the limit of %d bytes", s.StackLimitBytes)
}

// newFailure takes the limit and no measured value, so that the message is equal on all replicas.
func newFailure(code, format string, limit any) *programpb.TaskResult {
	return &programpb.TaskResult{FailureCode: code, FailureMessage: fmt.Sprintf(format, limit)}
}
