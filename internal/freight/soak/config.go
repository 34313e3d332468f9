package soak

import (
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
)

const (
	minInterval = time.Second
	// maxIntervalCount bounds the report, and the outcomes that are kept for the final check.
	maxIntervalCount = 10_000
)

// Config describes a run.
type Config struct {
	Environment runner.Options
	// Workload's Duration is that of all intervals together, and its Seed also selects the faults.
	Workload generator.Options
	Interval time.Duration
	// FaultGap is the mean time from the end of a recovery to the next fault. Zero disables faults.
	FaultGap     time.Duration
	DrainTimeout time.Duration
	// NextExecutablePath is deployed in the middle of the run.
	NextExecutablePath string
	// OutputDirectory must be empty or absent.
	OutputDirectory string
}

// Validate checks the configuration. Its errors use the names of the command-line flags.
func (c *Config) Validate() error {
	if err := c.Workload.Validate(); err != nil {
		return err
	}
	switch retention := time.Duration(c.Environment.Settings.Retention); {
	case c.OutputDirectory == "":
		return errors.New("--out is required")
	case c.NextExecutablePath == "":
		return errors.New("--deploy is required; `make soak` builds an executable for it")
	case len(c.Environment.ClusterAddresses) > 0:
		return errors.New("--cluster does not apply, because faults need a cluster that this command starts")
	case c.Workload.Suspended == 0:
		return errors.New("--suspended is 0; the minimum is 1")
	case c.Interval < minInterval:
		return fmt.Errorf("--interval is %v; the minimum is %v", c.Interval, minInterval)
	case c.Workload.Duration%c.Interval != 0 || c.getIntervalCount() < 1 || c.getIntervalCount() > maxIntervalCount:
		return fmt.Errorf("--duration is %v; expected 1 to %d whole intervals of %v", c.Workload.Duration, maxIntervalCount, c.Interval)
	case c.FaultGap < 0:
		return fmt.Errorf("--fault-gap is %v; the minimum is 0s", c.FaultGap)
	case retention != 0 && retention < c.getMinRetention():
		return fmt.Errorf("the setting retention is %v, but the checks need results for %v", retention, c.getMinRetention())
	}
	return nil
}

func (c *Config) getIntervalCount() int { return int(c.Workload.Duration / c.Interval) }

// getMinRetention returns a period that covers the time from the first outcome of a trace to its final queries.
// The suspended contracts take as long to settle as to load.
func (c *Config) getMinRetention() time.Duration {
	return (max(c.Interval+c.Workload.ProofDelay, c.Workload.GetLoadDuration()) + 2*c.DrainTimeout).Round(time.Second)
}
