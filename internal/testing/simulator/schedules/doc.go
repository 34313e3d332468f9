// Package schedules holds the scripted failure schedules. Each test steers a simulated cluster into one exact
// situation, asserts that it got there, and states what must follow. The simulator's checks run throughout, and
// at the end of each test require that every replica recovers and that nothing stays held.
//
// A seed varies only the delays. The flag -seeds sets the number of seeds for each schedule, and -logs
// prints the replicas' logs.
//
// The sections below list the evidence for each promise of docs/guarantees.md.
//
// # Acknowledged writes survive
//
//   - Scripted schedules: TestTwoLostDisksAreRebuiltAndCarryTheGroup, TestTwoCrashesRightAfterNodeReportsRecovery,
//     TestPowerCutOfWholeClusterDuringCommit, TestGroupFailsInEachPhaseOfCommit,
//     TestFailedHandoverStartsEachTransactionOnce, TestTerminationOvertakesAnswerToReservation.
//   - Other tests: TestFullPowerCut, TestPowerCutWithTwoOldDisksKeepsCommits, TestOneProbeRoundIsNotEnough,
//     TestPowerCutWithMissingPeerNeedsOperator, TestTwoLostDisksRejoin, TestCandidateWithStalledDiskCannotWinTermTwice,
//     TestRandomSchedules in consensus; TestDamageAtEveryOffset in wal.
//   - Simulator checks: durability, exactly-once, conflict, reply, outcome, liveness, leak.
//   - Promise check: 1.*.
//
// # Reads see committed snapshots
//
//   - Scripted schedules: TestReadIncludesCommitThatOneGroupHasNotApplied, TestReadWaitsForSilentHome,
//     TestCommitBetweenSamplesOfOneRead, TestReadsRaceWithCommits,
//     TestPausedLeaderWakesAfterSuccessorCommitted, TestDeadlinePassesWhileParticipantIsPreparedAndDown.
//   - Other tests: TestDeposedLeaderServesNoRead in consensus.
//   - Intents: TestCommitFollowsAReadThatHasMissedItsIntent, TestReservationWaitsForAReportedCredit,
//     TestReservationWithoutADebitGetsAnIntent, TestAnswerFromALaterEpochMakesItsHomeCut, TestHotCounterMovesBetweenItsCommits.
//   - Simulator checks: read, intent, money, lock.
//   - Promise check: 2.*.
//
// # Replicas agree, or the transaction is refused
//
//   - Scripted schedules: TestDivergingReplicaIsRefusedAndThenExcluded, TestLateMismatchingReplicaAppliesCertifiedEffects,
//     TestNondeterministicProgramTakesNoReplicaDown, TestAlteredStateStopsServingAndIsRebuiltOneAtATime,
//     TestDistantReplicasAreAwaited, TestStepThatFailsOnlyOnTheLeaderAbortsNothing,
//     TestSkippedReplicaIsReportedAndAwaitedAgainOnceHealthy, TestOnlyConsecutiveSoleMismatchesExclude,
//     TestDamagedReplicaMovesNoMoneyAndStopsNoOther, TestReplicaIsRebuiltAfterPanicOnlyIfMajorityHasPassedEntry,
//     TestSnapshotWithDamagedOpenTransactionIsNotConfirmed, TestValueThatIsDamagedDuringAReadIsNotReturned,
//     TestDamagedHistoryBlockReachesNoClient, TestDamagedIndexOfTheLeaderHidesNoRecord.
//   - Other tests: TestDifferingReplayIsRefusedAndChangesNoBalance,
//     TestSoleMismatchingReplicaIsExcludedAndGivesUpLeadership, TestBalanceAlteredOnDiskIsDetectedAndRebuilt,
//     TestMismatchInDistantSiteIsAwaited in endtoend.
//   - Simulator checks: attestation, state-hash, log-agreement.
//   - Promise check: 3.*.
//
// # Each reply is fetched once
//
//   - Scripted schedules: TestLeaderDiesDuringFetch, TestLastingConflictEndsAsAnUnknownOutcome,
//     TestDivergingLeaderSendsNoRequestAndIsExcluded, TestDivergingFollowerStopsNoRequest,
//     TestNewLeaderAttestsInheritedRequest.
//   - Other tests: TestRequestOnDroppedReusedConnectionIsNotResent, TestLateReplyIsNotGivenToTheNextRequest,
//     TestInvalidSignaturesFailOnlyTheirOwnRequests in fetch; TestDivergingLeaderSendsNoRequest,
//     TestFetchReportsAFailureOnlyIfItIsCertain, TestWaitingFetchesSurviveAChangeOfLeader,
//     TestRequestIsNotWrittenAfterItsFetchHasEnded, TestReplyWithAnInvalidSignatureIsKeptUntilTheKeyIsCorrected in
//     endtoend; TestSuccessorWaitsForTheLeaseOfALeaderThatMissesItsHandover in consensus.
//   - Simulator checks: fetch.
//   - Promise check: 4.*.
//
// # No majority, no progress
//
//   - Scripted schedules: TestMinorityCommitsNothingAndDeadlinesAbortAfterwards, TestCommitsResumeInTime,
//     TestGroupFailsInEachPhaseOfCommit, TestUnreachableGroupAffectsOnlyItsOwnTransactions,
//     TestPublicationsForUnreachableSubscriberAreBounded, TestFailingReadsLeaveNoSessionsInOtherGroups.
//   - Intents: TestUnusedIntentEndsInTime, TestSuccessorEndsTheIntentsOfADeadLeader,
//     TestHotCounterIsCreditedWhileItsOwnerIsUnreachable, TestDecisionThatWaitsForOneOwnerPreparesAfterItsTimeout.
//   - Other tests: TestFailoverTime, TestLeaderThatHearsNobodyIsReplaced in consensus.
//   - Simulator checks: durability, time, liveness.
//   - Promise check: 5.*.
//
// # A replayed choice never changes
//
//   - Scripted schedules: TestLeaderDiesAfterRecordingMatch, TestLeaderDiesAfterFollowersReplayedMatch,
//     TestPausedLeaderWakesAfterSuccessorCommitted, TestLeaderDiesDuringMassWakeUp, TestLeaderDiesAmongCompetingReceivers.
//   - Other tests: TestStepOnAnotherRecordIsVoid in engine.
//   - Simulator checks: replay, message, log-agreement.
//   - Promise check: 6.*.
//
// # Order
//
//   - Other tests: TestOrderWithoutFaults, TestMessageAfterTheTimeoutLosesAfterARestart,
//     TestMessageBeforeTheTimeoutWinsWhileItsOwnerIsUnreachable, TestProofForAnOpenTransactionOutlastsTheDefaultTTL,
//     TestRepeatedProofPrecedesOverdueTimeouts in endtoend.
//   - Models: TestRandomWaitsAgreeWithTheReferenceModel, TestRandomSelectsAgreeWithASequentialModel,
//     TestRandomLocksOfBranchesAgreeWithASequentialModel in engine.
//   - Simulator checks: order, lock, message.
//
// # Time
//
//   - Scripted schedules: TestClockJumpsChangeNoOutcome, TestTimersSetAfterOutageAreExact, TestSurvivorConfirmsTime,
//     TestSlowClockAfterOutage.
//   - Other tests: TestTimeAfterOutage, TestLatestTimeAfterOutage in groupclock.
//   - Simulator checks: time.
//   - Promise check: time-accurate.
//
// # Further properties
//
//   - One follower is dead or slow: TestFaultyFollowerDoesNotAddAttestationWait, TestFaultyFollowerDelaysFewTransactions.
//   - A program panics, loops, overflows its stack, allocates without bound or exits: TestMisbehavingProgramAbortsAlone in
//     endtoend; TestExhaustingTaskFailsAlone in workerpool; programs-abort-alone.
//   - The leader's machine, cgroup or address space is short of memory: TestLeaderThatIsShortOfMemoryHandsOver in
//     endtoend; TestShortageOfMemoryFailsOnlyTasksAboveTheLimit in workerpool.
//   - The leader's disk is slow: TestLeaderWithSlowDiskHandsOver.
//   - The group spans regions: TestLeaderWeighsStealTimeAgainstTheDistance, TestReturningRegionLeadsOnlyOnceItHasCaughtUp.
//   - A disk is full or stalled: TestFullOrStalledDisk; TestFullDisksAcknowledgeNothing in consensus; full-disk-named.
//   - A burst of resumptions, or a backlog that a new leader inherits: TestBurstDrainsAtTheSpeedOfTheWorkers,
//     TestCommitsResumeBeforeInheritedWorkIsLoaded, TestGroupWithoutProgressRaisesAlarm.
//   - More load than a group can carry: TestTwiceTheSustainableRate, TestReadOfBusyKeyEndsWhileCommitsAreSlow.
//   - A deployment, migration, pause or removal, also with a failover: TestLeaderDiesDuringMigration,
//     TestPauseSurvivesFailover, TestOldExecutablesAreRemovedOnEveryReplica; TestCheckReplay in engine;
//     TestMigrationUnderLoad in endtoend.
//   - A message does not decode as its channel's type: TestInvalidMessageIsKeptAndDescribed in endtoend;
//     malformed-refused.
package schedules
