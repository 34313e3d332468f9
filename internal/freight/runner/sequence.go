package runner

import (
	"context"
	"errors"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Sequence runs generated traces one after another. Each inherits the checked balances and the suspended contracts
// of the previous one, and has a complete check of its own.
type Sequence struct {
	environment *Environment
	traces      generator.Sequence
	// balances are the final ones of the latest trace.
	balances []int64
	// feedLogEnd is where the next trace continues the feed's log, so that it checks the requests between two traces.
	feedLogEnd trace.Time
	// isStateUnknown is set from the start of a trace until it has passed.
	isStateUnknown bool
}

// NewSequence returns a sequence whose first trace creates the accounts.
func (e *Environment) NewSequence() *Sequence { return &Sequence{environment: e} }

// RunTrace is GenerateTrace followed by RunGeneratedTrace.
func (s *Sequence) RunTrace(
	ctx context.Context, workload generator.Options, config RunConfig,
) (*summary.Summary, *trace.Index, error) {
	if err := s.GenerateTrace(ctx, workload, &config); err != nil {
		return nil, nil, err
	}
	result, err := s.RunGeneratedTrace(ctx, config)
	return result, config.Index, err
}

// GenerateTrace sets the Source, Index and Prefix of config to those of the next trace. It may run concurrently with
// RunGeneratedTrace. generator.Sequence states the requirements for workload.
func (s *Sequence) GenerateTrace(ctx context.Context, workload generator.Options, config *RunConfig) (err error) {
	workload.Shard = s.environment.Shard
	config.Source, config.Prefix = s.traces.NewSource(workload), workload.Prefix+generator.ContractIDPrefix
	config.Index, err = s.environment.BuildIndex(ctx, config.Source)
	return err
}

// RunGeneratedTrace plays and checks the oldest generated trace that has not run. It stores the inherited balances in
// the Index of config, and prepares its OutputDirectory.
func (s *Sequence) RunGeneratedTrace(ctx context.Context, config RunConfig) (*summary.Summary, error) {
	if s.isStateUnknown {
		return nil, errors.New("the previous trace did not pass, so its balances and contracts cannot be inherited")
	}
	if config.OutputDirectory != "" {
		if err := PrepareOutputDirectory(config.OutputDirectory); err != nil {
			return nil, err
		}
	}
	copy(config.Index.Balances, s.balances)
	s.isStateUnknown, config.previousFeedLogEnd = true, s.feedLogEnd
	run, err := s.environment.PlayTrace(ctx, config)
	if err != nil {
		return nil, err
	}
	result, err := run.Finish(ctx)
	if err == nil && result.Passed {
		s.isStateUnknown, s.feedLogEnd, s.balances = false, run.feedLogEnd, run.finalBalances
	}
	return result, err
}

// checkOtherContracts adds a violation to result for each of its OtherContractIDs that has not finished.
func (r *Run) checkOtherContracts(ctx context.Context, result *checker.Result) error {
	if len(result.OtherContractIDs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	contracts, err := r.environment.client.Lookup(ctx, result.OtherContractIDs...)
	for _, contract := range contracts {
		if contract.Status != client.StatusCommitted && contract.Status != client.StatusAborted {
			result.Decision.AddViolation(checker.RuleFetch,
				"contract %q was fetched, but is not in the trace and has the status %s", contract.ID, contract.Status)
		}
	}
	return err
}
