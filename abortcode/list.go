package abortcode

// BuiltIn lists the built-in abort codes.
var BuiltIn = []string{
	Deadline, Cancelled, InsufficientFunds, Overflow, ReplayMismatch, ProgramError, InvalidArgument, LimitExceeded, Panic,
	CPULimit, StackOverflow, MemoryLimit, WorkerCrash, StartConflict, Terminated,
}
