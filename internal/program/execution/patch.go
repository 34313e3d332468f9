package execution

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// patchSet decides IsPatched. A true result is a PATCH operation. A false one is a marker, which only a migration adds. So
// the record alone determines every later execution.
type patchSet struct {
	results map[string]bool
	// replay is the task if that is the replay of a migration, and skippedNames its Step.skipped_patches.
	replay       *programpb.Task
	skippedNames []string
}

func (p *patchSet) setResult(name string, isPatched bool) {
	if p.results == nil {
		p.results = map[string]bool{}
	}
	p.results[name] = isPatched
}

// IsPatched is false if the transaction had passed the first call with name on a deployment without that call.
func (e *Execution) IsPatched(name string) bool {
	e.RequireNoError(CheckName(name))
	if isPatched, isKnown := e.patches.results[name]; isKnown {
		return isPatched
	}
	replay := e.patches.replay
	hasPassed := replay != nil &&
		(replay.IsRecordConsumed || e.deliveredCount < int(replay.FirstUnconsumedPosition) || len(e.operations) < e.knownOperationCount)
	isPatched := !hasPassed || hasRecordedPatch(replay.Record, name)
	if isPatched {
		e.AwaitChoice(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_PATCH, Endpoint: name})
	} else {
		e.patches.skippedNames = append(e.patches.skippedNames, name)
		e.RequireNoError(CheckLimit("number of skipped patches", len(e.patches.skippedNames), "MaxOperations", limits.MaxOperations))
	}
	e.patches.setResult(name, isPatched)
	return isPatched
}

func hasRecordedPatch(encodedRecord []byte, name string) bool {
	var record programpb.Record
	_ = record.UnmarshalVTUnsafe(encodedRecord) // takeChoice reports an error.
	return slices.ContainsFunc(record.Choices, func(choice *programpb.Choice) bool {
		return choice.Kind == programpb.OperationKind_OPERATION_KIND_PATCH && choice.Detail == name
	})
}
