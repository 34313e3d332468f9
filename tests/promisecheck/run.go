package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
	"github.com/gendry-freight/reprise/tests/promisecheck/workload"
)

const (
	modulePath     = "github.com/gendry-freight/reprise"
	recordFileName = "record.jsonl"
	groupCount     = 2
)

// session is the part of a run that does not depend on who runs the nodes.
type session struct {
	writer     *record.Writer
	feed       *feed.Feed
	feedServer *http.Server
}

func openSession(recordPath, feedAddress string) (*session, error) {
	writer, err := record.Create(recordPath)
	if err != nil {
		return nil, err
	}
	priceFeed, server, err := serveFeed(feedAddress, writer)
	if err != nil {
		return nil, errors.Join(err, writer.Close(), os.Remove(recordPath))
	}
	return &session{writer: writer, feed: priceFeed, feedServer: server}, nil
}

func (s *session) closeResources() error { return errors.Join(s.feedServer.Close(), s.writer.Close()) }

// driveLoad deploys the program, generates load while injectFaults runs, records the final state and verifies
// audit files. It returns the closed workload.
func (s *session) driveLoad(ctx context.Context, clusterOperator *operator.Operator, programPath string, rate int, injectFaults func(*workload.Workload) error) (*workload.Workload, error) {
	setupContext, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	load, err := workload.New(setupContext, clusterOperator, programPath, s.writer)
	if err != nil {
		return nil, err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	var generator sync.WaitGroup
	generator.Go(func() { load.GenerateLoad(loadContext, rate) })
	err = injectFaults(load)
	stopLoad()
	if err == nil {
		generator.Wait()
		err = errors.Join(load.RecordFinalState(), load.VerifyAudits())
	}
	err = errors.Join(err, load.Close())
	generator.Wait()
	return load, err
}

// localOptions configure a run on local nodes.
type localOptions struct {
	// directory receives the executables, the record, and the nodes' data and logs.
	directory string
	// binary is the reprise executable, and previousBinary the release before it. One that is empty is built.
	binary, previousBinary string
	rate                   int
	seed                   uint64
	scenarios              []scenario
}

// runLocalCluster writes the record of a run on local nodes. It returns the claims for which it had to
// skip the scenario.
func runLocalCluster(ctx context.Context, options localOptions, output io.Writer) (optionalClaims []string, err error) {
	programPath := filepath.Join(options.directory, "program")
	if err := testbuild.Build(ctx, "", programPath, modulePath+"/tests/promisecheck/program"); err != nil {
		return nil, err
	}
	hasUpgrade := slices.ContainsFunc(options.scenarios, func(s scenario) bool { return s.name == upgradeScenario })
	if options.binary == "" {
		options.binary = filepath.Join(options.directory, "reprise")
		if err := testbuild.Build(ctx, "", options.binary, modulePath+"/cmd/reprise"); err != nil {
			return nil, err
		}
		if hasUpgrade {
			if err := previousrelease.BuildBridge(ctx, buildinfo.Bridge6, options.directory); err != nil {
				return nil, err
			}
		}
	}
	nodeBinary, firstProgramPath := options.binary, programPath
	if hasUpgrade {
		firstProgramPath = filepath.Join(options.directory, "program-previous")
		if err := previousrelease.Version6.Build(ctx, firstProgramPath, "tests/promisecheck/program"); err != nil {
			return nil, err
		}
		nodeBinary = options.previousBinary
		if nodeBinary == "" {
			nodeBinary = filepath.Join(options.directory, "reprise-previous")
			if err := previousrelease.Version6.Build(ctx, nodeBinary, "cmd/reprise"); err != nil {
				return nil, err
			}
		}
	}
	session, err := openSession(filepath.Join(options.directory, recordFileName), "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, session.closeResources()) }()
	nodes, err := cluster.Create(cluster.Options{
		Directory: options.directory, Binary: options.binary, NodeBinary: nodeBinary,
		ID: fmt.Sprintf("promise-check-%x", rand.Uint64()), GroupCount: groupCount, FeedAddress: session.feedServer.Addr,
	})
	if err != nil {
		return nil, err
	}
	faults := &injector{
		cluster: nodes, writer: session.writer, feed: session.feed, directory: options.directory, programPath: programPath, output: output,
		random: rand.New(rand.NewPCG(options.seed, 0)),
	}
	faults.applyToNodes(nodes.GetNodes(), start)
	if faults.err != nil {
		return nil, errors.Join(faults.err, nodes.Close())
	}
	load, err := session.driveLoad(ctx, nodes.Operator, firstProgramPath, options.rate, func(load *workload.Workload) error {
		faults.workload = load
		if !hasUpgrade {
			load.MarkUpgraded()
		}
		return faults.runScenarios(ctx, options.scenarios)
	})
	if err := errors.Join(err, nodes.Close()); err != nil {
		return nil, err
	}
	faults.recordCommand(record.ScanLogs, "logs", record.Success, func() error { return nodes.ScanLogs(schema.FeedSecret, nodes.Operator.AdminToken) })
	for index := range faults.backups {
		faults.backups[index].FollowsUpgrade = hasUpgrade
	}
	session.restoreBackups(ctx, load, nodes.Operator, faults.backups, output)
	return faults.optionalClaims, ctx.Err()
}

// externalOptions configure a run on a new cluster that someone else runs and injects faults into.
type externalOptions struct {
	addresses                            []string
	feedAddress, programPath, recordPath string
	// binary is the reprise executable. credentialsDirectory is empty for a cluster without credentials.
	binary, credentialsDirectory string
	rate, backupCount            int
	duration                     time.Duration
}

// driveExternalCluster generates load for the duration with evenly spaced backups, waits for the end of all alarms,
// runs the faulty programs, restores the backups to local nodes, and writes the record.
func driveExternalCluster(ctx context.Context, options externalOptions, output io.Writer) error {
	clusterOperator, err := operator.New(options.binary, options.addresses, options.credentialsDirectory)
	if err != nil {
		return err
	}
	session, err := openSession(options.recordPath, options.feedAddress)
	if err != nil {
		return err
	}
	var backups []workload.Backup
	load, err := session.driveLoad(ctx, clusterOperator, options.programPath, options.rate, func(load *workload.Workload) error {
		load.MarkUpgraded()
		fmt.Fprintf(output, "%v the load runs for %v\n", record.GetTime(), options.duration)
		began := time.Now()
		for index := range options.backupCount + 1 {
			select {
			case <-time.After(time.Until(began.Add(options.duration * time.Duration(index+1) / time.Duration(options.backupCount+1)))):
			case <-ctx.Done():
				return ctx.Err()
			}
			if index == options.backupCount {
				break
			}
			if backup, err := load.CreateBackup(options.recordPath+".backups", record.AnyResult); err == nil {
				backups = append(backups, backup)
			}
		}
		if err := recordRecovery(ctx, load, session.writer, "external faults", nil); err != nil {
			return err
		}
		load.RecordEndOfAlarms()
		programs := &injector{writer: session.writer, name: "faulty programs"}
		programs.recordFault(record.Other, nil, load.RunMisbehavingPrograms, load.RunDivergingPrograms)
		return recordRecovery(ctx, load, session.writer, programs.name, nil)
	})
	if err == nil {
		session.restoreBackups(ctx, load, clusterOperator, backups, output)
	}
	return errors.Join(err, session.closeResources())
}
