package execution

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
)

// AllowAbort omits Step.forbids_abort from this step on.
func (e *Execution) AllowAbort() {
	e.requireActive()
	e.allowsAbort = true
}

// RequireValidInput aborts the execution unless the runtime has the program with the given name, and that accepts input.
func (e *Execution) RequireValidInput(name string, input []byte) {
	e.requireActive()
	e.RequireNoError(e.checkProgramInput(name, input))
}

func (e *Execution) checkProgramInput(name string, input []byte) error {
	programs := e.workspace.programs
	program, exists := programs[name]
	if !exists {
		return Errorf(abortcode.InvalidArgument, "program %q is not among the deployment's programs %q", name, slices.Sorted(maps.Keys(programs)))
	}
	if err := program.validateInput(input, e.strings); err != nil {
		return Errorf(abortcode.InvalidArgument, "program %q rejects the input: %v", name, err)
	}
	return nil
}
