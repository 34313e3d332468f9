package runner

import (
	"context"
	"errors"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Sequence runs generated traces one after another. Each inherits the checked balances and the suspended contracts
// of the previous one, and has a complete check of its own.
type Sequence struct {
	environment *Environment
	traces      generator.Sequence
	// isStateUnknown is set from the start of a trace until it has passed.
	isStateUnknown bool
}

// NewSequence returns a sequence whose first trace creates the accounts.
func (e *Environment) NewSequence() *Sequence { return &Sequence{environment: e} }

// RunTrace generates, plays and checks the next trace. It sets the Source, Index and Prefix of config, and prepares
// its OutputDirectory. generator.Sequence states the requirements for workload.
func (s *Sequence) RunTrace(
	ctx context.Context, workload generator.Options, config RunConfig,
) (result *summary.Summary, index *trace.Index, err error) {
	if s.isStateUnknown {
		return nil, nil, errors.New("the previous trace did not pass, so its balances and contracts cannot be inherited")
	}
	if config.OutputDirectory != "" {
		err = PrepareOutputDirectory(config.OutputDirectory)
		if err != nil {
			return nil, nil, err
		}
	}
	config.Source, config.Prefix = s.traces.NewSource(workload), workload.Prefix+generator.ContractIDPrefix
	config.Index, err = s.environment.BuildIndex(ctx, config.Source)
	if err != nil {
		return nil, nil, err
	}
	s.isStateUnknown = true
	run, err := s.environment.PlayTrace(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	result, err = run.Finish(ctx)
	if err == nil && result.Passed {
		s.traces.FinishTrace(run.finalBalances)
		s.isStateUnknown = false
	}
	return result, config.Index, err
}
