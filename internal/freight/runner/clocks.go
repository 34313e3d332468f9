package runner

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// estimateFeedClocks returns the local time at which each feed's clock was 0, and a bound on their errors.
func (e *Environment) estimateFeedClocks(ctx context.Context) (epochs []time.Time, uncertainty time.Duration, err error) {
	epochs, uncertainties := make([]time.Time, len(e.feeds)), make([]time.Duration, len(e.feeds))
	var probes errgroup.Group
	for index, feedClient := range e.feeds {
		probes.Go(func() (err error) {
			epochs[index], uncertainties[index], err = feedClient.EstimateClock(ctx)
			return err
		})
	}
	err = probes.Wait()
	return epochs, slices.Max(uncertainties), err
}

// newCheckerOptions derives the tolerances from the clocks of all players. Those of several machines may have drifted apart since
// time 0, so it measures them again.
func (r *Run) newCheckerOptions(ctx context.Context) (checker.Options, error) {
	e, uncertainty := r.environment, r.clockUncertainty
	options := checker.Options{QuoteTimeout: e.quoteTimeout, IsFeedNonIdempotent: e.isFeedNonIdempotent, Peers: e.peers}
	if e.peers != nil {
		epochs, finalUncertainty, err := e.estimateFeedClocks(ctx)
		if err != nil {
			return options, err
		}
		for index, epoch := range epochs {
			uncertainty = max(uncertainty, finalUncertainty+epoch.Sub(r.feedEpochs[index]).Abs())
		}
		uncertainties, err := exchange.GatherAtAll(ctx, e.peers, uncertainty)
		if err != nil {
			return options, err
		}
		uncertainty = slices.Max(uncertainties)
		options.PlayerTolerance = baseClockTolerance + 2*trace.NewTime(uncertainty)
	}
	options.FeedTolerance = baseClockTolerance + trace.NewTime(uncertainty)
	return options, nil
}
