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
//   - Scripted schedules: TestReadWaitsForCommitThatOneGroupHasNotApplied, TestCommitBetweenSamplesOfOneRead,
//     TestPausedLeaderWakesAfterSuccessorCommitted, TestDeadlinePassesWhileParticipantIsPreparedAndDown.
//   - Other tests: TestDeposedLeaderServesNoRead in consensus.
//   - Simulator checks: read, money, lock.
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
//   - A disk is full or stalled: TestFullOrStalledDisk; TestFullDisksAcknowledgeNothing in consensus; full-disk-named.
//   - A burst of resumptions, or a backlog that a new leader inherits: TestBurstDrainsAtTheSpeedOfTheWorkers,
//     TestCommitsResumeBeforeInheritedWorkIsLoaded, TestGroupWithoutProgressRaisesAlarm.
//   - More load than a group can carry: TestTwiceTheSustainableRate, TestReadOfBusyKeyEndsWhileCommitsAreSlow.
//   - A deployment, migration, pause or removal, also with a failover: TestLeaderDiesDuringMigration,
//     TestPauseSurvivesFailover, TestOldExecutablesAreRemovedOnEveryReplica; TestCheckReplay in engine;
//     TestMigrationUnderLoad in endtoend.
//   - A message does not decode as its channel's type: TestInvalidMessageIsKeptAndDescribed in endtoend;
//     malformed-refused.
//
// # Details of the guarantees
//
// These complete docs/guarantees.md.
//
// # Skipped replicas
//
// reprise cluster status names each replica that it skips:
//
//   - down: The leader has had no status from it for 2 s.
//   - catching_up: It is more than 256 log entries behind, is not yet a voter, or waits to be rebuilt.
//   - slow: An attestation was still missing attestation_wait plus two of its round trips after the majority's, or its
//     attestations are on average later than half of attestation_wait plus those round trips. Under load, a replica that
//     keeps applying the log may also take four times as long as the majority, or twice as long for more than 0.5 s. It is
//     awaited again once it answers in time and has had no timeout for 200 ms, or after 2 s without a commit. The 200 ms
//     double, up to 2 s, if it is skipped again within 2 s. A round trip counts as 500 ms until it is measured, and a
//     longer route counts from the first message that it delays. The status names the replica for at least 1 s after a
//     decision has skipped it.
//   - excluded: It was the only dissenter three times without a matching replay of that program in between. Its dissent is
//     ignored for that deployment, with an alarm, and it is not ready. That applies to at most one replica of a group, and
//     can also hide a nondeterministic program's dissent there.
//
// # Damaged memory
//
//   - The indexes of the history, the records, the accounts and the data cache, and that cache's flags, have checksums,
//     parity or copies, so one flipped bit there hides no ID, record or value. Pointers, lengths, positions and temporary
//     buffers have no check.
//   - A replica whose state hash differs from the majority's stops serving within about a second, and is rebuilt. One that
//     finds a record or cached value with a wrong checksum restarts from its disk. Stored data is verified whenever it is
//     loaded.
//   - A replica that fails an assertion while applying an entry is rebuilt only if a majority has applied that entry.
//     Otherwise it keeps its data and restarts every 3 s, with the alarm diverged.
//
// # Order
//
//   - A wait times out once the owners of all its keys agree, and the clock of its home group, which tx.Now shows, has
//     reached the timeout too.
//   - After a rejected message, a wait's timeout continues by the clock of its home group.
//   - A program's message is accepted between the end of the program and the report of its commit. Its locks are free from
//     then too.
//
// An answer that depends on another group's log waits for that group, at most until the deadline, which the home group
// decides alone:
//
//   - Any answer to a wait: The owner of its key, also of a topic.
//   - One that a program's message may change: The sender's home. If that is reachable but undecided, the message gives up
//     its position after 1 s.
//   - One that a message may change which was just granted to a Select across groups: The home of that Select.
//   - ErrLockTimeout behind finished holders, or overflow beside a finished debit: Their homes, until these have reported
//     that they are undecided.
//
// # Time after an outage
//
// After a time without a majority, the leader may reach fewer than three correct clocks. That can cause further delay, but
// ends nothing earlier:
//
//   - A clock is slow by less than the downtime plus 2 s: Log time and tx.Now lag by up to its error until a third correct
//     clock returns. Deadlines, timeouts and TTLs from before the outage end late by at most as much. Outcomes that are
//     recorded meanwhile leave the history that much sooner.
//   - A deadline, timeout or TTL is set during that lag: It ends on time, because it has two timers.
//   - A clock is fast, and all reachable nodes have restarted: New deadlines, timeouts and TTLs are late by any further
//     time without a leader, at most by that clock's error. A reported deadline includes that error, and the ID of a
//     message stays a duplicate for that much longer.
//
// # Unreachable groups
//
//   - Once the messages for an unreachable group reach max_outbox_bytes, a start whose first step involves that group is
//     refused with overloaded, and a later step that involves it waits. Publications for its subscribers, and starts that
//     transactions request, can add more. At eight times the limit, the sending group refuses the publications to which
//     that group subscribes.
//
// # Resources
//
//   - One follower is dead or slow: Only the commits in progress wait for it: attestation_wait, two of its round trips and
//     up to 10 ms more. A fetch that it was to attest waits up to 20 ms and two round trips. One that keeps applying the
//     log counts as slow once its replays have taken twice as long as the majority's for 0.5 s.
//   - A program panics, loops, overflows its stack, allocates without bound or exits: It aborts alone with panic,
//     cpu_limit, stack_overflow, memory_limit or worker_crash, or is held. Its starts get overloaded while 256 of its
//     first steps, or max_backlog of its later ones, wait for a process of their own. Other transactions continue.
//   - The leader's machine, cgroup or address space is short of memory: After five attempts at one step it hands over if a
//     follower can execute it, and nothing aborts. A follower abstains from that replay. If no machine of the group can
//     execute the step, only that transaction waits, and the alarm stalled names it.
//   - The leader's disk is slow: It hands over to a faster follower.
//   - A disk is full or stalled: The node acknowledges nothing, gives up leadership, names the cause in its status, and
//     recovers by itself. A stall is noticed after 2 s.
//   - A burst of resumptions, or a backlog that a new leader inherits: It drains at the speed of the workers. The alarm
//     stalled reports work that makes no progress.
//   - More load than a group can carry: Starts are refused with overloaded, before messages and cancellations are. Nothing
//     acknowledged is lost. Memory and the log level off, and the history grows with the outcomes. The heaviest program is
//     refused first, at an expected wait of 50 ms.
//   - A deployment, migration, pause or removal, also with a failover: No transaction fails because of it, unless
//     deployment remove deletes a deployment that its child needs. A transaction moves only to code that replays it.
//   - A message does not decode as its channel's type: It is refused with invalid_argument. If another deployment has
//     accepted it, the receiver rejects it.
package schedules
