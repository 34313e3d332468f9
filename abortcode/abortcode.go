// Package abortcode lists the error codes with which the engine and the SDK abort a transaction.
// Programs add codes of their own.
package abortcode

// The built-in abort codes.
const (
	Deadline          = "deadline"
	Cancelled         = "cancelled"
	Terminated        = "terminated"
	InsufficientFunds = "insufficient_funds"
	// Overflow means that a credit would raise a counter above the largest int64.
	Overflow       = "overflow"
	ReplayMismatch = "replay_mismatch"
	// ProgramError is the code of a returned error that has no code of its own.
	ProgramError = "program_error"
	// InvalidArgument means that a program passed an invalid value to the SDK, or that it starts a
	// transaction with an unknown program or an invalid input.
	InvalidArgument = "invalid_argument"
	// StartConflict means that a program starts a transaction whose ID belongs to another program or input.
	StartConflict = "start_conflict"
	LimitExceeded = "limit_exceeded"
	Panic         = "panic"
	// CPULimit, StackOverflow, MemoryLimit and WorkerCrash mean that one step exhausted its worker.
	CPULimit      = "cpu_limit"
	StackOverflow = "stack_overflow"
	MemoryLimit   = "memory_limit"
	WorkerCrash   = "worker_crash"
)
