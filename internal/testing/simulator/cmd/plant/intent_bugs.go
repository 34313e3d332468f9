package main

// The bugs in the packages leader/intents and engine/intents, one for each rule of their protocol.
func init() {
	const (
		decisions, owner     = "replica/leader/intents/decisions.go", "replica/leader/intents/owner.go"
		requester, responder = "replica/leader/intents/requester.go", "replica/leader/intents/responder.go"
		table, tracker       = "replica/engine/intents/table.go", "replica/engine/intents/tracker.go"
		counter, root        = "replica/engine/counter/intents.go", "replica/engine/intents.go"
		leaderTests          = "replica/leader/intents"
	)
	scripts, randomSteps := scriptedTest{"replica/engine", "TestScripts"}, scriptedTest{"replica/engine", "TestRandomCounterStepsUnderIntents"}
	addBugs([]testedBug{
		// The owner grants an intent.
		{bug{"answer-precedes-peer-hash", responder, "r.outputs.ReleaseRequest(applied.Index, true, func() {", "func(send func()) { send() }(func() {"},
			scriptedTest{leaderTests, "TestAnswerAwaitsAPeersHashAndCoversEarlierReads"}},
		{bug{"answer-ignores-open-read", "replica/leader/operations.go", "d.intentResponder.ObserveRead(timestamp)", ""},
			scriptedTest{schedules, "TestCommitFollowsAReadThatHasMissedItsIntent"}},
		{bug{"answer-omits-backup-epoch", "replica/leader/dispatcher.go", "d.streams.SendFrame(group, frame)", "d.peers.SendToScheduler(group, frame)"},
			scriptedTest{schedules, "TestAnswerFromALaterEpochMakesItsHomeCut"}},
		{bug{"grant-below-floor", table, "return floor <= id && ", "return "}, randomSteps},
		{bug{"grant-above-window", table, "return floor <= id && id < floor+IDWindow", "return floor <= id"}, randomSteps},
		{bug{"intents-applied-late", "replica/apply_early.go", `"intent_requests", "intent_floors",`, ""}, scriptedTest{schedules, "TestSerialRoundsOfAContractUnderLoad"}},

		// The home commits.
		{bug{"refusal-counts-as-grant", owner, "if isRefused {", "if isRefused && false {"}, scriptedTest{leaderTests, "TestRefusalAffectsOnlyItsCounter"}},
		{bug{"repeated-request-grows", owner, "o.open, o.sentCount = nil, ", "o.sentCount = "},
			scriptedTest{leaderTests, "TestRepeatedRequestGetsNoFurtherAddress"}},
		{bug{"decision-names-highest-id", decisions, "min(decision.IntentIds[index]", "max(decision.IntentIds[index]"},
			scriptedTest{leaderTests, "TestDecisionCoversTheAnswersOfAllItsCounters"}},
		{bug{"decision-omits-clock", decisions, "max(decision.IntentClock, c.grant.Clock)", "0"}, scriptedTest{}},
		{bug{"commit-ignores-intent-clock", tracker, "max(t.shared.Root.Clock, decision.IntentClock)", "max(t.shared.Root.Clock, 0*decision.IntentClock)"},
			scriptedTest{schedules, "TestCommitFollowsAReadThatHasMissedItsIntent"}},
		{bug{"commit-below-floor", tracker, " || decision.IntentIds[index] < s.Root.Streams[group].IntentFloor", ""}, randomSteps},
		{bug{"reservation-needs-no-intent", "replica/engine/intents/addresses.go", "!isListed && ", "!isListed && false && "},
			scriptedTest{schedules, "TestReservationWithoutADebitGetsAnIntent"}},
		{bug{"unchecked-direct-debit", tracker, "if e.Delta < 0 && ", "if false && "}, randomSteps},
		{bug{"commit-shares-earlier-timestamp", "replica/engine/exchange/direct_commit.go", "b.timestamp = s.Root.Clock + 1", "b.timestamp = s.Root.Clock"},
			scriptedTest{}},
		{bug{"decision-never-times-out", owner, "now-o.unanswered[0].sendTime >= answerTimeout", "false"},
			scriptedTest{schedules, "TestDecisionThatWaitsForOneOwnerPreparesAfterItsTimeout"}},
		{bug{"answer-timeout-is-fixed", owner, "max(minAnswerTimeout, 2*o.answerDelay, 2*minDelay)", "minAnswerTimeout"},
			scriptedTest{schedules, "TestSlowOrDistantOwnerCausesNoLastingPrepares"}},
		{bug{"request-is-not-repeated", requester, "o.sentCount = 0", ""}, scriptedTest{schedules, "TestRequestIsRepeatedToTheOwnersNextLeader"}},

		// Intents end.
		{bug{"floor-awaits-a-commit", requester, " || o.floor < o.overdueFloor", ""}, scriptedTest{schedules, "TestUnusedIntentEndsInTime"}},
		{bug{"unused-intent-waits-for-aging", owner, "o.overdueFloor = max(o.overdueFloor, c.requestedID+1)", ""}, scriptedTest{schedules, "TestUnusedIntentEndsInTime"}},
		{bug{"hot-intent-is-not-renewed", owner, "now-o.agingTime >= agingInterval", "false"}, scriptedTest{schedules, "TestLargeCreditEndsTheIntentOfAHotCounter"}},
		{bug{"hot-intent-ends-in-outage", owner, "(c.isProbeAnswered() || !c.isGranted())", "true"},
			scriptedTest{schedules, "TestHotCounterIsCreditedWhileItsOwnerIsUnreachable"}},
		{bug{"new-leader-keeps-intents", tracker, "if !t.shared.IsQuiesced() {", "if false {"}, scriptedTest{schedules, "TestSuccessorEndsTheIntentsOfADeadLeader"}},

		// Refusals and credits wait.
		{bug{"refusal-ignores-intents", counter, "return awaitsIntent || ", "return "}, scriptedTest{schedules, "TestReservationWaitsForAReportedCredit"}},
		{bug{"floor-resumes-no-waiter", root, "s.counter.ResumeIntentWaiters(home)", ""}, scriptedTest{"replica/engine", "TestEndOfAnIntentResumesARead"}},
		{bug{"full-counter-gets-intent", table, " && t.accounts.GetMaxAmount(address) < CounterLimit", ""}, scripts},
		{bug{"unlimited-stream-credit", tracker, "s.Root.Streams[group].IntentCredit+t.credits[index] > maxStreamCredit", "false"},
			scriptedTest{"replica/engine", "TestCreditQuotaOfAStreamResetsItsIntents"}},
		{bug{"large-credit-ignores-intents", counter, "e.Kind == progress.EffectAdd && e.Delta > 0", "e.Kind == progress.EffectAdd && false"}, scripts},
		{bug{"renewal-overtakes-large-credit", counter, "s.intents.SuspendGrants(a.Address)", ""},
			scriptedTest{schedules, "TestLargeCreditEndsTheIntentOfAHotCounter"}},

		// Shards move, and clusters are upgraded or restored.
		{bug{"move-does-not-prepare", root, "s.home.PrepareAwaitingTransactions()", ""}, scriptedTest{schedules, "TestHotCounterMovesBetweenItsCommits"}},
		{bug{"move-keeps-intents", root, "s.intentTracker.ResetStream(int(move.Source))", ""}, scripts},
		{bug{"moving-counter-gets-intent", table, " && !t.shared.IsMoving(shard)", ""}, scriptedTest{"replica/engine", "TestMovedCounterLeavesNoIntentInItsSource"}},
		{bug{"removed-group-keeps-intents", root, "s.intentTracker.ResetAllStreams()", ""}, scriptedTest{"replica/engine", "TestRemovedGroupLeavesNoIntent"}},
		{bug{"seal-ignores-intents", "replica/engine/seal.go", "s.intents.GetCount() > 0", "false"}, scriptedTest{"replica/engine", "TestSealAwaitsTheEndOfAllIntents"}},
		{bug{"point-omits-intents", tracker, "max(stream.IntentSequence, decision.IntentSequences[index])", "0"},
			scriptedTest{"replica/engine", "TestArchivePointOfACommitDependsOnItsIntent"}},
	})
}
