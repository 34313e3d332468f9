package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/internal/admin/clientflags"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	defaultGroupCount   = 2
	defaultDrainTimeout = 30 * time.Second
)

// addWorkloadFlags takes the defaults from options. The caller adds --rate and --load-rate.
func addWorkloadFlags(flags *pflag.FlagSet, options *generator.Options) {
	flags.Var(durationtext.NewFlag(&options.Duration, options.Duration), "duration", "length of the steady phase")
	flags.IntVar(&options.Suspended, "suspended", options.Suspended,
		"contracts that are loaded first; new ones replace those that proofs resume")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of all random choices")
	flags.StringVar(&options.Prefix, "prefix", "", "prefix of every ID and account, for a cluster that has been used before")
	flags.IntVar(&options.Shippers, "shippers", options.Shippers, "shipper accounts, drawn by a Zipf distribution")
	flags.IntVar(&options.Carriers, "carriers", options.Carriers, "carrier accounts, drawn by a Zipf distribution")
	flags.BoolVar(&options.HasUniformAccounts, "uniform-accounts", false, "draw shippers and carriers uniformly")
	flags.IntVar(&options.HotReadRate, "hot-read-rate", 0,
		"further reads per second, each of the two hottest shippers and the two hottest carriers")
	flags.IntVar(&options.DocumentBytes, "document-bytes", 0, "length of the cargo manifest in each contract and proof")
	flags.Var(durationtext.NewFlag(&options.ProofDelay, options.ProofDelay), "proof-delay",
		"longest time from a new contract to the proof that it schedules; the shortest is half of it")
	flags.Var(durationtext.NewFlag(&options.FeedLatency, options.FeedLatency), "feed-latency", "initial latency of the feed")
	for _, field := range options.Percents.ListFields() {
		flags.Float64Var(field.Value, field.Name, *field.Value, "share of "+field.Description)
	}
}

// addScenarioFlags adds the flags that schedule something at a time in the steady phase.
func addScenarioFlags(flags *pflag.FlagSet, options *generator.Options) {
	flags.IntVar(&options.WakeCount, "wake", 0, "further loaded contracts that one arrival wakes at --burst-at")
	flags.IntVar(&options.ExpiryCount, "deadline-burst", 0, "further loaded contracts whose deadlines pass at --burst-at")
	flags.Var(durationtext.NewFlag(&options.BurstAt, 0), "burst-at", "time of the bursts in the steady phase (default: its middle)")
	flags.Func("event", "a fault, feed or resize event at a time in the steady phase, as `TIME,ACTION,FIELD=VALUE,...`; repeatable. Examples:\n"+
		"5s,kill,group=0-3,leader,followers=1,erase  6s,pause,group=1,followers=2\n"+
		"7s,partition,group=0,sizes=2+3  9s,recover  10s,feed,latency_ms=500,error_percent=20  12s,resize,groups=4", func(text string) error {
		events, err := generator.ParseEvents(text)
		options.Events = append(options.Events, events...)
		return err
	})
}

// environmentFlags are the flags that choose a cluster and a feed.
type environmentFlags struct {
	options      runner.Options
	drainTimeout time.Duration
	// feedFlags are passed on to `freight feed` without their prefix.
	feedFlags *pflag.FlagSet
}

const feedFlagPrefix = "feed-"

func addEnvironmentFlags(flags *pflag.FlagSet) *environmentFlags {
	e := &environmentFlags{options: runner.Options{Log: os.Stderr}, feedFlags: pflag.NewFlagSet("", pflag.ContinueOnError)}
	flags.IntVar(&e.options.GroupCount, "groups", defaultGroupCount, "groups of five nodes to start")
	flags.Var(durationtext.NewFlag(&e.drainTimeout, defaultDrainTimeout), "drain", "how long to wait for due contracts after the last event")
	flags.StringSliceVar(&e.options.ClusterAddresses, "cluster", nil, "use the running cluster with nodes at these `host:port` addresses")
	clientflags.Register(flags, &e.options.Credentials)
	flags.BoolVar(&e.options.Secure, "secure", false, "run the started nodes with TLS and tokens")
	flags.Var(durationtext.NewFlag(&e.options.RoundTrip, 0), "round-trip", "add this to the round trip between the started nodes")
	flags.StringVar(&e.options.Archive.URL, "archive", "", "archive the started cluster at this `URL`, such as file:///DIRECTORY")
	flags.Var(durationtext.NewFlag(&e.options.SyncDelay, 0), "fsync-delay", "add this to each fsync of the started nodes")
	flags.StringSliceVar(&e.options.FeedAddresses, "feed", nil, "use the running feed at this `host:port` address; with --cluster, list all that its groups use")
	flags.StringVar(&e.options.KeptDirectory, "keep-data", "", "create this `directory` for the data of the started nodes, and keep it")
	flags.BoolVar(&e.options.EnableProfiling, "enable-profiling", false, "print the pprof addresses of the started nodes")
	flags.BoolVar(&e.options.FeedHTTP2, "feed-http2", false, "let the started nodes reach a read-only feed with HTTP/2")
	flags.IntVar(&e.options.FetchConcurrency, "fetch-concurrency", 0, "limit of quote requests in flight in a started cluster (default: the node's)")
	flags.Func("setting", "a topology setting of the started nodes, as `NAME=VALUE`, such as batch_interval=5ms; repeatable", func(text string) error {
		return parseSetting(text, &e.options.Settings)
	})
	addFeedBehaviorFlags(e.feedFlags, feedFlagPrefix)
	flags.AddFlagSet(e.feedFlags)
	return e
}

func (e *environmentFlags) addShardFlag(flags *pflag.FlagSet, usage string) {
	flags.Func("shard", usage, func(text string) (err error) {
		e.options.Shard, err = trace.ParseShard(text)
		return err
	})
}

// parseSetting sets the field of settings that text names. Starting the cluster validates the range.
func parseSetting(text string, settings *topology.Settings) error {
	name, value, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(text, " ", "")), "=")
	if _, err := strconv.ParseInt(value, 10, 64); err != nil {
		value = strconv.Quote(strings.Trim(value, `"`))
	}
	err := toml.NewDecoder(strings.NewReader(name + "=" + value)).DisallowUnknownFields().Decode(settings)
	if _, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		return fmt.Errorf("there is no setting %q; docs/configuration.md lists them", name)
	}
	return err
}

// getOptions returns the validated options once the flags are parsed.
func (e *environmentFlags) getOptions() (runner.Options, error) {
	options := e.options
	e.feedFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			options.FeedArguments = append(options.FeedArguments, fmt.Sprintf("--%s=%s", flag.Name[len(feedFlagPrefix):], flag.Value))
		}
	})
	if e.drainTimeout < 0 {
		return options, fmt.Errorf("--drain is %v; the minimum is 0s", e.drainTimeout)
	}
	return options, options.Validate()
}
