package simulator

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// maxScriptDepth limits the nesting of branches and child transactions.
const maxScriptDepth = 2

var instructionKinds = []weighted[script.Kind]{
	{script.KindTransfer, 8}, {script.KindAddTally, 4}, {script.KindReadTally, 2},
	{script.KindUpdate, 6}, {script.KindUpgrade, 2}, {script.KindDelete, 1}, {script.KindReadLocked, 3}, {script.KindReadUnlocked, 2},
	{script.KindSelect, 12}, {script.KindSend, 6}, {script.KindStart, 2}, {script.KindFetch, 6}, {script.KindNow, 1}, {script.KindRandom, 1},
	{script.KindParallel, 3}, {script.KindRace, 3},
}

// drawScript returns a script and a deadline, or zero, with which it is certain to end.
func (w *workload) drawScript(depth int) (drawn script.Script, deadline time.Duration) {
	if w.drawChance(0.2) {
		deadline = w.drawDelay()
	}
	drawn = script.Script{DisablesCancellation: w.drawChance(0.15), Instructions: w.drawInstructions(depth, deadline != 0)}
	if slices.Contains(w.kinds, script.KindSelect) && w.drawChance(0.15) {
		for range 1 + w.random.IntN(3) {
			drawn.Instructions = append(drawn.Instructions, script.Instruction{
				Kind: script.KindSelect, Sources: []script.Source{checker.OrderedTopic}, Duration: w.drawDelay() / 4,
			})
		}
	}
	if w.drawChance(0.2) {
		ending := drawElement(w.random, script.KindFail, script.KindFail, script.KindPanic)
		if deadline != 0 && w.drawChance(0.5) {
			ending = script.KindHold
		}
		drawn.Instructions = append(drawn.Instructions, script.Instruction{Kind: ending})
	}
	return drawn, deadline
}

func (w *workload) drawInstructions(depth int, hasDeadline bool) (instructions []script.Instruction) {
	for range 1 + w.random.IntN(3-depth) {
		instructions = append(instructions, w.drawInstruction(depth, hasDeadline))
	}
	return instructions
}

func (w *workload) drawInstruction(depth int, hasDeadline bool) script.Instruction {
	instruction := script.Instruction{Kind: drawElement(w.random, w.kinds...)}
	switch instruction.Kind {
	case script.KindTransfer:
		instruction.Key, instruction.Destination = drawElement(w.random, accounts...), drawElement(w.random, accounts...)
		instruction.Amount = 1 + w.random.Int64N(drawElement[int64](w.random, 100, initialBalance))
	case script.KindAddTally:
		instruction.Key, instruction.Amount = drawElement(w.random, tallyKeys...), 1+w.random.Int64N(100)
		if w.drawChance(0.4) {
			instruction.Key, instruction.Amount = "capacity", checker.LargeCredit*(1+w.random.Int64N(3))
		}
	case script.KindReadTally:
		instruction.Key = drawElement(w.random, tallyKeys...)
	case script.KindUpdate, script.KindUpgrade, script.KindDelete, script.KindReadLocked, script.KindReadUnlocked:
		instruction.Key, instruction.Duration = drawElement(w.random, mapKeys...), w.drawDelay()
	case script.KindSelect:
		for range w.random.IntN(4) {
			instruction.Sources = append(instruction.Sources, w.drawSource())
		}
		if len(instruction.Sources) == 0 || !hasDeadline || w.drawChance(0.5) {
			instruction.Duration = w.drawDelay()
		}
	case script.KindSend:
		destination := w.drawDestination(w.drawChance(0.3))
		instruction.Sources, instruction.Amount = []script.Source{destination}, 1+w.random.Int64N(2)
		if destination.Key != checker.OrderedTopic.Key && w.drawChance(0.2) {
			instruction.Duration = w.drawDelay()
		}
		instruction.IsUntyped = destination.Key != checker.OrderedTopic.Key && w.drawChance(0.15)
	case script.KindFetch:
		instruction.Key = drawElement(w.random, script.ReadOnlyEndpoint, script.IdempotentEndpoint, script.OneShotEndpoint, script.OneShotEndpoint)
		if w.drawChance(0.3) {
			instruction.Duration = w.drawDelay()
		}
	case script.KindStart, script.KindParallel, script.KindRace:
		if depth == maxScriptDepth {
			return script.Instruction{Kind: script.KindNow}
		}
		w.drawNestedScripts(&instruction, depth+1, hasDeadline)
	}
	return instruction
}

func (w *workload) drawNestedScripts(instruction *script.Instruction, depth int, hasDeadline bool) {
	if instruction.Kind != script.KindStart {
		for range 2 {
			instruction.Branches = append(instruction.Branches, w.drawInstructions(depth, hasDeadline))
		}
		if hasLargeMargins(w.options.Seed) && w.drawChance(0.5) {
			// The branches begin with timers that have equal due times.
			sleep := script.Instruction{Kind: script.KindSelect, Duration: w.drawDelay()}
			for index, branch := range instruction.Branches {
				instruction.Branches[index] = slices.Insert(branch, 0, sleep)
			}
		}
		return
	}
	child, deadline := w.drawScript(depth)
	if deadline == 0 {
		deadline = time.Hour
	}
	instruction.Key, instruction.Child = w.newID("child"), &child
	instruction.Duration = newChildDeadline(deadline)
	if w.drawChance(0.3) {
		w.withStartedID(func(id string) { instruction.Key = id })
	} else {
		w.startedIDs = append(w.startedIDs, instruction.Key)
	}
}

// newChildDeadline returns a deadline that no client can state, which tells the checker who has started a transaction.
func newChildDeadline(deadline time.Duration) time.Duration {
	return deadline.Truncate(time.Millisecond) + time.Microsecond
}

// drawDestination returns the key, sender and label of a new message.
func (w *workload) drawDestination(isTopic bool) script.Source {
	destination := script.Source{
		IsTopic: isTopic, Key: drawElement(w.random, jobKeys...), Sender: drawElement(w.random, senders...), Label: drawElement(w.random, labels...),
	}
	if isTopic {
		destination.Key = drawElement(w.random, newsKeys[0], newsKeys[1], checker.OrderedTopic.Key, checker.OrderedTopic.Key)
	}
	return destination
}

// drawSource returns a case of a Select.
func (w *workload) drawSource() script.Source {
	source := w.drawDestination(false)
	source.IsTopic = w.drawChance(0.2)
	if source.IsTopic {
		source.Key = drawElement(w.random, newsKeys...)
	}
	if w.drawChance(0.8) {
		source.Sender = ""
	}
	if w.drawChance(0.8) {
		source.Label = ""
	}
	return source
}
