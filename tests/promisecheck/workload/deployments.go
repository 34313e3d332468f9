package workload

import (
	"crypto/sha256"
	"encoding/hex"
	"os"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// AddDeployment returns the ID of the executable at path, and keeps the path for VerifyAudits.
func (w *Workload) AddDeployment(path string) (deployment string, err error) {
	executable, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256(executable)
	deployment = hex.EncodeToString(digest[:])
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.executablePaths[deployment] = path
	return deployment, nil
}

// RunDeploymentCommand runs and records a reprise command that concerns deployment and must succeed.
func (w *Workload) RunDeploymentCommand(kind record.CommandKind, deployment string, arguments ...string) error {
	return w.writer.RecordCommand(kind, deployment, record.Success, func() error { return w.operator.RunCommand(arguments...) })
}
