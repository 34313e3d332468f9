package execution

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// Program is a named function with its input and result types.
type Program struct {
	name string
	// deadline is an element of Manifest.deadlines.
	deadline int64
	// run decodes the input, calls the function and ends the execution.
	run func(e *Execution, input []byte)
	// validateInput returns the error with which run would reject input.
	validateInput func(input []byte, arena *payload.StringArena) error
}

// NewProgram returns the program that calls function. It panics if name is invalid.
func NewProgram[Input, Result any](name string, function func(*Execution, Input) (Result, error)) Program {
	requireName(name)
	inputCodec, resultCodec := NewCodec[Input](), NewCodec[Result]()
	validateInput := func(encodedInput []byte, arena *payload.StringArena) error {
		if err := inputCodec.CheckNullNumbers(encodedInput); err != nil {
			return err
		}
		return inputCodec.Decode(encodedInput, payload.StrictPayload, new(Input), arena)
	}
	return Program{name: name, validateInput: validateInput, run: func(e *Execution, encodedInput []byte) {
		if e.hasNewInput {
			if err := inputCodec.CheckNullNumbers(encodedInput); err != nil {
				e.rejectInput(err.Error())
				return
			}
		}
		var input Input
		if err := inputCodec.Decode(encodedInput, payload.StrictPayload, &input, e.strings); err != nil {
			e.rejectInput(err.Error())
			return
		}
		if e.validatesOnly {
			e.state = stateSuspended
			return
		}
		RecordReading(e, inputValue, "", encodedInput, input, nil)
		e.state = stateRunning
		result, err := function(e, input)
		if err := cmp.Or(err, e.main.childError); err != nil {
			e.returnError(err)
			return
		}
		e.requireActive()
		e.commitResult(resultCodec.EncodePayload(e, "result", &result))
	}}
}

// GetName returns the name under which clients start the program.
func (p Program) GetName() string { return p.name }

// WithDeadline returns the program with the time until the deadline of each transaction whose start names none.
// It panics unless deadline is positive and at most MaxDuration.
func (p Program) WithDeadline(deadline time.Duration) Program {
	microseconds, err := ConvertDuration("deadline", deadline)
	if err != nil || deadline <= 0 {
		panic(fmt.Sprintf("reprise: the deadline of program %q is %v, expected a positive one up to %v", p.name, deadline, limits.MaxDuration))
	}
	p.deadline = microseconds
	return p
}
