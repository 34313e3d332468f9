package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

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
	// Balances are final only when no player has a due contract. A player of a file that is gone must not block the others.
	barrierContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if e.peers == nil {
		defer time.AfterFunc(r.DrainTimeout+startTimeout, cancel).Stop()
	}
	_, barrierErr := e.waitForShards(barrierContext, "finished")
	phases := listPhaseTables(r.initialReports, e.requestNodeReports(ctx))
	r.logProgress("querying and checking %d contracts", r.Index.Contracts.Len())
	options, err := r.newCheckerOptions(ctx)
	if err != nil {
		return nil, err
	}
	check := checker.New(r.Index, options)
	collectionErr := r.collectObservations(ctx, check)
	failure := cmp.Or(e.findUnexpectedExit(), r.failure, barrierErr, collectionErr)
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
	failure, err = gatherFailures(ctx, e.peers, failure)
	if err != nil {
		return nil, err
	}
	runSummary, err := summary.NewJointSummary(ctx, e.peers, r.Index, result, r.samples)
	if err != nil {
		return nil, err
	}
	runSummary.Restarts, runSummary.AttestedByAllPercent, runSummary.Phases = r.restarts, r.attestations.getPercent(), phases
	if e.cluster != nil {
		runSummary.DiskBytes = e.cluster.MeasureDiskUsage()
	}
	r.finalBalances = result.FinalBalances
	if failure != nil {
		runSummary.Passed, runSummary.Error = false, failure.Error()
	} else if r.OnChecked != nil {
		r.OnChecked(runSummary, summary.Timeline{Index: r.Index, Result: result})
	}
	runSummary, err = broadcastSummary(ctx, e.peers, runSummary)
	if err != nil {
		return nil, err
	}
	if r.OutputDirectory == "" {
		return runSummary, nil
	}
	return runSummary, runSummary.WriteFile(filepath.Join(r.OutputDirectory, observation.SummaryFile))
}

// collectObservations passes every kind of line to check and to its file, even after an error.
func (r *Run) collectObservations(ctx context.Context, check *checker.Checker) error {
	directory := r.OutputDirectory
	if r.IsSummaryOnly {
		directory = ""
	}
	reads := newLineSink(directory, observation.ReadsFile, check.AddRead)
	r.player.ReportReads(reads.addLines)
	outcomes := newLineSink(directory, observation.OutcomesFile, check.AddOutcome)
	r.player.ReportOutcomes(ctx, outcomes.addLines)
	balances := newLineSink(directory, observation.BalancesFile, check.AddBalance)
	r.player.ReportBalances(ctx, balances.addLines)
	// The feed's log comes last, so that it has the request of every outcome.
	requests := newLineSink(directory, observation.FeedFile, check.AddFeedRequest)
	r.feedLogEnd = r.feedClock.GetTime()
	var feedErr error
	feeds := r.environment.feeds
	for position := range feeds {
		// The players begin with different feeds, each of which filters its log for each player.
		index := (position + r.environment.Shard.Index) % len(feeds)
		query, offset := r.logQuery, trace.NewTime(r.feedEpochs[0].Sub(r.feedEpochs[index]))
		query.Since, query.Origin = query.Since+offset, query.Origin+offset
		feedErr = errors.Join(feedErr, feeds[index].ReadLog(ctx, query, func(lines []observation.FeedLine) error {
			requests.addLines(lines)
			return nil
		}))
	}
	return errors.Join(feedErr, reads.closeFile(), outcomes.closeFile(), balances.closeFile(), requests.closeFile())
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
