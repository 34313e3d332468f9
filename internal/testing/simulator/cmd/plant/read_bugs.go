package main

// The bugs in package read, one for each rule of its safety argument.
func init() {
	const (
		answer, coordinator, leadership = "replica/read/answer.go", "replica/read/coordinator.go", "replica/read/leadership.go"
		queries, server, session        = "replica/read/queries.go", "replica/read/server.go", "replica/read/session.go"
		pendingCommits                  = "replica/engine/pending_commits.go"
	)
	race := scriptedTest{schedules, "TestReadsRaceWithCommits"}
	addBugs([]testedBug{
		{bug{"read-without-read-index", leadership, "s.config.ReadIndex(func(err error) { done(err == nil) })", "done(true)"}, scriptedTest{}},
		{bug{"read-does-not-raise-clock", leadership, "s.config.RaiseClock(timestamp,", "s.config.RaiseClock(0,"}, race},
		{bug{"read-misses-committed-entry", leadership, "commitIndex > s.appliedIndex", "false"}, race},
		{bug{"later-pass-does-not-raise-clock", session, "if s.config.State.GetClock() >= session.timestamp {\n\t\ts.handleOwnLog", "if true {\n\t\ts.handleOwnLog"}, race},
		{bug{"later-pass-keeps-answers", session, "wait.answer.clock < session.timestamp", "false"}, race},
		{bug{"read-ignores-intents", session, "if includesIntents {", "if false {"}, race},
		{bug{"later-pass-ignores-intents", session, "})\n\ts.queryHomes(session, true)", "})\n\ts.queryHomes(session, false)"}, race},
		{bug{"read-omits-direct-commit", pendingCommits, "effects = message.Effects", ""}, race},
		{bug{"export-ignores-intents", session, "includesIntents && state.HasIntents(home)", "false"},
			scriptedTest{"replica/read", "TestExportWaitsForTheCommitOfAHomeWithAnIntent"}},
		{bug{"read-misses-late-prepare", session, "s.queryHomes(session, false)", ""},
			scriptedTest{schedules, "TestReadAsksTheHomeOfAPrepareThatIsInFlight"}},
		{bug{"read-ignores-decided-commits", session, "if wait.isSampled {\n", "if false {\n"}, race},
		{bug{"read-ignores-trimmed-commits", answer, "case a.omittedSequence > sampledSequence:", "case false:"},
			scriptedTest{"replica/read", "TestReadIncludesAnEarlierCommitOfAHomeWhoseClockIsAhead"}},
		{bug{"read-omits-unapplied-commit", session, "deltas[change.log] += change.delta", ""}, race},
		{bug{"read-counts-commit-twice", session, "change.sequence > wait.position.handledSequence && ", ""}, race},
		{bug{"read-adds-later-commit", session, " && change.timestamp <= session.timestamp", ""}, race},
		{bug{"read-passes-omitted-chunk", answer, "baseSequence: sequence, ", ""}, race},
		{bug{"read-passes-map-write", pendingCommits, "e.Kind == progress.EffectWrite", "false"}, race},
		{bug{"read-passes-deferred-commit", session, " && !w.position.hasDeferredCommit", ""},
			scriptedTest{"replica/read", "TestReadWaitsForACommitThatTheOwnerHasDeferred"}},
		{bug{"read-shares-earlier-query", queries, "queryID: q.nextID,", "queryID: q.firstID,"}, race},
		{bug{"read-mixes-timestamps", coordinator, "part.reply.Timestamp < pending.timestamp {", "false {"}, race},
		{bug{"read-drops-silent-home", session, "else if s.mayLackCommit(wait)", "else if false"}, scriptedTest{schedules, "TestReadWaitsForSilentHome"}},
		{bug{"read-forgets-dropped-home", session, "if wait.isSampled { //", "if false { //"},
			scriptedTest{"replica/read", "TestReadNeedsNoAnswerOfAHomeWhoseCommitHasArrived"}},
		{bug{"read-drops-unapplied-answer", session, "state.GetLastHandled(wait.home) >= wait.answer.lastSequence && ", ""},
			scriptedTest{"replica/read", "TestWaitingSessionKeepsAnAnswerUntilItsChunksAreApplied"}},
		{bug{"read-trusts-coordinator-clock", server, "min(request.Timestamp, s.estimateFastestTime()+maxCoordinatorLead.Microseconds())", "request.Timestamp"},
			scriptedTest{schedules, "TestFastClockOfCoordinatorRaisesNoLoggedClock"}},
		{bug{"read-passes-deferred-chunk", session, "w.position.isDeferred || ", ""},
			scriptedTest{"replica/read", "TestReadWaitsForACommitThatTheOwnerHasDeferred"}},
		{bug{"export-omits-unapplied-commit", session, " || w.session.export != nil", ""},
			scriptedTest{"replica/read", "TestExportWaitsUntilItsLogHasTheCommitsOfAHome"}},
		{bug{"read-misses-moved-transaction", server, "len(session.waits) > 0 && !session.isAnswered", "false"},
			scriptedTest{"replica/read", "TestChangeOfTheShardMapRestartsAReadThatAwaitsAHome"}},
		{bug{"read-passes-handover", pendingCommits, "exchange.KindHandover, ", ""}, scriptedTest{"replica/engine", "TestPreviewOfACommitNeedsItsPrepare"}},
		{bug{"read-passes-applied-commit", pendingCommits, " && p.PrepareTimestamp != 0", ""}, race},
		{bug{"read-returns-unconfirmed-view", session, "case session.view.isConfirmed:", "default:"},
			scriptedTest{"replica/read", "TestDeposedOrUnconfirmedOwnerReturnsNoValue"}},
		{bug{"home-answers-unconfirmed", answer, "if isConfirmed {", "if true {"},
			scriptedTest{"replica/read", "TestDeposedOrUnconfirmedHomeDoesNotAnswer"}},
	})
}
