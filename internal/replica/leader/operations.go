package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// This file has the operations that the replica requests from single components.

// GetReadServer returns the server of this term's reads and exports.
func (l *Leader) GetReadServer() *read.Server { return l.reads }

// GetAttestationCollector returns the collector of this term's attestations.
func (l *Leader) GetAttestationCollector() *attestation.Collector { return l.collector }

// AwaitConfirmation is attestation.OutputGate.AwaitConfirmation.
func (l *Leader) AwaitConfirmation(done func(isConfirmed bool)) { l.outputs.AwaitConfirmation(done) }

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (l *Leader) RequestFullAudit() { l.proposer.requestFullAudit() }

// CanDeferCommitIndex reports whether the followers can learn the commit index from the next entry. Deferring saves
// messages, which pays only while entries are small: followers need milliseconds to apply and replay a large one.
// Where outputs wait for a follower's confirmation, it would delay each of them by up to a batch interval.
func (l *Leader) CanDeferCommitIndex() bool {
	return !l.outputs.IsEnabled() && l.proposals.expectsSmallEntry()
}

// GetCommitDelay returns the time since the proposal of the oldest entry that HandleApplied has not been given.
func (l *Leader) GetCommitDelay() time.Duration { return l.proposals.getCommitDelay() }

// GetBacklog returns the two counts that Settings.MaxBacklog limits: the unfinished writes, and the transactions
// that wait for a step or a decision.
func (l *Leader) GetBacklog() (writeCount, transactionCount int) {
	return l.admission.getBacklog().writeCount, l.load.getBusyTransactionCount()
}

// SetConfiguration replicates agreed, which a majority of the group has in its topology files. Under an earlier
// format version it is kept for the entry that raises the version. The caller must not modify it.
func (l *Leader) SetConfiguration(agreed *enginepb.Configuration) {
	l.configuration.setConfiguration(agreed)
}

// RaiseFormatVersion writes version into every further entry. done gets true once the first of them is applied,
// or false if the term ends first.
func (l *Leader) RaiseFormatVersion(version uint32, done func(isApplied bool)) {
	l.term.raiseFormatVersion(version)
	l.proposals.reserveEntryWithCallback(0, done)
}

// BeginBackup cuts for epoch, unless the group has reached it. done gets true once the cut is applied, or false
// if the term ends first.
func (l *Leader) BeginBackup(epoch uint64, done func(isApplied bool)) {
	l.backups.beginBackup(epoch, done)
}

// ResumeRestore proposes resumption. done gets true once it is applied, or false if the term ends first.
func (l *Leader) ResumeRestore(resumption *enginepb.Resumption, done func(isApplied bool)) {
	l.backups.resumeRestore(resumption, done)
}

// ChangeDeployment proposes change. done gets true once it is applied, or false if the term ends first.
func (l *Leader) ChangeDeployment(change *enginepb.DeploymentChange, done func(isApplied bool)) {
	l.deployments.proposeChange(change, done)
}

// NewRemoval returns the change that removes an unused deployment, or nil while work that was admitted for it is
// in flight. Only an activation can give it new work, and that voids the change through its revision.
func (l *Leader) NewRemoval(deployment *enginepb.Deployment) *enginepb.DeploymentChange {
	return l.deployments.newRemoval(deployment)
}

// MigrateTransactions moves the next chunk of open transactions to target or, in a dry run, only replays them.
func (l *Leader) MigrateTransactions(
	target *enginepb.Deployment, migration MigrationRequest, done func(*MigrationResult, *request.Error),
) {
	l.migrator.migrateTransactions(target, migration, done)
}

// DrainFetches stops claiming requests for the rest of the term, which the caller must end. It reports whether the
// reply to every claimed request is in the log, so that the next leader records no OUTCOME_UNKNOWN. Call it
// repeatedly.
func (l *Leader) DrainFetches() (isDrained bool) { return l.fetches.drainFetches() }

// HasClaimedFetchWithin reports whether a request to an endpoint that is not idempotent is in progress, or has
// ended less than period ago.
func (l *Leader) HasClaimedFetchWithin(period time.Duration) bool {
	return l.fetches.hasClaimedFetchWithin(period)
}

// GetFetchProgress returns the progress of a pending fetch of the transaction with the given number.
func (l *Leader) GetFetchProgress(transaction uint64, operation *enginepb.PendingOperation) FetchProgress {
	return l.fetches.getProgress(transaction, operation)
}

// DescribeEndpointFaults returns one text for each endpoint that has the fault at present.
func (l *Leader) DescribeEndpointFaults(fault EndpointFault) []string {
	return l.fetches.describeFaults(fault)
}
