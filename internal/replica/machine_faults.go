package replica

import (
	"cmp"
	"errors"
	"time"
)

// certificateMargin is how long before the expiry of its certificate a node gives up leadership.
const certificateMargin = 5 * time.Second

// SetCertificateExpiry sets the time after which clients can open no connection to this node.
func (r *Replica) SetCertificateExpiry(expiryTime time.Time) { r.certificateExpiry = expiryTime }

func (r *Replica) checkCertificate() error {
	if !r.certificateExpiry.IsZero() && r.estimateTime() > r.certificateExpiry.Add(-certificateMargin).UnixMicro() {
		return errors.New("its certificate has expired or is about to")
	}
	return nil
}

// findStoreFault returns the error of a store that keeps retrying. The log can work meanwhile, because it overwrites
// recycled segments.
func (r *Replica) findStoreFault() error {
	if r.machine.data == nil {
		return nil
	}
	return cmp.Or(r.history.GetFault(), r.machine.data.GetWriteError(), r.rows.fault)
}
