package node

import (
	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/server"
)

// nodeMetrics outlives the replica instances.
type nodeMetrics struct {
	statistics *replica.Statistics
}

func newNodeMetrics(*node) *nodeMetrics { return &nodeMetrics{statistics: &replica.Statistics{}} }

func (m *nodeMetrics) listInterceptors() []connect.Interceptor { return nil }

func (n *node) addMonitoringRoutes(*server.Routes) {}
