package node

import (
	"reflect"
	"time"

	"github.com/gendry-freight/reprise/internal/topology"
)

// secretCheckInterval is the time between two readings of the endpoints' secret files.
const secretCheckInterval = time.Second

// getSecretCheckDelay aligns the readings with the wall clock. The nodes of a group then change their votes together, so
// that a rotation rarely moves the leadership.
func getSecretCheckDelay() time.Duration {
	return time.Until(time.Now().Truncate(secretCheckInterval).Add(secretCheckInterval))
}

// secretReading is the result of topology.ReadSecrets.
type secretReading struct {
	secrets map[string]topology.Secrets
	failure string
}

// secretWatcher turns a change of the secret files into a reload of the present topology. Its zero value is ready for use.
type secretWatcher struct {
	lastReading secretReading
}

// checkFiles returns the successor of current, or nil. A reading counts only if it equals the one before it, because a
// file may be partly written, and a certificate may precede its key.
func (w *secretWatcher) checkFiles(current *configuration) *configuration {
	reading := secretReading{secrets: current.secrets}
	if secrets, err := topology.ReadSecrets(current.endpoints); err != nil {
		reading.failure = "keeping the previous secrets: " + err.Error()
	} else {
		reading.secrets = secrets
	}
	isStable := reflect.DeepEqual(reading, w.lastReading)
	w.lastReading = reading
	if !isStable || reflect.DeepEqual(reading, current.secretReading) {
		return nil
	}
	next := current.newSuccessor()
	next.secretReading = reading
	return next
}
