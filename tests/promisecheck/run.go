package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/workload"
)

const (
	modulePath     = "github.com/gendry-freight/reprise"
	recordFileName = "record.jsonl"
	groupCount     = 2
)

// session is the part of a run that does not depend on who runs the nodes.
type session struct {
	writer *record.Writer
	feed   *http.Server
	// feedAddress is the address on which the feed listens.
	feedAddress string
}

func openSession(recordPath, feedAddress string) (*session, error) {
	listener, err := net.Listen("tcp", feedAddress)
	if err != nil {
		return nil, err
	}
	writer, err := record.Create(recordPath)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	server := &http.Server{Handler: feed.New(writer)}
	go server.Serve(listener)
	return &session{writer: writer, feed: server, feedAddress: listener.Addr().String()}, nil
}

func (s *session) close() error { return errors.Join(s.feed.Close(), s.writer.Close()) }

// driveLoad deploys the program, generates load while injectFaults runs, and records the final state.
func (s *session) driveLoad(ctx context.Context, addresses []string, programPath string, rate int, injectFaults func(*workload.Workload) error) error {
	executable, err := os.ReadFile(programPath)
	if err != nil {
		return err
	}
	setupContext, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	load, err := workload.New(setupContext, addresses, executable, s.writer)
	if err != nil {
		return err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	var generator sync.WaitGroup
	generator.Go(func() { load.GenerateLoad(loadContext, rate) })
	err = injectFaults(load)
	stopLoad()
	if err == nil {
		generator.Wait()
		err = load.RecordFinalState()
	}
	err = errors.Join(err, load.Close())
	generator.Wait()
	return err
}

// localOptions configure a run on local nodes.
type localOptions struct {
	// directory receives the executables, the record, and the nodes' data and logs.
	directory string
	// binary is the reprise executable. If it is empty, it is built.
	binary    string
	rate      int
	seed      uint64
	scenarios []scenario
}

func buildExecutable(packagePath, outputPath string) error {
	command := exec.Command("go", "build", "-o", outputPath, modulePath+packagePath)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", packagePath, err, output)
	}
	return nil
}

// runLocalCluster writes the record of a run on local nodes. It returns the claims for which it had to
// skip the scenario.
func runLocalCluster(ctx context.Context, options localOptions, output io.Writer) (optionalClaims []string, err error) {
	programPath := filepath.Join(options.directory, "program")
	if err := buildExecutable("/tests/promisecheck/program", programPath); err != nil {
		return nil, err
	}
	if options.binary == "" {
		options.binary = filepath.Join(options.directory, "reprise")
		if err := buildExecutable("/cmd/reprise", options.binary); err != nil {
			return nil, err
		}
	}
	session, err := openSession(filepath.Join(options.directory, recordFileName), "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, session.close()) }()
	nodes, err := cluster.Create(options.directory, options.binary, groupCount, session.feedAddress)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()

	faults := &injector{cluster: nodes, writer: session.writer, output: output, random: rand.New(rand.NewPCG(options.seed, 0))}
	if faults.applyToNodes(nodes.GetNodes(), start); faults.err != nil {
		return nil, faults.err
	}
	err = session.driveLoad(ctx, []string{nodes.Groups[0][0].ClientAddress}, programPath, options.rate, func(load *workload.Workload) error {
		faults.workload = load
		return faults.runScenarios(ctx, options.scenarios)
	})
	return faults.optionalClaims, err
}

// externalOptions configure a run on a new cluster that someone else runs and injects faults into.
type externalOptions struct {
	addresses                            []string
	feedAddress, programPath, recordPath string
	rate                                 int
	duration                             time.Duration
}

// driveExternalCluster generates load for the duration, then runs the faulty programs, and writes the record.
func driveExternalCluster(ctx context.Context, options externalOptions, output io.Writer) error {
	session, err := openSession(options.recordPath, options.feedAddress)
	if err != nil {
		return err
	}
	err = session.driveLoad(ctx, options.addresses, options.programPath, options.rate, func(load *workload.Workload) error {
		fmt.Fprintf(output, "%v the load runs for %v\n", record.GetTime(), options.duration)
		select {
		case <-time.After(options.duration):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := recordRecovery(ctx, load, session.writer, "external faults", nil); err != nil {
			return err
		}
		programs := &injector{writer: session.writer, name: "faulty programs"}
		programs.recordFault(record.Other, nil, load.RunMisbehavingPrograms, load.RunDivergingPrograms)
		return recordRecovery(ctx, load, session.writer, programs.name, nil)
	})
	return errors.Join(err, session.close())
}
