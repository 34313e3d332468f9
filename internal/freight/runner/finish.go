package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Finish makes the final queries, checks the observations, and writes them if there is an OutputDirectory. A failed
// run or check is reported in the summary; an error means that there is no summary.
func (r *Run) Finish(ctx context.Context) (*summary.Summary, error) {
	e := r.environment
	r.logProgress("querying and checking %d contracts", r.Index.Contracts.Len())
	check := checker.New(r.Index, checker.Options{
		QuoteTimeout: e.quoteTimeout, IsFeedNonIdempotent: e.isFeedNonIdempotent,
		FeedTolerance: baseClockTolerance + trace.NewTime(r.clockUncertainty),
	})
	collectionErr := r.collectObservations(ctx, check)
	failure := cmp.Or(e.findUnexpectedExit(), r.failure, collectionErr)
	unansweredWriteCount := r.player.GetUnansweredWriteCount()
	r.player = nil // Its records are in the checker now.

	result, err := check.CheckObservations(ctx)
	if err != nil {
		return nil, errors.Join(failure, err)
	}
	failure = cmp.Or(failure, r.checkOtherContracts(ctx, result))
	if unansweredWriteCount > 0 {
		result.Decision.AddViolation(checker.RuleUnfinished, "%d writes were never acknowledged", unansweredWriteCount)
	}
	runSummary := summary.NewSummary(r.Index, result, r.samples)
	runSummary.Restarts, runSummary.AttestedByAllPercent, runSummary.Phases = r.restarts, r.attestations.getPercent(), r.phases
	if e.cluster != nil {
		runSummary.DiskBytes = e.cluster.MeasureDiskUsage()
	}
	r.finalBalances = result.FinalBalances
	if failure != nil {
		runSummary.Passed, runSummary.Error = false, failure.Error()
	} else if r.OnChecked != nil {
		r.OnChecked(runSummary, summary.Timeline{Index: r.Index, Result: result})
	}
	if r.OutputDirectory == "" {
		return runSummary, nil
	}
	return runSummary, runSummary.WriteFile(filepath.Join(r.OutputDirectory, observation.SummaryFile))
}

// collectObservations passes every kind of line to check and to its file, even after an error.
func (r *Run) collectObservations(ctx context.Context, check *checker.Checker) error {
	// Balances are final only when no player has a due contract. A player that is gone must not block the others.
	barrierContext, cancel := context.WithTimeout(ctx, r.DrainTimeout+startTimeout)
	defer cancel()
	_, barrierErr := r.environment.waitForShards(barrierContext, "finished")
	reads := newLineSink(r.OutputDirectory, observation.ReadsFile, check.AddRead)
	r.player.ReportReads(reads.addLines)
	outcomes := newLineSink(r.OutputDirectory, observation.OutcomesFile, check.AddOutcome)
	r.player.ReportOutcomes(ctx, outcomes.addLines)
	balances := newLineSink(r.OutputDirectory, observation.BalancesFile, check.AddBalance)
	r.player.ReportBalances(ctx, balances.addLines)
	// The feed's log comes last, so that it has the request of every outcome.
	requests := newLineSink(r.OutputDirectory, observation.FeedFile, check.AddFeedRequest)
	r.feedLogEnd = r.feedClock.GetTime()
	var feedErr error
	for index, feedClient := range r.environment.feeds {
		query := r.logQuery
		query.Since, query.Origin = query.Since+r.feedOffsets[index], query.Origin+r.feedOffsets[index]
		feedErr = errors.Join(feedErr, feedClient.ReadLog(ctx, query, func(lines []observation.FeedLine) error {
			requests.addLines(lines)
			return nil
		}))
	}
	return errors.Join(
		barrierErr, feedErr, reads.closeFile(), outcomes.closeFile(), balances.closeFile(), requests.closeFile())
}

// lineSink passes the lines of one kind to the checker and, if there is an output directory, to their file.
type lineSink[Line any] struct {
	addLine func(*Line)
	// file and writer are nil without an output directory, and after createErr.
	file      *os.File
	writer    *jsonl.Writer[Line]
	createErr error
}

func newLineSink[Line any](outputDirectory, fileName string, addLine func(*Line)) *lineSink[Line] {
	sink := &lineSink[Line]{addLine: addLine}
	if outputDirectory != "" {
		sink.file, sink.createErr = os.Create(filepath.Join(outputDirectory, fileName))
	}
	if sink.file != nil {
		sink.writer = jsonl.NewWriter[Line](sink.file)
	}
	return sink
}

// addLines is safe for concurrent use.
func (s *lineSink[Line]) addLines(lines []Line) {
	for index := range lines {
		s.addLine(&lines[index])
	}
	if s.writer != nil {
		s.writer.WriteLines(lines)
	}
}

// closeFile returns the first error of the file.
func (s *lineSink[Line]) closeFile() error {
	if s.file == nil {
		return s.createErr
	}
	if err := errors.Join(s.writer.GetError(), s.file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", s.file.Name(), err)
	}
	return nil
}
