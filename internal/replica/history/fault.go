package history

import (
	"cmp"
	"errors"
	"syscall"
	"time"
)

// faultDuration is how long a failed read is reported. A replica that has handed over does not repeat it.
const faultDuration = time.Minute

// faults holds the errors of the file system that the store outlasts.
type faults struct {
	// commitErr outlasts later writes, which succeed in the page cache.
	writeErr, commitErr, readErr error
	readTime                     time.Duration
}

// recordResult takes the arguments of Store.handleError.
func (f *faults) recordResult(operation string, err error, now time.Duration) {
	switch _, isSystemError := errors.AsType[syscall.Errno](err); {
	case operation == "write":
		f.writeErr = err
	case isSystemError && (operation == "look up" || operation == "read"):
		f.readErr, f.readTime = err, now
	}
}

// GetFault returns the error of the last write or the last commit, or else that of a recent read for a request, or nil.
func (s *Store) GetFault() error {
	err := cmp.Or(s.faults.writeErr, s.faults.commitErr)
	if err == nil && s.config.Loop.Now()-s.faults.readTime < faultDuration {
		return s.faults.readErr
	}
	return err
}
