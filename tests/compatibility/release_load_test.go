package compatibility

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
)

const (
	loadClientCount = 8
	loadBalance     = 1_000_000
)

// load runs numbered transactions that involve both groups. Each moves one unit in each direction, sends a request and
// a message, and starts a child that receives the message.
type load struct {
	*caseRun
	endpoint string
	// startedCount includes the starts without an acknowledgment.
	startedCount, finishedCount atomic.Int64
	isStopping                  atomic.Bool
	clients                     errgroup.Group
}

func (c *scriptCluster) newLoad(name, endpoint string) *load {
	l := &load{caseRun: &caseRun{scriptCluster: c, prefix: name}, endpoint: endpoint}
	l.finishScript("@deposit", fmt.Sprintf("add $a %d; add $b' %[1]d", loadBalance), "")
	return l
}

func (l *load) runTransaction(number int64) error {
	own := &caseRun{prefix: fmt.Sprint(l.prefix, "-", number), home: int(number % groupCount), owner: int(number / groupCount % groupCount)}
	script := l.expandNames("transfer $a $c' 1; transfer $b' $d 1; ") +
		own.expandNames("append %k a; get %k; fetch "+l.endpoint+" now; send #k sent; start @child' select channel:#k") + l.expandNames(", add $e 1")
	id := own.expandNames("@parent")
	if _, err := l.client.Start(l.ctx, client.StartRequest{ID: id, Program: scriptName, Input: script}); err != nil {
		return fmt.Errorf("start %q: %w", id, err)
	}
	if _, err := l.waitForOutcome(id, "a paid"); err != nil {
		return err
	}
	_, err := l.waitForOutcome(own.expandNames("@child'"), "sent")
	return err
}

// startClients returns once the load has made progress.
func (l *load) startClients() {
	for range loadClientCount {
		l.clients.Go(func() error {
			for !l.isStopping.Load() {
				if err := l.runTransaction(l.startedCount.Add(1)); err != nil {
					return err
				}
				l.finishedCount.Add(1)
			}
			return nil
		})
	}
	l.waitForProgress()
}

func (l *load) waitForProgress() {
	l.Helper()
	expectedCount := l.finishedCount.Load() + 2*loadClientCount
	l.pollUntilNoError(func() error {
		if count := l.finishedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d transactions of the load have finished, expected %d: %v", count, expectedCount, context.Cause(l.ctx))
		}
		return nil
	})
}

func (l *load) stopClients() error {
	l.isStopping.Store(true)
	return l.clients.Wait()
}

// verifyTransactions repeats the first transactionCount starts, and requires that each has had its effects once.
func (l *load) verifyTransactions(transactionCount int64) {
	var repetitions errgroup.Group
	repetitions.SetLimit(64)
	for number := range transactionCount {
		repetitions.Go(func() error { return l.runTransaction(number + 1) })
	}
	l.requireNoError(repetitions.Wait())
	for _, key := range []string{"$a", "$b'"} {
		l.requireValue(key, loadBalance-transactionCount)
	}
	for _, key := range []string{"$c'", "$d", "$e"} {
		l.requireValue(key, transactionCount)
	}
}
