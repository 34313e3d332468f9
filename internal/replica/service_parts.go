package replica

import (
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// transactionCommand is a command that loads the row of one transaction.
type transactionCommand interface{ GetTransactionId() string }

// proposeInParts checks that this leader is the home of commands, and passes them to propose in parts whose rows fit one entry.
// Each part follows the result of the previous one, so that other commands get their turns. done gets the joined results.
func proposeInParts[Command transactionCommand, Result any](
	s *TransactionService, commands []Command, propose func(part []Command, done func([]Result, *request.Error)), done func([]Result, *request.Error),
) {
	err := s.leadership.checkServing()
	for index := 0; err == nil && index < len(commands); index++ {
		err = s.shardMap.checkHome(commands[index].GetTransactionId())
	}
	if err != nil {
		done(nil, err)
		return
	}
	count := countCommandsPerEntry(s.machine.state, commands)
	propose(commands[:count], func(results []Result, err *request.Error) {
		if err != nil || count == len(commands) {
			done(results, err)
			return
		}
		proposeInParts(s, commands[count:], propose, func(laterResults []Result, err *request.Error) {
			if err != nil {
				done(nil, request.NewError(request.OutcomeUnknown, "only a part of the call may have been applied: %s", err.Message))
			} else {
				done(append(results, laterResults...), nil)
			}
		})
	})
}

// countCommandsPerEntry returns the length of the first part of commands, which ends once its rows have engine.LoadLimit bytes.
func countCommandsPerEntry[Command transactionCommand](state *engine.State, commands []Command) (count int) {
	for byteCount := 0; count < len(commands) && byteCount < engine.LoadLimit; count++ {
		if number, isOpen := state.FindTransactionNumber(commands[count].GetTransactionId()); isOpen {
			byteCount += state.FindTransaction(number).GetRowBytes()
		}
	}
	return count
}
