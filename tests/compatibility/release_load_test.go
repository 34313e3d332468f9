package compatibility

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
)

const (
	recordedLoadName = "recorded"
	loadClientCount  = 8
	loadBalance      = 1_000_000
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

// startTransaction returns the IDs of the transaction and of its child.
func (l *load) startTransaction(number int64) (id, childID string, err error) {
	own := &caseRun{prefix: fmt.Sprint(l.prefix, "-", number), home: int(number % groupCount), owner: int(number / groupCount % groupCount)}
	script := l.expandNames("transfer $a $c' 1; transfer $b' $d 1; ") +
		own.expandNames("append %k a; get %k; fetch "+l.endpoint+" now; send #k sent; start @child' select channel:#k") + l.expandNames(", add $e 1")
	id, childID = own.expandNames("@parent"), own.expandNames("@child'")
	_, err = l.client.Start(l.ctx, client.StartRequest{ID: id, Program: scriptName, Input: script})
	return id, childID, err
}

func (l *load) runTransaction(number int64) error {
	id, childID, err := l.startTransaction(number)
	if err != nil {
		return fmt.Errorf("start %q: %w", id, err)
	}
	if _, err := l.waitForOutcome(id, "a paid"); err != nil {
		return err
	}
	_, err = l.waitForOutcome(childID, "sent")
	return err
}

// startClients returns once the load has made progress.
func (l *load) startClients() {
	for range loadClientCount {
		l.clients.Go(func() error {
			for !l.isStopping.Load() {
				if err := l.runTransaction(l.startedCount.Add(1)); err != nil {
					l.isStopping.Store(true)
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
		if l.isStopping.Load() {
			l.Fatal(l.stopClients())
		}
		if count := l.finishedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d transactions of the load have finished, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (l *load) stopClients() error {
	l.isStopping.Store(true)
	return l.clients.Wait()
}

// finishLoad requires that the clients make progress, and have seen no error.
func (l *load) finishLoad() {
	l.waitForProgress()
	l.requireNoError(l.stopClients())
	l.verifyTransactions(l.startedCount.Load())
}

func (l *load) applyToTransactions(transactionCount int64, action func(number int64) error) {
	l.Helper()
	var actions errgroup.Group
	actions.SetLimit(64)
	for number := range transactionCount {
		actions.Go(func() error { return action(number + 1) })
	}
	l.requireNoError(actions.Wait())
}

func (l *load) repeatStarts(transactionCount int64) {
	l.applyToTransactions(transactionCount, func(number int64) error {
		_, _, err := l.startTransaction(number)
		return err
	})
}

// verifyTransactions repeats the first transactionCount starts, and requires that each has had its effects once.
func (l *load) verifyTransactions(transactionCount int64) {
	l.applyToTransactions(transactionCount, l.runTransaction)
	for _, key := range []string{"$a", "$b'"} {
		l.requireValue(key, loadBalance-transactionCount)
	}
	for _, key := range []string{"$c'", "$d", "$e"} {
		l.requireValue(key, transactionCount)
	}
}
