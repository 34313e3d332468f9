package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/workload"
)

// serveFeed starts a feed on address, and returns it with its server, whose Addr is the address on which it listens.
func serveFeed(address string, writer *record.Writer) (*feed.Feed, *http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	priceFeed := feed.New(writer)
	server := &http.Server{Addr: listener.Addr().String(), Handler: priceFeed}
	go server.Serve(listener)
	return priceFeed, server, nil
}

// restoreBackups restores each backup of source's cluster to local nodes with a feed of their own, and records
// whether that cluster ran to its end.
func (s *session) restoreBackups(ctx context.Context, source *workload.Workload, sourceOperator *operator.Operator, backups []workload.Backup, output io.Writer) {
	for _, backup := range backups {
		fmt.Fprintf(output, "%v restoring %s\n", record.GetTime(), backup.Name)
		recovery := &record.Recovery{Scenario: "restore of " + backup.Name}
		if err := s.restoreBackup(ctx, source, sourceOperator, backup); err != nil {
			recovery.Error = err.Error()
		}
		recovery.Finished = record.GetTime()
		s.writer.NewRestoreWriter(backup.Name).Append(record.Event{Recovery: recovery})
	}
}

func (s *session) restoreBackup(ctx context.Context, source *workload.Workload, sourceOperator *operator.Operator, backup workload.Backup) (err error) {
	options := cluster.Options{
		Directory: backup.Directory + "-restored", Binary: sourceOperator.Binary, NodeBinary: sourceOperator.Binary,
		GroupCount: source.GetGroupCount(), BackupDirectory: backup.Directory,
	}
	if err := s.writer.RecordCommand(record.VerifyBackup, backup.Name, record.Success, func() (err error) {
		options.ID, err = sourceOperator.VerifyBackup(backup.Directory)
		return err
	}); err != nil {
		return err
	}
	_, feedServer, err := serveFeed("127.0.0.1:0", s.writer.NewRestoreWriter(backup.Name))
	if err != nil {
		return err
	}
	defer feedServer.Close()
	options.FeedAddress = feedServer.Addr
	nodes, err := cluster.Create(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	restartNodes := func() error {
		faults := &injector{}
		faults.applyToNodes(nodes.GetNodes(), kill, start)
		return faults.err
	}
	if err := restartNodes(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	return source.RecordRestoredCluster(ctx, backup, nodes.Operator, workload.NodeControl{RestartNodes: restartNodes, ReloadSettings: nodes.ReloadSettings})
}
