package reprise

import (
	"os"
	"time"

	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/worker"
)

// Program is a named transaction function. Its method GetName returns the name.
//
// A transaction has no deadline, unless its start names one or its first program declares one:
//
//	reprise.NewProgram("quote", Quote).WithDeadline(time.Hour)
type Program = execution.Program

// NewProgram returns the program that clients start under name. A start whose input has an unknown
// field, does not decode as Input or fails its Validate method is refused, and function is not called.
//
// Like all declarations, NewProgram panics if name is empty, not UTF-8 or longer than 128 bytes.
func NewProgram[Input, Result any](name string, function func(*Tx, Input) (Result, error)) Program {
	return execution.NewProgram(name, func(e *execution.Execution, input Input) (Result, error) {
		tx := &Tx{}
		e.BindHandle(&tx.execution)
		return function(tx, input)
	})
}

// Serve executes programs for the node that started this process, and never returns. If the process
// was started in another way, Serve prints how to deploy it and exits with status 2.
func Serve(programs ...Program) {
	time.Local = time.UTC // The machines of a group may be in different time zones.
	os.Exit(worker.Serve(execution.NewRuntime(programs...)))
}
