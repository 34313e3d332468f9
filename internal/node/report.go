package node

import (
	"context"
	"errors"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/node/monitoring"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
)

// getReplicaReport returns the replica's report, with the alarms of the process.
func (n *node) getReplicaReport(ctx context.Context) (*replica.Report, error) {
	report, err := queryReplica(ctx, n, (*replica.Replica).GetReport)
	if err != nil {
		return nil, err
	}
	for _, text := range n.listCertificateAlarms() {
		report.Alarms = append(report.Alarms, replica.Alarm{Kind: monitoring.CertificateAlarmKind, Text: text})
	}
	if text := n.configuration.Load().getAlarm(); text != "" {
		report.Alarms = append(report.Alarms, replica.Alarm{Kind: monitoring.ConfigurationAlarmKind, Text: text})
	}
	return report, nil
}

// describeMissingReplica returns the role of a node without an instance, and why it has none, if that is known.
func (n *node) describeMissingReplica() (role consensus.Role, reason string) {
	failure := n.lastFailure.Load()
	switch {
	case failure == nil:
		return consensus.RoleStarting, ""
	case errors.Is(*failure, errNotAccepted):
		return consensus.RoleWaiting, (*failure).Error()
	}
	return consensus.RoleStarting, (*failure).Error()
}

// readReport waits until the loop answers or stops.
func (n *node) readReport() *reprisev1.NodeReport {
	replicaReport, err := n.getReplicaReport(context.Background())
	if err != nil {
		return monitoring.NewStartingReport(n.describeMissingReplica())
	}
	report, configured := replicaapi.NewNodeReport(replicaReport), n.configuration.Load()
	report.State.Settings, report.State.EndpointsHash = configured.settings.String(), configured.hash
	return report
}

func (b backend) GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error) {
	if _, isStalled := b.getStallSignal(); isStalled {
		return b.newStatusWithoutReport(consensus.RoleWaiting, stallReason), nil
	}
	report, err := b.getReplicaReport(ctx)
	if err == nil {
		return replicaapi.NewNodeStatus(report), nil
	}
	if ctx.Err() != nil {
		return nil, err
	}
	return b.newStatusWithoutReport(b.describeMissingReplica()), nil
}

func (n *node) newStatusWithoutReport(role consensus.Role, reason string) *reprisev1.NodeStatus {
	return &reprisev1.NodeStatus{Group: uint32(n.config.Self.Group), Slot: uint32(n.config.Self.Slot), Role: role.String(), Reason: reason}
}
