package runner

import (
	"context"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/freight/summary"
)

// reportTimeout keeps a paused node from delaying the run.
const reportTimeout = 2 * time.Second

type nodeAddress struct {
	group   int
	address string
}

// nodeReports has nil for a node that has not answered.
type nodeReports map[nodeAddress]*reprisev1.NodeReport

// requestNodeReports returns nil unless this is the first player, because the reports cover the contracts of all players.
func (e *Environment) requestNodeReports(ctx context.Context) nodeReports {
	if e.Shard.Index != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := nodeReports{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for group, nodes := range e.client.GetTopology().Groups {
		for _, address := range nodes.Addresses {
			requests.Go(func() {
				report, _ := e.client.GetNodeReport(ctx, address)
				mutex.Lock()
				defer mutex.Unlock()
				reports[nodeAddress{group, address}] = report
			})
		}
	}
	requests.Wait()
	return reports
}

// listPhaseTables omits the nodes that have not answered, and the samples of processes that have exited.
func listPhaseTables(earlier, later nodeReports) []summary.PhaseTable {
	var counter summary.PhaseCounter
	for node, report := range later {
		switch baseline, existed := earlier[node]; {
		case existed && baseline == nil:
		case baseline.GetState().GetStartTimeMicros() == report.GetState().GetStartTimeMicros():
			counter.AddIncrease(node.group, baseline.GetPhases(), report.GetPhases())
		default:
			counter.AddIncrease(node.group, nil, report.GetPhases())
		}
	}
	return counter.ListTables()
}
