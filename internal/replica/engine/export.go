package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// exportBatchBytes is the size at which a batch is complete. exportRowBytes is charged for the fixed fields of a row.
const (
	exportBatchBytes = 256 << 10
	exportRowBytes   = 128
)

// ValueScanner passes each address and stored value of a data store to visit.
type ValueScanner func(visit func(address, stored []byte)) error

// exporter collects rows, which share memory with the state.
type exporter struct {
	state     *State
	add       func(*exportpb.Batch) error
	batch     *exportpb.Batch
	byteCount int
	// err is the first failure.
	err error
}

// Export passes the rows of a sealed state to add. It fails if the cluster was not settled.
func (s *State) Export(scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	s.flushRecords()
	e := &exporter{state: s, add: add, batch: &exportpb.Batch{Header: s.exportHeader()}}
	e.flushBatch()
	e.recordError(scanValues(e.addValue))
	for _, key := range s.root.Upgrade.SuspectKeys {
		if key.IsQuarantined {
			addRow(e, &e.batch.QuarantinedKeys, &exportpb.QuarantinedKey{Address: key.Address}, len(key.Address))
		}
	}
	e.addMessages()
	scanSorted(&s.transactions, e.addTransaction)
	scanSorted(&s.participations, e.addParticipation)
	e.addTopics()
	for _, sequence := range s.ListScheduledStarts() {
		start := s.GetScheduledStart(sequence)
		addRow(e, &e.batch.ScheduledStarts, &exportpb.ScheduledStart{
			Sequence: sequence, Id: start.Id, Program: start.Program, Input: start.Input, Duration: start.Duration,
			Deployment: start.Deployment, MayHaveRunInSource: start.MayHaveRunInSource,
		}, len(start.Input))
	}
	e.flushBatch()
	return e.err
}

func (e *exporter) recordError(err error) { e.err = cmp.Or(e.err, err) }

func (e *exporter) flushBatch() {
	if e.err == nil {
		e.err = e.add(e.batch)
	}
	e.batch, e.byteCount = &exportpb.Batch{}, 0
}

// addRow appends to rows, which is a field of e.batch. byteCount is the size of the row's variable fields.
func addRow[T any](e *exporter, rows *[]*T, row *T, byteCount int) {
	*rows = append(*rows, row)
	e.byteCount += exportRowBytes + byteCount
	if e.byteCount >= exportBatchBytes {
		e.flushBatch()
	}
}

// scanSorted is scanRecords in ascending order of number.
func scanSorted[T any, P decodedRecord[T]](table *recordTable[T, P], visit func(P)) {
	numbers := make([]uint64, 0, table.cells.GetCount())
	table.cells.Scan(func(number uint64, _ []byte) { numbers = append(numbers, number) })
	slices.Sort(numbers)
	storage := P(new(T))
	for batch := range slices.Chunk(numbers, PrefetchBatchSize) {
		table.cells.PrefetchCells(batch)
		for _, number := range batch {
			visit(table.peekRecord(number, storage))
		}
	}
}

func (s *State) exportHeader() *exportpb.Header {
	root := s.root
	header := &exportpb.Header{
		FormatVersion: root.FormatVersion, Group: uint32(s.group), GroupCount: uint32(s.groupCount),
		Time: root.Time, MonotonicTime: root.MonotonicTime, Clock: root.Clock,
		Sequence: root.Sequence, PublicationSequence: root.PublicationSequence,
		HistorySequence: root.HistorySequence, HistoryHash: root.HistoryHash,
		LastVersion2HistorySequence: root.LastVersion2HistorySequence, BackupEpoch: root.BackupCut.GetEpoch(),
		LastDeploymentNumber: root.LastDeploymentNumber, DeploymentRevision: root.DeploymentRevision,
	}
	for _, stream := range root.Streams {
		header.Streams = append(header.Streams, &exportpb.Stream{LastSent: stream.LastSent, LastReceived: stream.LastReceived})
	}
	for _, d := range root.Deployments {
		header.Deployments = append(header.Deployments, &exportpb.Deployment{
			Number: d.Number, Digest: d.Digest, Manifest: wire.Encode(d.Manifest), Revision: d.Revision, IsPaused: d.Paused,
			Activation: d.Activation, FirstActivation: d.FirstActivation, ActivationTime: d.ActivationTime,
			FirstActivationTime: d.FirstActivationTime, StagingTime: d.StagingTime, LastOutcomeTime: d.LastOutcomeTime,
		})
	}
	if exclusion := root.Exclusion; exclusion != nil {
		header.Exclusion = &exportpb.Exclusion{Slot: exclusion.Slot, Deployments: exclusion.Deployments, Time: exclusion.Time}
	}
	if root.ShardMap != nil {
		header.ShardMap = &exportpb.ShardMap{Epoch: root.ShardMap.Epoch, Groups: root.ShardMap.Groups}
	}
	if c := root.Configuration; c != nil {
		header.Configuration = &exportpb.Configuration{Retention: c.Retention, AttestationTimeout: c.AttestationTimeout}
		for _, endpoint := range c.Endpoints {
			header.Configuration.Endpoints = append(header.Configuration.Endpoints, &exportpb.Endpoint{
				Name: endpoint.Name, Url: endpoint.Url, Idempotent: endpoint.Idempotent, PublicKeys: endpoint.PublicKeys,
				MaxConcurrency: endpoint.MaxConcurrency, Timeout: endpoint.Timeout, KeyRetention: endpoint.KeyRetention,
				SecretNames: endpoint.SecretNames,
				ReadOnly:    endpoint.Idempotent && slices.Contains(root.Upgrade.Change.ReadOnlyEndpoints, endpoint.Name),
			})
		}
	}
	for _, r := range s.ListRestorations() {
		header.Restorations = append(header.Restorations, &exportpb.Restoration{
			BackupId: r.BackupId, BackupTime: r.BackupTime, HistorySequence: r.HistorySequence, IsPaused: r.IsPaused,
			HoldsTimers: r.HoldsTimers, ResumptionTime: r.ResumptionTime, RepeatsRequests: r.RepeatsRequests,
			InheritanceEndTime: r.InheritanceEndTime,
		})
	}
	return header
}

func (e *exporter) addValue(address, stored []byte) {
	value, isWellFormed := decodeAccountValue(address, stored)
	if kind := keyspace.GetKind(address); !isWellFormed || kind != keyspace.Counter && kind != keyspace.Map {
		e.recordError(fmt.Errorf("the %d stored bytes at address %q are neither a counter nor a map entry", len(stored), address))
	}
	if value.amount != 0 || len(value.value) > 0 {
		row := &exportpb.Value{Address: bytes.Clone(address), Amount: value.amount, Content: value.value}
		addRow(e, &e.batch.Values, row, len(address)+len(stored))
	}
}

func (e *exporter) getMonotonicTime(kind timerKind, operationID uint32, subject uint64) int64 {
	if dueTime, exists := e.state.findMonotonicTimer(newTimer(0, kind, operationID, subject)); exists {
		return max(1, int64(dueTime))
	}
	return 0
}

// addMessages merges the messages that holds own with those that have a record.
func (e *exporter) addMessages() {
	var owned []*storedMessage
	collectOwned := func(p *participation) {
		for _, h := range p.holds {
			if h.owned.content != nil {
				m := &storedMessage{}
				m.Number, m.Content, m.HeldCount = h.message, h.owned.content, 1
				m.ExpiryTime, m.AcceptTime, m.HasDefaultTtl = h.owned.expiryTime, h.owned.acceptTime, h.owned.hasDefaultTTL
				owned = append(owned, m)
			}
		}
	}
	e.state.transactions.scanRecords(func(t *Transaction) { collectOwned(&t.local) })
	e.state.participations.scanRecords(func(p *remoteParticipation) { collectOwned(&p.participation) })
	slices.SortFunc(owned, func(a, b *storedMessage) int { return cmp.Compare(a.Number, b.Number) })
	scanSorted(&e.state.messages, func(m *storedMessage) {
		for ; len(owned) > 0 && owned[0].Number < m.Number; owned = owned[1:] {
			e.addMessage(owned[0])
		}
		e.addMessage(m)
	})
	for _, m := range owned {
		e.addMessage(m)
	}
}

func (e *exporter) addMessage(m *storedMessage) {
	if m.IsPrepared || m.Waking {
		e.recordError(fmt.Errorf("message %d has is_prepared=%t and waking=%t, expected a settled one", m.Number, m.IsPrepared, m.Waking))
	}
	isListed := m.Listed && !m.IsRetained
	if !isListed && m.HeldCount == 0 {
		return
	}
	content := m.Content
	row := &exportpb.Message{
		Sequence: m.Number, Address: content.Address, Id: content.Id, Sender: content.Sender, Payload: content.Payload,
		AcceptTime: m.AcceptTime, ExpiryTime: m.ExpiryTime, ExpiryMonotonicTime: e.getMonotonicTime(timerMessage, 0, m.Number),
		HasDefaultTtl: m.HasDefaultTtl || e.hasUnclearTTL(m), IsListed: isListed, IsCopy: m.isCopy(),
		RemainingCount: m.RemainingCount, HeldCount: m.HeldCount, ConsumerCount: m.ConsumerCount,
	}
	if isTopic(content.Address) {
		row.PublicationSequence = m.getSequence()
	}
	for _, attribute := range content.Attributes {
		row.Attributes = append(row.Attributes, &exportpb.Attribute{Name: attribute.Name, Value: attribute.Value})
	}
	addRow(e, &e.batch.Messages, row, content.SizeVT())
}

// hasUnclearTTL reports whether m is from format version 2, which stored only the expiry time, and may have the default TTL.
func (e *exporter) hasUnclearTTL(m *storedMessage) bool {
	s, defaultTTL := e.state, limits.DefaultMessageTTL.Microseconds()
	if m.Number > s.root.LastVersion2Sequence || s.hasExpired(m) {
		return false
	}
	hasMargin := e.getMonotonicTime(timerMessage, 0, m.Number) != 0
	if m.AcceptTime != 0 {
		return hasMargin && m.ExpiryTime-m.AcceptTime >= defaultTTL
	}
	return hasMargin || m.ExpiryTime-defaultTTL <= s.root.Time
}

func (e *exporter) addTransaction(t *Transaction) {
	s := e.state
	if t.Phase != phaseRunning && t.Phase != phaseHeld {
		e.recordError(fmt.Errorf("transaction %q has the phase %v, expected a settled one", t.Id, t.Phase))
	}
	request, _ := s.findRequestItem(t.Number)
	_, isReader := slices.BinarySearch(s.root.Upgrade.Change.Readers, t.Number)
	row := &exportpb.Transaction{
		Number: t.Number, Id: t.Id, Program: t.Program, Deployment: t.Deployment, Input: t.Input, Record: t.Record,
		StartTime: t.StartTime, Deadline: t.getDeadline(), DeadlineMonotonicTime: e.getMonotonicTime(timerDeadline, 0, t.Number),
		Holds: e.exportHolds(&t.local), Participants: slices.Clone(t.Participants), OperationCount: t.OperationCount,
		StartDigest: t.StartDigest, UsesFetchIds: t.UsesFetchIds, HasDefaultDeadline: t.HasDefaultDeadline, IsRunnable: t.Runnable,
		CancellationCount: t.CancellationCount, CancellationHash: t.CancellationHash,
		CancellationDisabled: t.CancellationDisabled, CancellationRequestTime: int64(request.Rank),
		IsHeldAfterPanic: t.Phase == phaseHeld, PanicDiagnostic: t.Ending.GetDiagnostic(), MayHaveReadDamagedKey: isReader,
		MayHaveRunInSource: t.MayHaveRunInSource || s.precedesResumption(t.Number),
		// Format version 2 had no DeadlockCheck.
		HasLocked: t.DeadlockCheck != nil || t.Number <= s.root.LastVersion2Sequence && hasLockChoice(t.Record),
	}
	byteCount := len(t.Input) + len(t.Record) + exportRowBytes*len(row.Holds)
	for _, pending := range t.Pending {
		row.Pending, byteCount = append(row.Pending, e.exportPending(t, pending)), byteCount+len(pending.Body)
	}
	for _, stopped := range t.StoppedTimers {
		wait := e.exportPending(t, &enginepb.PendingOperation{
			Id: stopped.Operation, Kind: operationSelect, Groups: t.Participants,
			TimeoutTime: stopped.TimeoutTime, ResumedTimeout: stopped.ResumedTimeout,
		})
		row.StoppedTimers = append(row.StoppedTimers, &exportpb.StoppedTimer{
			Operation: stopped.Operation, TimeoutTime: wait.TimeoutTime, TimeoutMonotonicTime: stopped.MonotonicTime,
			RemainingTimeout: wait.RemainingTimeout,
		})
	}
	row.RejectedOperations = t.RejectedOperations
	for _, cancelled := range t.CancelledFetches {
		row.CancelledFetches = append(row.CancelledFetches, &exportpb.PendingOperation{Id: cancelled.Id, FetchId: cancelled.FetchId})
	}
	for _, receipt := range t.UnconfirmedReceipts {
		row.UnconfirmedReceipts = append(row.UnconfirmedReceipts,
			&exportpb.UnconfirmedReceipt{Operation: receipt.Operation, Owner: receipt.Owner})
	}
	addRow(e, &e.batch.Transactions, row, byteCount)
}

func hasLockChoice(record []byte) bool {
	for reader := wire.NewReader(record); reader.Next(); {
		if decodeChoice(&reader).Kind == operationLock {
			return true
		}
	}
	return false
}

func (e *exporter) exportPending(t *Transaction, pending *enginepb.PendingOperation) *exportpb.PendingOperation {
	s := e.state
	if pending.Kind == operationReserve || pending.Kind == operationRead || len(pending.UnconfirmedGroups) > 0 {
		e.recordError(fmt.Errorf("operation %d of transaction %q awaits an answer, expected a settled one", pending.Id, t.Id))
	}
	row := &exportpb.PendingOperation{
		Id: pending.Id, Kind: uint32(pending.Kind), Digest: pending.Digest, Groups: slices.Clone(pending.Groups),
		TimeoutTime: cmp.Or(s.getTimeoutTime(t, pending), pending.TimeoutTime),
		Endpoint:    pending.Endpoint, Body: pending.Body, FetchId: pending.FetchId, FetchTimeout: pending.FetchTimeout,
		IsClaimed: pending.Claimed, IsHeldByRestore: IsFetch(pending) && s.IsRequestHeld(t, pending),
	}
	// A restore that has postponed the timeout has also overridden its monotonic timer.
	if row.TimeoutTime == pending.TimeoutTime {
		row.TimeoutMonotonicTime = e.getMonotonicTime(timerOperation, pending.Id, t.Number)
	}
	if s.root.Restoration.GetHoldsTimers() {
		row.RemainingTimeout = pending.ResumedTimeout
	}
	if fetch := pending.Fetch; fetch != nil {
		row.Fetch = &exportpb.FetchState{FirstSendTime: fetch.FirstSendTime, RetryTime: fetch.RetryTime, DecodesReply: fetch.DecodesReply}
		if reply := fetch.UnverifiedReply; reply != nil {
			row.Fetch.UnverifiedReply = &exportpb.UnverifiedReply{HttpStatus: reply.HttpStatus, Body: reply.Body, Signature: reply.Signature}
		}
	}
	return row
}

func (e *exporter) addParticipation(p *remoteParticipation) {
	if p.prepareTimestamp != 0 {
		e.recordError(fmt.Errorf("transaction %d of group %d is prepared, expected a settled one", p.number, p.home))
	}
	if holds := e.exportHolds(&p.participation); len(holds) > 0 {
		row := &exportpb.Participation{Number: p.number, Home: uint32(p.home), Holds: holds}
		addRow(e, &e.batch.Participations, row, exportRowBytes*len(holds))
	}
}

func (e *exporter) exportHolds(p *participation) []*exportpb.Hold {
	rows, storage := make([]*exportpb.Hold, len(p.holds)), make([]exportpb.Hold, len(p.holds))
	for i, h := range p.holds {
		row := &storage[i]
		rows[i], row.Operation, row.Kind, row.Address = row, h.id, uint32(h.kind), h.address
		if h.kind == operationSelect {
			row.Cases, row.Message, row.IsRejected = h.cases, h.message, h.isRejected
			row.IsWithdrawable, row.HasOtherOwners = h.isWithdrawable(), h.position != 0 && h.needsConfirmation()
		} else {
			row.Amount, row.IsExclusive = h.amount, h.exclusive
		}
		if h.position == 0 {
			continue
		}
		row.Position, row.StartTime = h.position&^nonHolderPosition, h.startTime
		row.IsUpgrade = h.kind == operationLock && h.position&nonHolderPosition == 0
		if t := p.transaction; t != nil {
			row.TimeoutTime = e.state.getTimeoutTime(t, t.FindPending(h.id))
		} else if h.timeoutTime != 0 {
			row.TimeoutTime = h.timeoutTime - clockSkewMargin.Microseconds()
		}
	}
	return rows
}

func listSortedKeys(table *memory.Table) (keys [][]byte) {
	table.Scan(func(key, _ []byte) { keys = append(keys, bytes.Clone(key)) })
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func (e *exporter) addTopics() {
	for _, address := range listSortedKeys(&e.state.subscriptions) {
		var subscription enginepb.Subscription
		loadRecord(&e.state.subscriptions, address, &subscription)
		addRow(e, &e.batch.Subscriptions, &exportpb.Subscription{
			Address: address, Generation: subscription.Generation, WaiterCount: subscription.WaiterCount,
			IdleTimeoutTime: subscription.IdleTimeoutTime,
		}, len(address))
	}
	for _, address := range listSortedKeys(&e.state.subscribers) {
		var list enginepb.Subscribers
		loadRecord(&e.state.subscribers, address, &list)
		slices.SortFunc(list.Subscribers, func(a, b *enginepb.Subscriber) int { return cmp.Compare(a.Group, b.Group) })
		for _, subscriber := range list.Subscribers {
			if subscriber.NextSequence != 0 {
				e.recordError(fmt.Errorf("group %d lacks publications of %s, expected a settled subscription",
					subscriber.Group, describeAddress(address)))
			}
			row := &exportpb.Subscriber{Address: address, Group: subscriber.Group, Generation: subscriber.Generation}
			addRow(e, &e.batch.Subscribers, row, len(address))
		}
	}
}
