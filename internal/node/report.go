package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/monitoring"
	"github.com/gendry-freight/reprise/internal/replica"
)

// readReport waits until the loop answers or stops.
func (n *node) readReport() *reprisev1.NodeReport {
	report, err := callReplica(context.Background(), n, notLeader, func(r *replica.Replica, done func(*reprisev1.NodeReport, *reprisev1.Error)) {
		report := r.GetReport()
		report.State.ConfigurationHash = r.GetConfigurationHash()
		done(report, nil)
	})
	if err == nil {
		for _, text := range n.listCertificateAlarms() {
			report.State.Alarms = append(report.State.Alarms, &reprisev1.ReplicaAlarm{Kind: monitoring.CertificateAlarmKind, Text: text})
		}
		configured := n.configuration.Load()
		report.State.Settings, report.State.EndpointsHash = configured.settings.String(), configured.hash
		if configured.alarm != "" {
			report.State.Alarms = append(report.State.Alarms, &reprisev1.ReplicaAlarm{Kind: monitoring.ConfigurationAlarmKind, Text: configured.alarm})
		}
		return report
	}
	if failure := n.lastFailure.Load(); failure != nil {
		return monitoring.NewStartingReport(*failure)
	}
	return monitoring.NewStartingReport("")
}
