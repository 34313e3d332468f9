package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/tests/promisecheck/checker"
	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

const defaultRate = 1000

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "promisecheck", Short: "Check Reprise's promises on real processes", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newTopologyCommand(), newDriveCommand(), newCheckCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// checkRecord prints the report on the events in paths, and fails unless every evaluation passes.
func checkRecord(paths, optionalClaims []string) error {
	history, err := record.Load(paths...)
	if err != nil {
		return err
	}
	fmt.Printf("%d writes, %d transaction states, %d reads, %d feed requests, %d node states, %d faults\n",
		len(history.Writes), len(history.Observations), len(history.Reads), len(history.Fetches), len(history.Statuses), len(history.Faults))
	report := checker.CheckHistory(history)
	report.Print(os.Stdout)
	if failures := checker.GetFailures(slices.Concat(report.Claims, report.Measurements), optionalClaims); len(failures) > 0 {
		return fmt.Errorf("violated or without evidence: %v", failures)
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var options localOptions
	var pattern string
	command := &cobra.Command{
		Use: "run", Short: "Start a local cluster, inject faults under load, and check the record", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			selection, err := regexp.Compile(pattern)
			if err != nil {
				return fmt.Errorf("--scenarios: %w", err)
			}
			options.scenarios = slices.DeleteFunc(listScenarios(), func(s scenario) bool { return !selection.MatchString(s.name) })
			options.directory, err = os.MkdirTemp("", "promise-check-")
			if err != nil {
				return err
			}
			fmt.Printf("seed %d, directory %s\n", options.seed, options.directory)
			optionalClaims, err := runLocalCluster(command.Context(), options, os.Stdout)
			if err == nil {
				err = checkRecord([]string{filepath.Join(options.directory, recordFileName)}, optionalClaims)
			}
			if err != nil {
				return fmt.Errorf("%w\nthe record and the nodes' logs and data are in %s", err, options.directory)
			}
			return os.RemoveAll(options.directory)
		},
		PreRunE: func(*cobra.Command, []string) error { return validateRate(options.rate) },
	}
	flags := command.Flags()
	flags.StringVar(&options.binary, "reprise", "", "the reprise `EXECUTABLE` (default: built from this module)")
	flags.StringVar(&options.previousBinary, "previous-release", "", "the `EXECUTABLE` from which the cluster is upgraded (default: the previous release, built from the git history)")
	flags.IntVar(&options.rate, "rate", defaultRate, "operations per second")
	flags.Uint64Var(&options.seed, "seed", rand.Uint64(), "selects the followers that faults affect")
	flags.StringVar(&pattern, "scenarios", "", "run only the scenarios whose name matches this `REGEXP`")
	return command
}

func validateRate(rate int) error {
	if rate < 1 {
		return fmt.Errorf("--rate: %d is below the minimum of 1", rate)
	}
	return nil
}

func newTopologyCommand() *cobra.Command {
	var feedAddress string
	var port int
	command := &cobra.Command{
		Use: "topology HOST...", Short: "Print a topology file for the drive command, with five hosts per group",
		RunE: func(_ *cobra.Command, hosts []string) error {
			if len(hosts) == 0 || len(hosts)%record.GroupSize != 0 {
				return fmt.Errorf("the number of hosts is %d, expected a positive multiple of %d", len(hosts), record.GroupSize)
			}
			var nodes []cluster.Addresses
			for _, host := range hosts {
				nodes = append(nodes, cluster.Addresses{
					Client: net.JoinHostPort(host, strconv.Itoa(port)), Peer: net.JoinHostPort(host, strconv.Itoa(port+1)),
				})
			}
			_, err := fmt.Print(cluster.FormatTopology("promise-check", nodes, feedAddress, feed.FirstKey))
			return err
		},
	}
	command.Flags().StringVar(&feedAddress, "feed", "", "the `HOST:PORT` at which nodes reach the feed")
	command.Flags().IntVar(&port, "port", 7400, "each node's client port; its peer port is the next one")
	cobra.CheckErr(command.MarkFlagRequired("feed"))
	return command
}

func newDriveCommand() *cobra.Command {
	var options externalOptions
	command := &cobra.Command{
		Use: "drive RECORD", Short: "Serve the feed, load a new cluster that is already running, and write the record",
		Args: cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if options.backupCount < 0 {
				return fmt.Errorf("--backups: %d is below the minimum of 0", options.backupCount)
			}
			return validateRate(options.rate)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			options.recordPath = arguments[0]
			return driveExternalCluster(command.Context(), options, os.Stdout)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.addresses, "address", nil, "the client `HOST:PORT` of any node; repeatable")
	flags.StringVar(&options.feedAddress, "feed", "", "the `HOST:PORT` on which the feed listens")
	flags.StringVar(&options.programPath, "program", "", "the `EXECUTABLE` built from tests/promisecheck/program")
	flags.IntVar(&options.rate, "rate", defaultRate, "operations per second")
	flags.StringVar(&options.binary, "reprise", "reprise", "the reprise `EXECUTABLE`, for tokens and backups")
	flags.StringVar(&options.credentialsDirectory, "credentials", "", "the `DIRECTORY` with the cluster's ca.crt, token.key and admin.token (default: no TLS and no tokens)")
	flags.IntVar(&options.backupCount, "backups", 0, "the number of backups, which are written to RECORD.backups and restored on this machine")
	flags.DurationVar(&options.duration, "duration", 3*time.Minute, "the time within which faults may be injected")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("address"), command.MarkFlagRequired("feed"), command.MarkFlagRequired("program")))
	return command
}

func newCheckCommand() *cobra.Command {
	var optionalClaims []string
	command := &cobra.Command{
		Use: "check RECORD [FAULTS...]", Short: "Check a record, together with files of faults that were injected from outside",
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return checkRecord(paths, optionalClaims) },
	}
	command.Flags().StringSliceVar(&optionalClaims, "optional", nil, "the `CLAIMS` that may lack evidence; * matches any text")
	return command
}
