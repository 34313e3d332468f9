package monitoring

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// maxLiveLoopDelay is far above any pause that a node recovers from by itself.
const maxLiveLoopDelay = 30 * time.Second

// AddRoutes serves the metrics, the health endpoints and the MonitoringService.
func (m *Monitor) AddRoutes(routes *server.Routes) {
	cluster := newClusterMonitor(routes.Router.GetTopology, func(ctx context.Context, id platform.NodeID) (*reprisev1.NodeReport, error) {
		client := routing.GetNodeClient(routes.Router, id, reprisev1connect.NewMonitoringServiceClient)
		for attemptCount := 1; ; attemptCount++ {
			report, err := client.GetNodeReport(ctx, &reprisev1.GetNodeReportRequest{})
			// Each such refusal closes one connection that predates a renewal.
			if attemptCount == maxReportAttempts || !credentials.IsRetirementError(err) {
				return report, err
			}
		}
	})
	cluster.confirmShardMap = routes.Router.ConfirmShardMap
	routes.Handle(reprisev1connect.NewMonitoringServiceHandler(service{m, cluster}, routes.HandlerOptions))
	routes.HandleMetrics("GET /metrics", m.newMetricsHandler())
	routes.HandlePublic("GET /livez", healthCheck(m.findLivenessFailure))
	routes.HandlePublic("GET /readyz", healthCheck(m.findUnreadyCause))
	routes.HandlePublic("GET /safe-to-stop", healthCheck(func() string {
		for _, group := range cluster.listGroups() {
			if group.group == m.config.Self.Group {
				return findReasonNotToStop(group.getReport(), m.config.Self.Slot)
			}
		}
		return "" // The group is retired.
	}))
}

// healthCheck returns the cause of a failure, or "". The cause is public.
type healthCheck func() string

func (check healthCheck) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Cache-Control", "no-store")
	if cause := check(); cause != "" {
		http.Error(response, cause, http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(response, "ok")
	}
}

func (m *Monitor) findLivenessFailure() string {
	if _, loopDelay := m.loop.getValue(); loopDelay >= maxLiveLoopDelay {
		return describeLoopDelay(loopDelay)
	}
	return ""
}

func (m *Monitor) findUnreadyCause() string {
	report, _ := m.getReplicaReport()
	return report.State.UnreadyCause
}

// service implements reprisev1connect.MonitoringServiceHandler.
type service struct {
	node    *Monitor
	cluster *clusterMonitor
}

func (s service) GetNodeReport(_ context.Context, request *reprisev1.GetNodeReportRequest) (*reprisev1.NodeReport, error) {
	report, _, _ := s.node.getReport()
	if request.IncludePhases {
		report.Phases = s.node.getPhaseReport()
	}
	return report, nil
}

func (s service) GetClusterStatus(context.Context, *reprisev1.GetClusterStatusRequest) (*reprisev1.ClusterStatus, error) {
	return s.cluster.getStatus(), nil
}

// maxReportAttempts ends the attempts of a node whose present certificate is retired.
const maxReportAttempts = 8
