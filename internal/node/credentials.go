package node

import (
	"context"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	certificateReloadInterval = 2 * time.Second
	// expiryWarningPeriod is the time before a certificate's expiry from which the node raises an alarm.
	expiryWarningPeriod = 30 * 24 * time.Hour
	warningInterval     = time.Hour
)

// loadCredentials returns nil for a node without credentials.
func loadCredentials(config Config) (*credentials.Node, error) {
	if config.CredentialsDirectory == "" {
		return nil, nil
	}
	loaded, err := credentials.LoadNode(config.CredentialsDirectory, config.Topology.ClusterID, config.Self)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	return loaded, nil
}

// listCertificateAlarms returns the alarm about the certificate's expiry, if that is near.
func (n *node) listCertificateAlarms() []string {
	if n.credentials == nil || time.Until(n.credentials.GetExpiryTime()) > expiryWarningPeriod {
		return nil
	}
	return []string{fmt.Sprintf("the certificate of node %v expires at %s; run 'reprise credentials renew'",
		n.config.Self, n.credentials.GetExpiryTime().UTC().Format(time.RFC3339))}
}

// watchCertificate uses a replaced certificate without a restart, and logs a near expiry, until ctx ends. It calls
// closeIdleConnections after a replacement, because peers refuse requests under the previous certificate.
func (n *node) watchCertificate(ctx context.Context, closeIdleConnections func()) {
	var nextErrorTime, nextAlarmTime time.Time
	for n.credentials != nil {
		previousExpiry := n.credentials.GetExpiryTime()
		if err := n.credentials.ReloadCertificate(); err != nil && time.Now().After(nextErrorTime) {
			n.config.Logger.Warn("keeping the previous certificate", "error", err)
			nextErrorTime = time.Now().Add(warningInterval)
		} else if expiry := n.credentials.GetExpiryTime(); !expiry.Equal(previousExpiry) {
			n.config.Logger.Info("loaded a new certificate", "expiry", expiry)
			nextErrorTime = time.Time{}
			closeIdleConnections()
		}
		if alarms := n.listCertificateAlarms(); len(alarms) > 0 && time.Now().After(nextAlarmTime) {
			n.config.Logger.Warn(alarms[0])
			nextAlarmTime = time.Now().Add(warningInterval)
		}
		if current, expiryTime := n.instance.Load(), n.credentials.GetExpiryTime(); current != nil {
			current.loop.Post(func() { current.replica.SetCertificateExpiry(expiryTime) })
		}
		if !contexttime.Sleep(ctx, certificateReloadInterval) {
			return
		}
	}
}
