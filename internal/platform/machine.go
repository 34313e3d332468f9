package platform

import (
	"errors"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// ErrMachineFault is wrapped by the error of an Executor that has tried one task alone, and whose machine could not
// execute it, for example for lack of memory. Other tasks may succeed meanwhile, and so may this one elsewhere.
var ErrMachineFault = errors.New("this machine cannot execute a step")

// The failure codes of a TaskExecutor, which say nothing about the program.
const (
	// CodeMachineFault stands for ErrMachineFault.
	CodeMachineFault = "machine_fault"
	CodeWithdrawn    = "withdrawn"
)

// TaskExecutor is an Executor that can end single tasks of a batch.
type TaskExecutor interface {
	// ExecuteTasks is Execute, except that a machine fault ends only its task, with CodeMachineFault. A task whose index
	// is passed to withdraw gets CodeWithdrawn when its turn comes. One that is running may still get its result.
	// With onlyIfSlow, it first gets the attempt that any task of a batch has.
	// An expensive batch occupies no worker of the others.
	ExecuteTasks(
		path string, batch []byte, isExpensive bool, deliver func([]*programpb.TaskResult, error),
	) (withdraw func(index int, onlyIfSlow bool))
}
