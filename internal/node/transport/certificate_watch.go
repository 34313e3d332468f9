package transport

import (
	"crypto/tls"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const certificateCheckInterval = time.Second

// watchCertificate closes watched once VerifyConnection refuses its session, as after the retirement of its certificate.
func (l *link) watchCertificate(watched *connection) {
	session, hasTLS := watched.stream.(*tls.Conn)
	if !hasTLS || l.transport.config.TLS.VerifyConnection == nil {
		return
	}
	for state := session.ConnectionState(); contexttime.Sleep(watched.ctx, certificateCheckInterval); {
		if err := l.transport.config.TLS.VerifyConnection(state); err != nil {
			l.detachConnection(watched, err)
			return
		}
	}
}
