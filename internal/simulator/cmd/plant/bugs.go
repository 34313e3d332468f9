package main

// bug replaces the one occurrence of original in a file under internal/.
type bug struct{ name, path, original, replacement string }

// bugs lists what the simulator must catch. The last ones undo fixes that the simulator has led to.
var bugs = []bug{
	{"reply-before-fsync", "consensus/writer.go",
		"log.Append(w.hardState.encodeHardState(), w.entries, true)", "log.Append(w.hardState.encodeHardState(), w.entries, len(w.entries) == 0)"},
	{"replay-uncommitted-record", "consensus/writer.go",
		"w.current, w.next = &write, logWrite{}",
		`w.current, w.next = &write, logWrite{}
		for _, entry := range write.entries {
			if entry.GetIndex() == n.applied.index+1 && entry.GetType() == raftpb.EntryNormal && !n.isLeader() {
				n.config.Application.Apply(entry.GetIndex(), entry.GetTerm(), entry.GetData())
			}
		}`},
	{"trust-disk-without-marker", "consensus/open.go",
		"case record.Kind == markerAbsent:\n\t\treturn diskUnverified", "case record.Kind == markerAbsent:\n\t\treturn diskCurrent"},
	{"trust-disk-behind-marker", "consensus/open.go", "&& hasVote && hasEntry:", "&& (hasVote || hasEntry || true):"},
	{"skip-first-wait-of-read", "leader/reads.go",
		"for ; session.clearCount < len(session.addresses);", "for ; session.phase != readOpening && session.clearCount < len(session.addresses);"},
	{"skip-second-wait-of-read", "leader/reads.go",
		"for ; session.clearCount < len(session.addresses);", "for ; session.phase == readOpening && session.clearCount < len(session.addresses);"},
	{"read-does-not-raise-clock", "leader/reads.go",
		"r.beginWait(session, readCompleting, timestamp)", "r.beginWait(session, readCompleting, min(timestamp, r.State.GetClock()))"},
	{"read-without-read-index", "leader/reads.go", "r.Log.ReadIndex(func(err error) {", "func(done func(error)) { done(nil) }(func(err error) {"},
	{"lookup-without-read-index", "replica/requests.go", "r.consensus.ReadIndex(func(err error) {", "func(done func(error)) { done(nil) }(func(err error) {"},
	{"resend-claimed-fetch", "leader/fetches.go",
		"case operation.Claimed && !job.ownsClaim:", "case operation.Claimed && !job.ownsClaim:\njob.ownsClaim = true\nf.startFetch(queue, job)\ncase false:"},
	{"fetch-without-claim", "leader/fetches.go", "case !endpoint.Idempotent && !job.ownsClaim:", "case !endpoint.Idempotent && false:"},
	{"commit-with-two-attestations", "leader/verdicts.go", "matching.getCount() < platform.Majority {", "matching.getCount() < 2 {"},
	{"ignore-attested-hashes", "leader/verdicts.go", "hash == r.candidates[position].hash {", "hash != (engine.Digest{}) {"},
	{"skip-history-lookup", "leader/admission.go", "w.isDuplicate = exists[i]", "w.isDuplicate = exists[i] && w.start == nil"},
	{"skip-message-deduplication", "leader/admission.go", "w.isDuplicate = exists[i]", "w.isDuplicate = exists[i] && w.message == nil"},
	{"no-chunk-deduplication", "leader/streams.go",
		"if chunk.Sequence <= position.LastReceived {", "if chunk.Sequence <= position.LastReceived {\ns.lastProposed++\nchunk.Sequence, chunk.Group = s.lastProposed, uint32(from.Group)\n" +
			"entry := &m.proposer.reserveBytes(0).entry\nentry.Chunks = append(entry.Chunks, chunk)"},
	{"new-leader-forgets-fetches", "leader/leader.go", "l.backups.resumeFetches(t)", ""},
	{"trust-local-clock", "groupclock/groupclock.go", "return max(estimate, c.getFloor(now))", "return max(estimate, ownTime)"},
	{"accept-stale-step", "engine/transaction.go", "&& step.RecordHash == t.HashRecord(t.Record) {", "{"},
	{"commit-before-prepared", "engine/commit.go", "t.Ending.Attesters == 0 || len(t.Ending.Awaited) > 0", "t.Ending.Attesters == 0"},
	{"abort-consumes-message", "engine/prepare.go", "s.releaseHold(p, h, committed)", "s.releaseHold(p, h, true)"},
	{"keep-grant-of-lost-select", "engine/transaction.go", "s.sendReleases(t, pending.Id, pending.Groups, source)", ""},
	{"share-exclusive-lock", "engine/lock.go", "(h.exclusive || lock.ExclusiveHoldCount > 0)", "h.exclusive"},
	{"ignore-reservations", "engine/values.go", "h.amount <= DecodeCounter(value)-reserved", "h.amount <= DecodeCounter(value)-0*reserved"},
	{"ignore-prepared-credit", "engine/values.go", "-preparedCredit {", "-0*preparedCredit {"},
	{"reserve-without-waiting", "engine/values.go", "blockingTimestamp); isBlocked {", "blockingTimestamp); isBlocked && h.kind != operationReserve {"},
	{"drop-rest-of-wake-up", "engine/wakeup.go", "if visitCount == visitLimit {", "if visitCount == visitLimit {\nbreak\n} else if false {"},
	{"ignore-backup-epoch", "leader/leader.go", "l.backups.observeEpoch(frame.BackupEpoch)", ""},
	{"acknowledge-without-backup-epoch", "leader/leader.go",
		"l.backups.observeEpoch(frame.BackupEpoch)", "if len(frame.Chunks) > 0 {\nl.backups.observeEpoch(frame.BackupEpoch)\n}"},
	{"unconfirmed-checkpoint", "replica/checkpoint.go", "return c.isWritten && c.isConfirmed", "return c.isWritten"},
	{"propose-without-margin", "leader/timers.go", "p.Clock.GetLatestTime(entry.Time)", "0"},
	{"ignore-margin", "engine/monotonictimers.go", "return duration + s.timerMargin", "return duration"},
	{"no-monotonic-timer", "engine/monotonictimers.go", "if s.timerMargin > 0 {", "if false {"},
	{"no-monotonic-ttl", "engine/monotonictimers.go", "if s.timerMargin > 0 {", "if s.timerMargin > 0 && kind != timerMessage {"},
	{"early-monotonic-timer", "engine/monotonictimers.go", "s.root.MonotonicTime+duration)", "s.root.MonotonicTime+duration*9/10)"},
	{"late-monotonic-timer", "engine/monotonictimers.go", "s.root.MonotonicTime+duration)", "s.root.MonotonicTime+duration*2)"},
	{"fast-monotonic-time", "groupclock/latesttime.go", "interval - interval/driftDivisor", "interval + interval/100"},
	{"slow-monotonic-time", "groupclock/latesttime.go", "interval - interval/driftDivisor", "interval / 2"},
	{"compact-before-history-sync", "replica/snapshot.go", "a.history.Sync(finishPart)", "finishPart(nil)"},
	{"unflushed-memory-dump", "replica/snapshot.go", "err = writer.Sync()", "err = file.Sync()"},
	{"unconfirmed-snapshot", "replica/snapshot.go", "a.monitor.confirmSnapshot(finishPart)", "finishPart(nil)"},
	{"commit-after-monotonic-deadline", "engine/transaction.go", "if s.isMonotonicTimerDue(timerDeadline, number) {", "if false {"},
	{"keep-history-of-damaged-state", "engine/apply.go", "block.DetailsHash = historyhash.HashDetails(block)", ""},
}
