package transport

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestConnectionEndsWhenItsCertificateIsRetired(t *testing.T) {
	var checkCount atomic.Int32
	cluster, senderConfig := newTopology(t, 1), newTLSConfig()
	receiverConfig := senderConfig.Clone()
	receiverConfig.VerifyConnection = func(tls.ConnectionState) error {
		if checkCount.Add(1) > 1 {
			return errors.New("retired after the handshake")
		}
		return nil
	}
	sender := startNode(t, cluster, firstID, senderConfig)
	startNode(t, cluster, secondID, receiverConfig)
	sender.sendText(secondID, "text")
	testkit.WaitUntil(t, "the sender has lost its connection", func() bool {
		return checkCount.Load() > 1 && inspectLink(sender, secondID, func(l *link) bool { return l.dialed == nil })
	})
}
