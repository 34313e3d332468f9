package main

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// createDeployment writes a copy of the program with the scenario's name appended, which gives it an ID of its own.
func (j *injector) createDeployment() (deployment, path string) {
	path = filepath.Join(j.directory, "program-"+j.name)
	executable, err := os.ReadFile(j.programPath)
	j.err = errors.Join(j.err, err, os.WriteFile(path, append(executable, j.name...), 0o755))
	deployment, err = j.workload.AddDeployment(path)
	j.err = errors.Join(j.err, err)
	return deployment, path
}

// runDeploymentCommand records a command, and leaves time for transactions to start under its effect.
// The checker evaluates its result.
func (j *injector) runDeploymentCommand(kind record.CommandKind, deployment string, arguments ...string) {
	_ = j.workload.RunDeploymentCommand(kind, deployment, arguments...)
	time.Sleep(time.Second)
}

// deployAndRollBack moves all transactions to a new deployment and back, and removes that deployment.
func deployAndRollBack(j *injector) {
	first, err := j.workload.AddDeployment(j.programPath)
	j.err = errors.Join(j.err, err)
	second, path := j.createDeployment()
	j.recordMaintenance(func() {
		j.runDeploymentCommand(record.OtherDeploymentCommand, second, "deploy", path, "--migrate", "--dry-run")
		j.runDeploymentCommand(record.Activate, second, "deploy", path)
		j.runDeploymentCommand(record.Migrate, second, "deployment", "migrate", second)
		j.runDeploymentCommand(record.Activate, first, "deployment", "rollback", first)
		j.runDeploymentCommand(record.Migrate, first, "deployment", "migrate", first)
		j.runDeploymentCommand(record.OtherDeploymentCommand, second, "deployment", "remove", second)
	})
}

// migrateAndPauseWhileCrashing kills the leader during a migration, and its successor during a pause.
func migrateAndPauseWhileCrashing(j *injector) {
	deployment, path := j.createDeployment()
	j.recordFault(record.Other, nil, func() {}, func() {
		j.runDeploymentCommand(record.Activate, deployment, "deploy", path)
		var migration sync.WaitGroup
		migration.Go(func() { j.runDeploymentCommand(record.Migrate, deployment, "deployment", "migrate", deployment) })
		time.Sleep(time.Duration(30+j.random.IntN(100)) * time.Millisecond)
		j.crashNodes(j.getSlots()[:1], 2*time.Second)
		migration.Wait()

		j.runDeploymentCommand(record.PauseDeployment, deployment, "deployment", "pause", deployment)
		j.crashNodes(j.getSlots()[:1], faultDuration)
		j.runDeploymentCommand(record.ResumeDeployment, deployment, "deployment", "resume", deployment)
	})
}
