package node

import (
	"context"
	"runtime"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/timerslack"
)

// relaxMonitorThread saves wake-ups, but a blocked system call then keeps its P for milliseconds. It therefore requires
// a P for each stage and one for the log's sync.
func (n *node) relaxMonitorThread(ctx context.Context) {
	if runtime.GOMAXPROCS(0) <= int(platform.StageCount) {
		return
	}
	if err := timerslack.RelaxMonitorThread(ctx); err != nil {
		n.config.Logger.Warn("the node will use more CPU time than necessary", "error", err)
	}
}
