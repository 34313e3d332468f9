// Package checker checks a recorded history against the documented claims. It knows the semantics of
// the deployed programs and nothing about the implementation.
//
// # Claims
//
// The number is that of the promise. An outage is a fault that leaves a group without a majority.
//
//   - 1.starts-survive: Every acknowledged start exists at the end. On the idle cluster, only transactions that lack a
//     message are open.
//   - 1.outcomes-stable: All reports of an outcome are equal, up to the final lookup.
//   - 1.messages-survive: No transaction keeps waiting or times out although its message was acknowledged.
//   - 1.cancellations-survive: An accepted cancellation is the outcome. None is acknowledged for a transaction that
//     commits.
//   - 1.ids-deduplicated: One request per ID is accepted, none after an acknowledgment, and the transaction has that
//     request's input.
//   - 1.duplicates-have-originals: A raw request is a duplicate or a conflict only if another one can have taken effect.
//     One that a node forwarded during a fault or a change of leader may be its own duplicate.
//   - 1.start-conflicts-refused, 1.message-conflicts-refused: A known ID with another program, input or payload is a
//     conflict, never a duplicate.
//   - 1.retries-never-conflict: A start or message with the stored content is never a conflict, through the Go client or a
//     raw call.
//   - 1.messages-consumed-once: A message has at most its number of committed receivers.
//   - 1.refusals-have-no-effect: A write that failed with a code other than outcome_unknown left no trace.
//   - 1.lookups-linearizable: No query returns an earlier state than one that was reported before it was sent.
//   - 1.stream-exactly-once: WatchOutcomes delivers each outcome once.
//   - 1.nodes-recover: Within 60 s of a scenario, every node is a voter with a complete history. No node exits by itself.
//   - 2.reads-are-snapshots: Each value equals the sum of the commits at or below the read's timestamp.
//   - 2.uncommitted-invisible: No read sees an effect of a suspended or aborted transaction.
//   - 2.reads-are-fresh: A read includes every commit that was reported, or seen by another read, before it was sent.
//   - 2.money-conserved: The final balances add up to the deposits.
//   - 2.locks-serialize: Each increment read the value that the previous one wrote.
//   - 2.reservations-released: Once an abort is reported, and for every account at the end, exactly the whole balance can
//     be reserved.
//   - 3.majority-attests: Each commit has one hash and three attesters, none of which was unreachable throughout.
//   - 3.divergence-refused: A diverging transaction aborts with replay_mismatch, or commits what a majority attested.
//   - 3.state-hashes-agree: Nodes report the same state hash at the same index.
//   - 3.one-leader-per-term: No two nodes lead one term.
//   - 4.at-most-once: An endpoint that is not idempotent gets a request again only after 401 or 429.
//   - 4.failure-is-certain: A program gets ErrFetchFailed only if the feed answered every attempt that reached it with a
//     4xx status.
//   - 4.refusals-only-delay: 401 and 429 do not fail a fetch before its timeout.
//   - 4.same-idempotency-key: A resent request keeps its key, and no other request has that key.
//   - 4.one-reply-seen: All executions saw one reply to their own request, and the payout follows from it.
//   - 4.no-request-after-reply: No request arrives over 1 s after its reply was committed, except from a paused or
//     isolated leader.
//   - 4.bad-signatures-rejected: No program gets past a forged, replayed, altered or unsigned reply.
//   - 5.no-acknowledgment, 5.no-read: No write or read that is sent during an outage succeeds before its end, except as
//     the duplicate of an earlier write, or a conflict with one.
//   - 5.no-progress: A transaction that becomes runnable during an outage neither resumes in nor commits to that group, except
//     to counters that its home was changing when the outage began.
//   - 5.minority-refuses: A node that is cut off from the majority serves nothing by itself.
//   - 5.deadline-in-outage: A deadline that passes during an outage aborts its transaction.
//   - 5.other-groups-commit, 5.other-groups-read: The other group commits and serves reads during the second half of an
//     outage.
//   - 6.choices-never-change: All requests and the result disclose the same match, random number and time.
//   - 6.records-only-grow: Each audited record is a prefix of the final one.
//   - 6.choices-valid: A matched message was sent to that key by the right sender and had not expired. No timeout fires
//     early.
//   - aborts-justified: Each abort has its cause in the record. No deadline or fetch timeout fires more than 0.5 s early.
//     An invalid signature ends a fetch only at its timeout. A lost reply waits for the operator or the fetch timeout if
//     the contract has no AllowAbort.
//   - time-accurate: tx.Now is right within 0.5 s, and nothing commits that resumed after its deadline.
//   - cancellation-disabled: A contract that disabled cancellation before a request that the feed received is not
//     cancelled. No cancellation is refused before the program can have disabled it, sent a request without AllowAbort, or
//     committed.
//   - aborts-list-requests: An abort lists the key of each request that the feed may have processed. A contract without
//     AllowAbort is not cancelled after one.
//   - effects-at-commit: A program's message and start take effect if and only if it commits, and not while it sleeps.
//   - error-codes-documented: Only a call with Reprise-No-Forward gets not_leader. No write gets internal.
//   - malformed-refused: Exactly the messages of the wrong type get invalid_argument.
//   - programs-abort-alone: Each misbehaving program gets its own code.
//   - full-disk-named: A node with a full disk names the cause and does not serve.
//
// The feed's forged and lost replies raise the alarms signature, unresolved_request and overdue until the workload
// resolves them, so "healthy" here means that a group has no other problem. Only monitoring.alarms-end makes no such
// exception.
//
//   - security.valid-admitted: No call within the scopes of a valid token is denied.
//   - security.scopes-enforced, security.invalid-denied, security.revoked-denied: A call outside the scopes, with an
//     invalid or expired token, or sent after token revoke returned, is denied or unavailable. Even not_found or
//     not_leader is a violation.
//   - security.returning-nodes-deny: The same at nodes that were crashed or paused for the whole revocation.
//   - security.revocation-succeeds: token revoke succeeds with two nodes away.
//   - security.denials-have-no-effect: Such a start, message or cancellation leaves no trace, whatever its answer was.
//   - security.streams-end: No stream delivers a transaction that was started after its token's revocation or expiry.
//   - security.secrets-hidden: No record, error or log has the header that the feed quotes in its failures. No log has the
//     administrator's token.
//   - operations.restart: SIGTERM ends a node with status 0 within 21 s. Within 60 s, /safe-to-stop and /readyz succeed
//     and the cluster is healthy.
//   - operations.upgrade: The cluster serves after a restart on the present release. The previous release then exits with
//     status 1.
//   - operations.replace, operations.old-machine-refuses: cluster replace succeeds. The old machine answers only
//     unavailable.
//   - operations.reload, operations.retired-key-rejected: Every node loads new keys, and an invalid file raises the alarm.
//     No program gets a reply that a removed key signed.
//   - releases.succeed: deploy and the deployment commands succeed.
//   - releases.right-deployment: A transaction ends on the deployment that was active at its start, or on the target of a
//     later migration. One that was suspended throughout a migration has moved.
//   - releases.pause-stops: During a pause no start is accepted, and a transaction that gets its message sends no request
//     and does not commit.
//   - audit.verifies: 60 random finished transactions are exported and pass verify. With another ID in the file, or with
//     another key for a reply, they fail.
//   - export.is-snapshot: An export has, once each, exactly the values that follow from the commits at or below its one
//     timestamp.
//   - export.is-fresh, export.needs-majority: It includes every commit that was reported or read before it began. None
//     succeeds during an outage.
//   - describe.agrees: A description has the transaction's input, message and outcome, and no earlier state than one that
//     was reported.
//   - describe.explains-wait: For a stuck contract it names the awaited key, the reservation and the unmatched proof.
//   - list.agrees: Entries match the filter and the outcomes, and occur at most once as open and once as finished. No
//     acknowledged transaction is missing, unless it was aborting.
//   - monitoring.faults-shown: 1 s after a crash and 3 s after a follower's silence, the group is not healthy and its
//     other nodes are not safe to stop.
//   - monitoring.all-groups-shown: Every cluster status has every group.
//   - monitoring.signature-alarm: A leader that has aborted a transaction for an invalid reply has the alarm from 1 s
//     later until that reply is 59 s old.
//   - monitoring.alarms-end: No node has that alarm without an invalid reply to its group in the last 65 s, or 1 s after
//     its leadership. Once the feed signs correctly, cluster status --wait succeeds within 80 s.
//   - monitoring.counts-grow, monitoring.counted-once: activity never decreases within an epoch. The metrics count no more
//     starts or outcomes than there are transactions.
//   - backup.succeeds, restore.succeeds: The commands succeed, and all restored nodes run.
//   - backup.is-complete: The restored cluster has every start, message, cancellation, choice and outcome that was
//     acknowledged or disclosed before the backup began.
//   - backup.is-consistent: Its exports and reads, paused and at the end, are exactly the effects of its commits. No
//     update is lost, no message is consumed twice, and effects-at-commit holds.
//   - restore.holds-requests: No request precedes the release of its endpoint.
//   - restore.holds-timers: Before resume no deadline, timeout or sleep ends, and an overdue contract that gets a proof
//     commits with it. Overdue deadlines fire at most 5 s after half of their remaining time.
//   - restore.money-conserved: The balances add up to the deposits, and exactly those can be reserved from every account
//     of the idle cluster. A probe that was started during the backup may also end with insufficient_funds, because the
//     cut need not have its account's deposit or the previous probe's abort. Its account must be among those that are
//     probed again.
//   - restore.executes-once: The start of an ID in the backup is a duplicate, or with another input a conflict. Each ID
//     has one outcome and adds to its counter at most once.
//   - restore.contracts-settle: Each suspended contract without a hazard commits once it has a proof, unless the timeout
//     that it set for its quote expires.
//   - restore.requests-safe: Requests keep the source's idempotency keys. No transaction in the backup calls the endpoint
//     that is not idempotent.
//   - retention.outcomes-remain: No outcome expires within retention of its start. An expired one has no result, and keeps
//     its status, code and timestamp, also after a restart.
//   - retention.ids-deduplicated: The start of an expired ID is a duplicate, or with another input a conflict.
//   - overload.refuses-or-commits: Some deposits of the overload get overloaded, and none of those exists. Every
//     acknowledged one commits.
//
// The checker's tests change a correct history in one way at a time, and require that the right claim fails. Each claim
// has at least one such test.
//
// # Measurements
//
// run and check fail when a limit is exceeded, so use an otherwise idle machine. go test only prints them.
//
//   - failover-after-crash: The leader's crash; The first reported commit of a transaction that became runnable in that
//     group afterwards; 2 s.
//   - failover-after-silence: The leader's pause or isolation; The same; 3 s.
//   - p99-one-follower: Sending a proof while one follower is dead, paused or slow; The reported commit. These contracts
//     make two requests, one more than a freight contract; 100 ms.
//   - deadline-lateness: A deadline, without faults or during a clock jump; The reported abort; 0.5 s.
//
// Two claims about the maintenance scenarios belong here, because an overloaded machine can cause an election or a lock
// timeout.
//
//   - operations.no-abort: No transaction aborts with lock_timeout, or for an unknown outcome that neither the feed nor a
//     fetch timeout caused. A restored contract's fetch timeout is accepted.
//   - operations.no-failed-call: Every valid write and every read of the Go client succeeds. A conflict counts as an
//     answer. A cancellation that the program has disabled, that follows the commit or that finds no transaction is not valid.
//
// Lateness includes the delivery by the outcome stream, and is not measured within 5 s after a fault.
//
// # Not covered
//
//   - Sustained overload, limits other than max_backlog, and whether memory and disk use level off: The overload lasts
//     only seconds. The soak run measures the levels.
//   - The deletion of expired files, the end of a message ID's deduplication, expired certificates, alarms that last 10
//     minutes: They take longer than a run.
//   - A choice that a replica has replayed but that no request or audit has disclosed; the order of receivers and lock
//     waiters: A client cannot see the order in the log. The simulator checks the choices.
//   - Corruption of a running node's memory or files, three lost disks, nodes with different settings, peer
//     authentication: They need access to a node's internals, or are outside the fault model.
//   - Retry-After, key_retention, 409, a kept reply that a new key verifies, start_conflict, foreign cursors, undeclared
//     names, another shard map: No claim yet.
//   - Held transactions, a migration that fails to replay, changed message types: Every deployment of the check replays
//     the records of the others.
//   - Branches, shared locks, Where, the API's limits and JSON, web pages, the console, vet and reprisetest: The workload
//     does not use them, and they are tested without faults.
//   - Alarms other than signature, configuration and a full disk; /livez; the revocation of long waits: No claim yet.
//   - counter reserved, other filters of tx list, and the inspection commands' output: The check calls their API, and
//     probes reservations with transactions.
//   - Lists of processed requests, and faults under load after a restored cluster has resumed: Each variant needs a
//     restore of its own. The simulator covers the lists.
//   - The loss of unsynced writes, on one machine: A killed process loses none.
package checker
