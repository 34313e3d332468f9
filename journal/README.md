# Journal

Each entry records one design decision: its problem, the options, what failed and the measurements. Figures are those of the time;
the [manual](../README.md#documentation) has the current ones. "The starting design" is the plan from which the project began.

## Decisions

### Format 7

- [The time of the tests, and tests that failed under load](test-time.md)
- [Opening format version 7: one previous format, and resized clusters](format-version-7.md)
- [The pause of an upgrade: calls wait, and the bridge is a child process](upgrade-pause.md)
- [Measuring the phases of a resumption](phases-of-a-resumption.md)
- [One cost for placing a leader](cost-of-a-leader.md)
- [Intents instead of prepares](intents.md)
- [Requesting intents: reuse, floors and prediction](requests-for-intents.md)
- [One population on several players](sharded-load.md)
- [The times of a transaction's choices](times-of-choices.md)
- [A model of intents and of reads in one pass](model-of-intents.md)
- [Reads in one pass](reads-in-one-pass.md)
- [Reads and clock skew](reads-and-clock-skew.md)
- [Comparing engines by replay](replay-oracle.md)
- [Checking intents and one-pass reads on real processes](counter-check.md)
- [A second check of intents and one-pass reads, at their limits](limits-of-intents.md)
- [The leader's own hash in its entry: refuted](leader-hash.md)
- [Where the time goes with intents](time-with-intents.md)
- [An abort is shown only once its home's log is archived](abort-waits-for-its-own-log.md)
- [After a lossy restore, a transaction waits for its confirmation](confirmations-after-a-lossy-restore.md)
- [An independent check of aborts, confirmations and the upgrade](check-of-restores-and-upgrades.md)
- [Fragments in statfs, and missing names on NFS](file-system-semantics.md)
- [A replaced bridge served a revoked token](replaced-bridge-served-a-revoked-token.md)

### Format 6

- [The last fixes of format 6: cost, regressions and checks](last-fixes-of-format-6.md)
- [Fixes at the limits: what they cost, and what they broke](fixes-at-the-limits.md)
- [The fixes that came with format 6: cost, checks and what remains](fixes-of-format-6.md)
- [Where the time goes at full size](time-at-full-size.md)
- [Opening the data of the fourth release](format-version-6.md)
- [Three old disks, a restored virtual machine, and a false vouch](old-disks-beyond-the-limit.md)
- [Repeated runs of the tests with real processes](repeated-test-runs.md)
- [Four schedules passed only by their seed](schedules-that-passed-by-their-seed.md)
- [What a stage, a follow-up and a moved transaction inherit](stage-inheritance.md)
- [Limits of waits, cancellations and replay that have no fix](limits-without-a-fix.md)
- [A server that processes a stream beyond its GOAWAY](streams-beyond-goaway.md)
- [A reused term hid lost commits](reused-term.md)
- [The compatibility test sent a request to the bank of its recording](recording-bank-got-a-later-request.md)
- [Checks that had been relaxed or deleted, and a split of two against two](restored-checks.md)
- [An expired node certificate kept its access](expired-node-certificate.md)
- [One token's incomplete uploads displaced all others](incomplete-uploads.md)
- [A signature does not cover a program's headers](unsigned-request-headers.md)
- [What a node cannot fix for earlier executables and lost map values](limits-of-earlier-releases.md)
- [A stale `failed` followed a processed retry](stale-failed-resolution.md)
- [Outputs after one round trip](stored-hashes.md)
- [Packets and entries of a distant group](entries-of-a-distant-group.md)
- [The bridge refused an archive with a witness](bridge-refused-witness.md)
- [The slots of an earlier leader's requests](inherited-slots.md)
- [A damaged object of the archive raised no alarm](damaged-archive-object.md)

### Rules of format 5, which replace earlier entries on their subjects

- [Apply decides a cancellation](cancellation-in-apply.md)
- [A claim for every attempt with effects, and an operator for lost replies](claimed-attempts.md)
- [The cost of format version 5 on the main job](cost-of-version-5.md)
- [Generations order tokens and certificates](credential-generations.md)
- [Cursors inside a block](cursors-inside-blocks.md)
- [Format 5 on separate machines](separate-machines.md)
- [Format 5 against PostgreSQL and Restate](peer-comparison.md)
- [HTTP transports, and which replies count](http-transports.md)
- [Checking the conversion and the payment rules from outside](independent-release-and-bank-checks.md)
- [A settlement service built from the manual](settlement-trial.md)
- [A migration compares the Go values that both programs get](migration-rule.md)
- [One Apply, and state as logical rows](one-apply-and-logical-rows.md)
- [The owner of a key decides each wait](owner-decides-waits.md)
- [Python and TypeScript clients](python-and-typescript-clients.md)
- [A restore holds every request with effects, and stops one clock](restore-holds-and-timer-clock.md)
- [A request with effects waits for the archive's cut](continuous-archive.md)
- [An archived object counts only once it has a receipt](archive-receipts.md)
- [What a restore can prove](limits-of-a-restore.md)
- [Review of the remaining limits and of the checks](review-of-limits-and-checks.md)
- [Upgrading through a sealed state](sealed-state-upgrade.md)
- [Fingerprints of secrets in the replicated configuration](secret-fingerprints.md)
- [Vet reports every unsorted iteration over a Go map](sorted-map-iteration.md)
- [Set stores its argument, and structs carry their unknown fields](unknown-map-fields.md)
- [Deadlock detection outside Apply](deadlock-detection-outside-apply.md)
- [One scheduler and one admission rule](one-scheduler.md)
- [A share of the window for each sending group](chunk-shares.md)
- [Keeping backlogs out of streams](backlogs-outside-streams.md)
- [A large step occupies a slot for every four effects](large-steps.md)
- [Workers for a slow program](worker-share.md)
- [One queue for the unfinished work of Apply](task-queue.md)

### Execution

- [The step function](step-function.md)
- [Matches are made by Apply, and the leader executes ahead](matching-in-apply.md)
- [Executing ahead of answers and buffered messages](executing-ahead.md)
- [Whose replay a commit waits for](replay-before-commit.md)
- [The latency that one faulty follower adds](faulty-follower-latency.md)
- [The cost of a worker exchange](worker-exchange.md)
- [Isolating a task that exhausts its worker](worker-isolation.md)
- [A value means what encoding/json says](payload-encoding.md)
- [A leader's outputs wait for a peer's state hash](output-confirmation.md)

### Transactions

- [Committing across groups](cross-group-commit.md)
- [The home group does not prepare](home-commit.md)
- [Snapshot reads without stored versions](snapshot-reads.md)
- [Time in log entries](group-time.md)
- [Pacing mass wake-ups, bursts of timers and fetch backlogs](background-budget.md)
- [The work of one entry](bounded-apply.md)
- [A known ID with other content](id-conflicts.md)
- [A message against a timeout](timeout-order.md)
- [The order of one key's messages](channel-order.md)
- [Deadlocks](deadlock-detection.md)
- [Messages that a receiver cannot decode](rejected-messages.md)
- [The default TTL](default-ttl.md)
- [A read that waits for no outcome](reads-of-hot-accounts.md)

### Fetches

- [Sending a request at most once](fetch-claims.md)
- [The HTTP client for fetches](fetch-client.md)
- [Socket loops for fetches and the feed](socket-loops.md)
- [Verifying signed replies](signature-verification.md)
- [Misconfigured and failing endpoints](endpoint-misconfiguration.md)
- [Reporting a failed fetch only if the failure is certain](fetch-certainty.md)
- [Attesting a request before it is sent](fetch-attestation.md)
- [A lease for requests to endpoints](leader-lease.md)
- [One gate per endpoint](endpoint-gate.md)
- [Requests to ordinary HTTP APIs](http-requests.md)
- [An HTTP/2 session on the bare framer](multiplexed-fetches.md)

### Consensus and recovery

- [Driving raft: writes, messages and timers](raft-driver.md)
- [Consensus on its own stage](log-stage.md)
- [A leader with a slow disk](slow-leader.md)
- [Recovering from an empty or old disk](old-disk-recovery.md)
- [A snapshot waits for a peer's state hash](snapshot-confirmation.md)
- [Catch-up behind 3 million contracts](catch-up.md)
- [A group that is initialized again](lost-group-state.md)
- [The serial rounds of a contract](commit-path.md)
- [Failover without the election timeout](fast-failover.md)
- [The time to restart a whole group](restart-time.md)
- [Suspended transactions on disk](rows-on-disk.md)
- [Reading rows ahead of Apply](row-read-ahead.md)
- [The cost of frequent snapshots](snapshot-cost.md)

### Storage

- [How log segments get their disk blocks](log-segments.md)
- [Telling a torn log tail from corruption](log-recovery.md)
- [Compressing entries and snapshots](log-compression.md)
- [Containers of the replicated state](state-containers.md)
- [One record per transaction](one-record-per-transaction.md)
- [The cache of committed data](committed-data-cache.md)
- [Loading values before Apply](values-before-apply.md)
- [The layout of the history](history-layout.md)
- [The history as columnar pages](history-format.md)
- [Recovery of the history](history-recovery.md)
- [The history is outside Apply and outside snapshots](history-outside-snapshots.md)
- [ID look-up on every replica, or on the leader only](id-lookup.md)
- [How long a message's ID is a duplicate](message-deduplication.md)

### Network and clients

- [Transport between nodes](peer-transport.md)
- [Flow control for file transfers](file-transfer.md)
- [HTTP/1.1 or HTTP/2 for the client](client-transport.md)
- [When the client sends a batch](client-batching.md)
- [Batches in the API: their clock, their encoding, and forwarded writes](api-batches.md)
- [How a client notices a silent leader](leader-failure-detection.md)
- [Expired outcomes](expired-outcomes.md)
- [Stream cursors](stream-cursors.md)
- [Unknown names and the empty key](unknown-names.md)
- [One window per refused scope](client-windows.md)
- [One address is enough](one-address.md)
- [One relay layer between groups](relay-layer.md)
- [The client's calls to many groups, and the fetch](calls-to-many-groups.md)

### Structure

- [The layout of internal/](package-layout.md)
- [The leader's components](leader-components.md)
- [The leader's scheduling on its own stage](scheduling-stage.md)
- [Three optimizations, each measured alone](mechanisms-measured-alone.md)
- [Splitting the engine by role and by shard](engine-roles.md)

### Performance

- [Figures of the first release](first-release-figures.md)
- [The cost of the corrections](cost-of-version-4.md)
- [The rebuilt data path as a whole](data-path-results.md)
- [Reference on the standard profile](reference.md)
- [Baseline](baseline.md)
- [What the fixes of format version 3 cost](version-3-cost.md)
- [The cost of Apply](apply-cost.md)
- [The cache misses of Apply](apply-cache-misses.md)
- [The interval between log entries](batch-interval.md)
- [Self-clocked entries](self-clocked-entries.md)
- [The slowest percent, and the waits between the stages](tail-latency.md)
- [Timers of the event loop](event-loop-timers.md)
- [Wake-ups, page faults and the collector](wake-ups.md)
- [Reaching a p99 of 100 ms on 48 groups](scale-out.md)
- [Scale-out of the first release](scale-out-first-release.md)
- [The marginal cost of a contract](marginal-cost.md)
- [What limits the rate and the latency](limits-of-the-rate.md)
- [The CPU of a contract, by component](cpu-by-component.md)
- [Threads, socket loops and other tuning](stage-threads.md)
- [Why the main job was slower than in the third release](latency-of-the-main-job.md)
- [Reading cached rows from a mapping](mapped-segments.md)
- [Moving work off slow machines](moving-leadership.md)
- [Two followers return at 30,000/s](returning-followers.md)
- [The regression since the third release, and small savings](small-cpu-savings.md)
- [Background work yields by latency](background-load-limit.md)

### Developer tools

- [The test kit for programs](program-test-kit.md)
- [The determinism analyzer](determinism-analyzer.md)
- [The audit file](audit-file.md)
- [Migration, pause and removal](releases.md)
- [A migration compares what both programs read](migration-readings.md)
- [Release archives and the second language](release-archives.md)
- [Developer trial](developer-trial.md)

### Operations

- [Certificates, tokens and scopes](credentials.md)
- [Diagnostics for administrators only](diagnostics.md)
- [Where revocations live](cluster-registry.md)
- [Routing and outcome streams during a resize](routing-during-a-resize.md)
- [Backups and lists during a resize](backups-and-lists-during-a-resize.md)
- [Bring-up, reloading and shutdown](bring-up-and-reload.md)
- [The shard map](shard-map.md)
- [Moving shards between running groups](shard-handover.md)
- [Moving large shards](moving-large-shards.md)
- [Replicated configuration](replicated-configuration.md)
- [Replacing a machine at a new address](machine-replacement.md)
- [The receiver checks a node's address, and the members stay outside the logs](address-check-at-the-receiver.md)
- [The cut of a backup](backup-cut.md)
- [What a restored cluster may do](restore-pause.md)
- [The replicated format version](format-versions.md)
- [Converting format version 2](version-2-conversion.md)
- [Monitoring: who counts, and how nothing waits](monitoring.md)
- [Inspection without replicated state](inspection.md)
- [Web console](web-console.md)
- [Labels, subjects and exports of maps](labels-and-subjects.md)
- [The copy in PostgreSQL](sql-copy.md)
- [Long contracts: stages, deadlines, recipients and patches](stages.md)
- [Writes of a hot map key without a lock](unlocked-maps.md)

### Testing

- [The cluster simulator](cluster-simulator.md)
- [The simulated disk](simulated-disk.md)
- [Scripted schedules, and what they found](scripted-schedules.md)
- [Checking order and conflicts in the simulator](order-checks.md)
- [The recorded log of format version 2](recorded-format-log.md)
- [The recorded log of format version 3](recorded-version-3-log.md)
- [An independent check of the promises](promise-check.md)
- [Review of the changed checks, of recovery and of the caches](check-review.md)
- [What the storage code assumes about raft, Pebble and the file system](storage-assumptions.md)
- [Assumptions of the network code](network-assumptions.md)
- [Ports and processes of a local cluster](local-cluster-processes.md)
- [Playing a long trace](freight-player.md)
- [Checking reads and aborts without a model of the engine](freight-checker.md)
- [Playing and checking 60 million contracts](freight-at-scale.md)
- [The feed's signatures and memory](feed-cost.md)
- [The soak run and the fixtures of a release](soak-run.md)
- [The standard profile](standard-profile.md)
- [Tests that changed with the scheduler, the relay layer and the task queue](review-of-replaced-tests.md)
- [The outside cases, new seeds and planted bugs on format 6](last-checks-of-format-6.md)

## Bugs

These entries say who found a bug, how it showed, its cause, its fix and its test.

- [An abandoned growth left the status unavailable](abandoned-growth.md)
- [An abort hid the committed stages](abort-hides-stages.md)
- [Added groups stopped with the initial ones](added-groups-without-registry-quorum.md)
- [An alarm outlived the resolution of its request](alarm-outlives-resolution.md)
- [The archive did not recover from a full or unreliable store](archive-did-not-recover.md)
- [The automatic hold of a missing endpoint affects timers](automatic-hold-of-missing-endpoints.md)
- [Backups chose unusable followers, and empty nodes could neither be restored nor go back](backup-and-restore-refusals.md)
- [Binary bytes counted as invalid text](binary-bytes-as-invalid-text.md)
- [A blocked log stopped a group](blocked-log.md)
- [A blocked read named the healthy group](blocked-read-names-wrong-group.md)
- [One entry needed gigabytes on every replica](bounded-entry-output.md)
- [Searches for a message stopped a group](bounded-message-search.md)
- [A branch deadlock from format version 3 outlasted the raise](branch-deadlock-across-the-raise.md)
- [A bulk cancellation stalled other clients](bulk-cancellation-backlog.md)
- [A burst of sleeps or TTLs delays other timers](burst-of-timers.md)
- [`Cancel` aborted a paid transaction of an earlier SDK](cancel-of-an-earlier-sdk.md)
- [Cancel never ended a loop of stages, and lost its subject](cancel-of-stage-loop.md)
- [Cancel overtook a message that moved](cancel-overtakes-moved-message.md)
- [A cancellation reported an unknown outcome that it knew](cancellation-after-lost-answer.md)
- [A cancelled transaction was still open](cancellation-before-outcome.md)
- [A cancellation overtook an acknowledged proof](cancellation-behind-backlog.md)
- [A cancellation delayed its whole batch by 3 s](cancellation-blocks-its-batch.md)
- [A waiting cancellation let 16 idempotent payments leave](cancellation-lets-idempotent-payments-leave.md)
- [A waiting cancellation let 16 payments leave](cancellation-lets-payments-leave.md)
- [A new leader sent the payments of a transaction whose cancellation waited](cancellation-lost-with-its-leader.md)
- [A slowly retried cancellation was always refused](cancellation-never-finishes.md)
- [A transaction that looped over reads could not be cancelled](cancellation-of-runnable-transaction.md)
- [A free remote lock lets a cancellation overtake a buffered message](cancellation-overtakes-buffered-message.md)
- [A cancellation overtook a message during an internal wait](cancellation-overtakes-internal-waits.md)
- [A cancellation overtook the message of a reported commit](cancellation-overtakes-prepared-message.md)
- [A cancellation overtook a message whose requests were all in flight](cancellation-overtakes-requests-in-flight.md)
- [A cancellation overtook a message whose step was slow](cancellation-overtakes-slow-step.md)
- [A cancellation overtook a message in transit or a request in flight](cancellation-overtakes-work-in-flight.md)
- [A cancellation reported its own abort as a duplicate](cancellation-reports-own-abort.md)
- [The cancellations of the restore procedure paid twice](cancellation-returns-processed-work.md)
- [A cancellation that did not take effect changed the outcome](cancellation-suspension-changes-outcome.md)
- [A step's requests preceded its cancellations](cancellations-before-requests.md)
- [Waiting cancellations blocked a client's other writes](cancellations-block-client.md)
- [A call at a shutdown was answered with `canceled`](cancelled-before-handler.md)
- [A cancelled receiver gets the message of its cancelled holder](cancelled-receiver-gets-returned-message.md)
- [A cancelled wait hides a message](cancelled-wait-hides-message.md)
- [A cancelled waiter gets its lock while the cancellation waits for another branch](cancelled-waiter-gets-its-lock-during-other-waits.md)
- [A cancelled waiter with a failed request gets its lock](cancelled-waiter-gets-its-lock.md)
- [Values changed instead of being refused](changed-values.md)
- [Five faults in the repair of lost map values](checking-the-map-repair.md)
- [A rollback aborted contracts that start others](child-start-after-rollback.md)
- [The guards against repeated chunks stopped correct groups](chunk-guards-stopped-correct-groups.md)
- [A padded chunk size or a forbidden trailer loses a reply](chunk-sizes-and-trailers.md)
- [The Python and TypeScript packages changed values](client-packages-changed-values.md)
- [The client's tests depended on the load of the machine](client-tests-in-virtual-time.md)
- [The Go client through a tunnel](client-through-tunnel.md)
- [A fast clock let a timeout win against an acknowledged message](clock-skew-and-short-timeouts.md)
- [After a restore, `message delete` deleted fresh messages, and `tx extend` added half](commands-beside-lagging-timers.md)
- [More requests in flight than `max_concurrency`](concurrency-exceeded.md)
- [Two cancellations of one transaction both lacked `duplicate`](concurrent-cancellations-lack-duplicate.md)
- [A change of leader opened one connection per wait](connection-per-wait.md)
- [The console collapsed repeated spaces](console-collapses-spaces.md)
- [Failed look-ups in the console](console-failed-lookups.md)
- [The console rounded decimal amounts](console-rounds-decimals.md)
- [A continued list omitted a group and reported success](continued-list-omits-group.md)
- [The upgrade from format version 2 stranded transactions](converted-waiters-and-proofs.md)
- [A wait missed a message that expired during a short outage](copies-of-expired-messages.md)
- [A parent with costly children made its counters unreadable](costly-start-checks.md)
- [A covered reservation waited for a failed group](covered-reservation-behind-prepare.md)
- [A covered reservation waited behind thousands of larger ones](covered-reservation-waits.md)
- [One wrong clock decided about credentials](credentials-and-wrong-clocks.md)
- [Three ways in which a damaged node cost the group more than itself](damage-and-the-majority.md)
- [The simulator did not damage the request that is sent](damage-of-the-sent-request.md)
- [One flipped bit reached every replica and the archive](damaged-segment-spreads.md)
- [A deadlock behind queued writers fails every writer](deadlock-behind-queued-writers.md)
- [Probes of many lock upgrades stalled a group](deadlock-probe-cost.md)
- [The probes of many lock waiters delay deadlines](deadlock-probes-delay-deadlines.md)
- [Early lock timeouts of transactions that hold no lock](deadlock-victims-without-locks.md)
- [Deadlock detection missed cycles and chose wrong victims](deadlock-victims.md)
- [The default deadline cut short a longer wait](default-deadline-and-long-waits.md)
- [A timer margin broke the extension of the default deadline](default-deadline-with-a-margin.md)
- [The guarantees overstated the default TTL](default-ttl-beside-an-endless-receiver.md)
- [The default TTL lost a message whose key had no transaction ID](default-ttl-of-other-keys.md)
- [Deferred timeouts never fired, and saturated their group](deferred-timeouts-never-fire.md)
- [Later holders made a delayed lock request time out](delayed-lock-requests.md)
- [A delayed wait missed an expired message](delayed-wait-misses-message.md)
- [A healthy node logged corruption under overlapping faults](deleted-snapshot-called-corrupt.md)
- [`message delete` reported messages as deleted that had moved](deletion-beside-a-move.md)
- [The next stage or the child of a follow-up found the funds of its parent reserved](descendants-of-a-follow-up.md)
- [`tx describe` did not show a waiting cancellation](describe-hides-waiting-cancellation.md)
- [Diagnostics and secrets reached the wrong readers](diagnostics-and-secrets.md)
- [Diagnostics reached tokens without the scope inspect](diagnostics-in-follow-ups.md)
- [A distant leader never sent a fetch](distant-leader.md)
- [Duplicates still filled a link below 8 Mbit/s](duplicates-on-slow-links.md)
- [Executables of earlier SDKs aborted after a payment, and took a job as the price 0](earlier-sdk-aborts-after-payment.md)
- [A commit's timestamp was below its end time](end-time-above-a-commit-timestamp.md)
- [A program's message could make a client's a duplicate](receipt-of-a-program-message.md)
- [A stalled move filled the buffers of healthy groups](stalled-move-retained-publications.md)
- [Map.Set erased undeclared fields](erased-undeclared-fields.md)
- [An excluded follower could confirm a failed step](excluded-follower-confirms-failure.md)
- [An exclusion outlived its deployment](exclusion-outlives-deployment.md)
- [An exclusion outlived a change of leader or of the machine](exclusion-outlives-its-cause.md)
- [The cluster deleted the executable of an outcome that could still be exported](executable-of-retained-outcome.md)
- [One deleted object broke all later restores](expired-archive-objects.md)
- [Expired lock waits blocked others, or got the lock](expired-lock-waits.md)
- [Expired results returned after a crash](expired-result-returns.md)
- [A start with other content succeeded after `retention`](expired-start-digest.md)
- [An expired wait gets a returned message](expired-wait-gets-returned-message.md)
- [A failed group's expired waits delay each message of their key](expired-waits-delay-messages.md)
- [One ReadExport stopped a group for good](export-timestamp-overflow.md)
- [An extension beside the start was acknowledged without an effect](extension-beside-start.md)
- [An extension succeeded, but the old deadline aborted](extension-within-a-margin.md)
- [One failed link between two leaders stopped all commits across their groups](failed-link-between-leaders.md)
- [One fast clock disabled the retries of idempotent fetches](fast-clock-ended-key-retention.md)
- [A fast step waited until the slow steps of its batch had ended](fast-steps-behind-suspects.md)
- [Faults at peak load](faults-at-peak-load.md)
- [A fence blocked its whole key](fence-blocks-its-key.md)
- [A fence delayed receivers that could not receive its message](fence-ignores-filters.md)
- [An undecided sender spread an outage to other groups](fence-spreads-an-outage.md)
- [Deduplication compares a 32-bit float by its shortest digits](float32-deduplication.md)
- [A follow-up lost its cause, its fallbacks, and the race with its parent's release](follow-up-loses-its-parent.md)
- [An abort between stages compensated the leg that had committed](follow-up-of-committed-stage.md)
- [A node deleted and moved files that were not its own](foreign-files-in-data-directory.md)
- [A request was sent after the service had forgotten its key](forgotten-idempotency-key.md)
- [A delayed request timed out on a lock that had been free](free-lock-times-out.md)
- [One full disk blocked the election after a reboot](full-disk-blocked-election-after-reboot.md)
- [One transaction moved leadership every 2 s](handover-for-one-transaction.md)
- [Maintenance turned a rejection into an unknown outcome](handover-of-idempotent-requests.md)
- [A held message outlived its deduplication](held-message-outlives-deduplication.md)
- [Holding a request aborted contracts and changed keys](held-request-timeouts.md)
- [A buffered write ended the alarm of a failed history sync](history-sync-fault-cleared.md)
- [A hold in the middle of a step paid twice](hold-within-a-step.md)
- [A restore changed idempotency keys](idempotency-key-after-restore.md)
- [Results did not expire in an idle group](idle-retention.md)
- [Ignoring the policies of missing endpoints causes early timeouts](ignored-policies-of-missing-endpoints.md)
- [Text that a program ignores made a reply unusable](ignored-text-refused-reply.md)
- [The API and an added endpoint implied `send` after a restore](implied-send-after-restore.md)
- [An interrupted resume timed out lock waiters](interrupted-resume.md)
- [A program's invalid message committed and was never delivered](invalid-program-message.md)
- [An invalid value aborted a transaction that had paid](invalid-value-aborts-after-payment.md)
- [The client chose between tunnels at random](isolated-tunnel.md)
- [Small search bounds spread outages, and a deadlock had two victims](isolation-beyond-small-bounds.md)
- [A kept message outlived the deduplication of its ID](kept-message-deduplication.md)
- [`--repeat-upgrade` changes the keys of repeated work](keys-around-repeat-upgrade.md)
- [A later holder let a delayed request get a lock after its timeout](later-holder-restarted-an-expired-wait.md)
- [Later messages released payments during a cancellation](later-message-releases-payments.md)
- [A leader that could not serve kept leading](leader-that-cannot-serve.md)
- [A lease outlasted the suspension of its machine](lease-during-suspension.md)
- [The limits of one step applied to a whole record](limits-of-long-replays.md)
- [Lists omitted aborting transactions and new children](list-omits-aborting-and-new.md)
- [Filtered lists omitted a drained group's transactions](lists-after-a-drain.md)
- [A lock outlasts the report of its holder's commit](lock-of-reported-commit.md)
- [A long cluster ID prevented backups](long-cluster-id.md)
- [A cycle of more than 128 waits was not detected](long-deadlock-cycles.md)
- [A transaction of many short steps blocked its batch](long-replay-blocks-its-batch.md)
- [A looping program blocked all others](looping-program-blocks-others.md)
- [The losing case of a Select hid its message](losing-select-case.md)
- [Thousands of waiting branches take quadratic time](many-waiting-branches.md)
- [Map order through callbacks](map-order-through-callbacks.md)
- [Messages to waiters filled all five disks](disk-reserve.md)
- [Programs ignored the limits of the buffer, the outbox and the state](limits-for-programs.md)
- [Admission ignored the node's memory](memory-limits.md)
- [The message of a reported commit was not there yet](message-of-a-reported-commit.md)
- [A migration during a payment let an undecodable reply abort](migration-during-a-payment.md)
- [A migration dropped a recorded price](migration-ignored-fields.md)
- [A successful migration left transactions on the old code](migration-skips-stage.md)
- [A migration to an archived deployment moved only some groups](migration-to-archived-deployment.md)
- [Two replicas logged their hash, and the other three stopped](minority-hash-stopped-the-majority.md)
- [A leader in the minority repeated answers](minority-leader-repeats-answers.md)
- [A wrongly predicted step blocked a local transaction](mispredicted-blocked-step.md)
- [A mispredicted failure stopped an intact log](mispredicted-failure-stopped-intact-log.md)
- [A group without a majority state names no remedy if one replica has halted](missing-alarm-after-halted-replica.md)
- [A move dropped the fallbacks of a migration, and the earliest deadline](move-drops-fallbacks-and-deadline.md)
- [A move built a command larger than a log entry](move-exceeds-entry.md)
- [A move revoked `quarantine release`](move-revoked-a-release.md)
- [A new leader retries a failed request during a cancellation](new-leader-retries-during-cancellation.md)
- [A new leader skipped an equally loaded replica](new-leader-skips-loaded-replica.md)
- [A non-idempotent retry lets a cancellation overtake a remote lock](non-idempotent-retry-hides-remote-lock.md)
- [`null` became 0](null-becomes-zero.md)
- [The previous Go client reported an unknown outcome for a refused cancellation](old-client-hides-refused-cancellation.md)
- [During a rolling upgrade, a loaded follower's dissent was skipped](old-follower-skipped.md)
- [During a rolling upgrade, every retry paid again](old-leader-misread-paid-at-every-retry.md)
- [A subscription of format version 3 lost a publication](old-subscription-behind-a-fence.md)
- [One dissent behind a backlog excluded a replica](one-dissent-excludes-replica.md)
- [One node's configuration decided outcomes](one-nodes-configuration.md)
- [Four known issues of waits and replies that stay](open-limits-of-waits.md)
- [An open transaction kept its wrong read after the upgrade](open-transaction-keeps-its-misread.md)
- [Starts that damaged other files, failed after a move, or raised an old alarm](operator-mistakes-at-start.md)
- [Outcome count of stream batches](outcome-count-of-stream-batches.md)
- [A deploy or pause through a node with an old shard map missed a group](outdated-shard-map-of-a-node.md)
- [Overdue contracts aborted after a hold, and two undone fixes](overdue-held-requests.md)
- [An overdue waiter of a failed group gets messages and locks](overdue-waiter-of-failed-group.md)
- [A credit overflows although a reported debit has made room](overflow-after-reported-debit.md)
- [An oversized body got a broken connection](oversized-body-breaks-connection.md)
- [A growing map value overwrote its key](overwritten-map-key.md)
- [Work that bypassed admission stopped a group](paced-chunks-and-child-starts.md)
- [The client packages failed at a token's expiry and on a slow link](packages-token-rotation-and-slow-link.md)
- [A `read` token got a panic's value through an audit's completion](panic-value-in-completion.md)
- [One waiting parent blocked all reads of a counter](parent-blocks-reads.md)
- [IsPatched was wrong in a branch that had ended](patch-in-branch.md)
- [A paused deployment's code still decided outcomes](paused-code.md)
- [The plan for a restored source named too late a start of the lists](plan-of-an-unreleased-restore.md)
- [Certificates from a fast clock could not be replaced](postdated-certificate.md)
- [An aborted move made a sleep late by its margin](postponed-sleep-kept-its-margin.md)
- [A prepared counter blocked reads during an unrelated outage](prepared-counter-blocks-reads.md)
- [A program's message outlived its TTL](program-message-outlives-ttl.md)
- [The promise check lacked held timers, retention and overload](promise-check-held-timers-retention-overload.md)
- [The promise check could not read its own values after an upgrade](promise-check-upgrade-values.md)
- [A rebuilt node became a voter while two nodes had the history](promotion-without-history.md)
- [A publication's TTL was wrong across groups](publication-ttl-across-groups.md)
- [The publications of one commit exceed the wake budget](publications-of-one-commit.md)
- [The client's writes collapsed on a slow link with a queue](queued-client-link.md)
- [The raise to version 4 succeeded in a stalled group](raise-succeeded-without-majority-state.md)
- [Reads of an unavailable group used up the memory of all reads](read-budget-during-outage.md)
- [A read across groups ended the leader's process](read-reply-size.md)
- [The retry of a read named the healthy group](read-retry-names-healthy-group.md)
- [An unchanged program could not migrate to its rebuild](rebuild-cannot-migrate.md)
- [A retained message was accepted twice after an outage](receipt-lapses-in-an-outage.md)
- [A short retention made the files of message IDs grow without bound](receipt-segments.md)
- [Recipient queries accumulated in the outbox during an outage](recipient-queries-fill-outbox.md)
- [A cluster never stored a message's recipient](recipient-was-never-stored.md)
- [A refusal outlived the transaction that caused it](refusal-outlives-transaction.md)
- [A refused cancellation drops the request of an unawaited branch](refused-cancellation-drops-unawaited-request.md)
- [Refused starts kept the Go client from sending others](refused-writes-block-the-queue.md)
- [Disks of the previous release did not reveal initialized peers](reinitialized-disks-after-upgrade.md)
- [Initialized disks gave a healthy group without its commits](reinitialized-disks.md)
- [A group that was initialized again served after the cluster had grown](reinitialized-group-after-growth.md)
- [Seventeen rejected messages aborted their receiver](rejected-payloads-fill-record.md)
- [A rejected publication hid an earlier valid one](rejected-publication-hid-an-earlier-one.md)
- [A relayed leader did not learn another group's new leader](relayed-leader-misses-leader-change.md)
- [A released request outlasted a wait that was not overdue](released-request-outlasts-a-wait.md)
- [A parent aborted because its child's group had removed its deployment](removed-parent-deployment.md)
- [State from format version 2 lacked later fixes](repairing-converted-state.md)
- [Upgrading data with lost map values](repairing-lost-map-values.md)
- [A step could give two holds one ID](repeated-operation-id.md)
- [Repeated reads congest a slow link](repeated-reads-congest-link.md)
- [A repeated resolution answered the next attempt](repeated-resolution.md)
- [A repeated rollback reactivated the faulty release](repeated-rollback.md)
- [A start that is repeated after a restore sends its request again](repeated-start-after-restore.md)
- [A late repeated start paid twice after the restore of an older backup](repeated-start-after-version-3-restore.md)
- [A repeated step passed on the follow-up of its committed stage](repeated-step-kept-a-follow-up.md)
- [Fault tests that were changed after they failed](replaced-fault-tests.md)
- [A map value that derived from a lost one was served as right](replaced-keys-were-not-quarantined.md)
- [A replacement key had been processed](replacement-key-was-processed.md)
- [An audit failed, and a restore reported an orphan, for a replacement key](replacement-keys-in-audits-and-restores.md)
- [The replay check missed the last acknowledged entries](replay-check-missed-last-entries.md)
- [A burst of resumptions stopped a group's commits](replay-livelock.md)
- [A healthy replica was skipped because its round trip was old or unknown](replica-skipped-for-old-round-trip.md)
- [Load alone made the leader skip replicas](replicas-skipped-under-load.md)
- [Programs got truncated replies, other requests' replies, and false timeouts](reply-attribution.md)
- [The stricter checks of replies prevented migrations](reply-checks-prevented-migration.md)
- [reprisetest crashed on a goroutine that is locked to its thread](reprisetest-locked-thread.md)
- [Fetch sent another amount than the program passed](request-encoding.md)
- [A reservation's result depended on the holder's home](reservation-and-undecided-holder.md)
- [A reservation waited for an unrelated group](reservation-waits-for-outage.md)
- [Periodic resets of a connection failed reads](resets-fail-reads.md)
- [Memory of decoding and of responses](response-memory.md)
- [A restore advanced the timers of a lost group](restore-advanced-a-lost-group.md)
- [The restore procedure aborted or stranded contracts](restore-procedure.md)
- [`restore node` refused the registry of an empty node](restore-refuses-registry.md)
- [A restore applied the repeated chunks of an upgrade](restore-repeated-version-3-chunks.md)
- [A restore chose to send although nobody had decided](restore-requires-decisions.md)
- [A restore undid an abort that a client had seen](restore-undid-an-abort.md)
- [A restored waiter got a lock after its timeout](restored-lock-waiter-timeout.md)
- [Restored results stayed on the disk after they had expired](restored-results-stay-on-disk.md)
- [Restores failed after a resize or a change of the archive](restores-after-changes.md)
- [Healthy replicas diverged, and a group without a common hash hung](result-depended-on-eviction.md)
- [Retained messages made a healthy group refuse work](retained-messages-cause-refusals.md)
- [Retired credentials kept working](retired-credentials.md)
- [A retired machine reported a healthy cluster as unavailable](retired-machine-answers-status.md)
- [A retried cancellation overtook an acknowledged message](retried-cancellation-overtakes-fetch.md)
- [Requests that waited for Retry-After delayed other retries](retry-after-delays-other-retries.md)
- [`Retry-After` was ignored in oversized headers](retry-after-in-oversized-headers.md)
- [A dry run made the first rollback fail](rollback-after-dry-run.md)
- [One request, or one restart, exhausted the memory of all five nodes](rows-exceeded-memory.md)
- [An entry loaded every row and value that it named](entry-load-budget.md)
- [A stalled read of a row froze a node, or kept its callers](stalled-reads-of-rows.md)
- [One outcome exceeded the 4 MiB of a stream's batch](outcome-above-a-stream-batch.md)
- [Held messages counted as buffered, and blocked their own commits](held-messages-counted-as-buffered.md)
- [The test of a steady state compared random peaks](level-off-test-compared-peaks.md)
- [A migration skipped transactions whose deadline was extended](scan-and-extended-deadlines.md)
- [A scanning waiter missed its message](scanning-waiter-misses-wake-up.md)
- [A seal neither lasted nor caught its source](seal-lost-to-its-source.md)
- [A second restore dropped message IDs and skipped outcomes](second-restore.md)
- [A reply above the size limit skipped the filter for secrets](secret-in-oversized-reply.md)
- [A Select with two filters on one key skipped publications](select-with-two-filters.md)
- [A defect that all replicas share could destroy a group](shared-defect-destroys-group.md)
- [Shared holders outside a cycle hid its deadlock](shared-holders-hide-deadlock.md)
- [The short promise check fails on two busy cores](short-check-on-two-cores.md)
- [A shortage of memory in the garbage collector counted as the program's crash](shortage-in-garbage-collector.md)
- [A graceful stop counted on a follower whose disk had failed](shutdown-counts-failed-follower.md)
- [A graceful stop lost the replies to payments](shutdown-lost-replies.md)
- [A graceful stop during a rolling upgrade lost replies](shutdown-of-a-mixed-group.md)
- [Lost map values changed outcomes without a stop](silent-cases-of-the-map-repair.md)
- [The simulator ran no upgrade](simulated-upgrades.md)
- [A listing showed sleeps as waits for a message](sleep-listed-as-message.md)
- [A clock 1.9 s behind made deadlines late](slightly-slow-clock.md)
- [On a slow link, streams delivered nothing and writes hardly drained](slow-client-links.md)
- [A slow leader kept leading while it claimed requests](slow-leader-with-claims.md)
- [Slow first steps delayed the same client's messages](slow-starts-delay-messages.md)
- [A slow step lets a cancelled waiter get its lock](slow-step-lets-cancelled-waiter-get-its-lock.md)
- [256 slow steps stopped every transaction of their program](slow-steps-block-their-program.md)
- [Installing a snapshot discarded acknowledged history](snapshot-discards-acknowledged-history.md)
- [A snapshot encodes all marks on the state stage](snapshot-of-undecided-marks.md)
- [A source paid into another store, and its restore was exact](source-in-another-store.md)
- [The SQL copy stopped at ordinary events](sql-copy-ordinary-events.md)
- [A stage's commit deleted a message that a later stage needed](stage-drops-retained-message.md)
- [Each stage received the same message again](stage-repeats-message.md)
- [A cached execution outlived two migrations](stale-execution-after-migration.md)
- [A deposed leader served the later pages of a list](stale-later-page.md)
- [Idle requests made a node refuse all writes and reads](stalled-requests.md)
- [A statement about a throttled request covered the retry that paid](statement-about-a-throttled-request.md)
- [A renewal made a healthy cluster look unavailable](status-after-renewal.md)
- [The status did not name a replica that a commit had just skipped](status-misses-skipped-replica.md)
- [A cluster that was already down paid again before it could be paused](stopped-cluster-cannot-be-paused.md)
- [A stopped follower delayed a commit beyond the documented bound](stopped-follower-gets-allowance.md)
- [A full pool of responses ended streams](stream-during-full-pool.md)
- [A stream outlived the retirement of its certificate](stream-of-retired-certificate.md)
- [Retransmissions saturated the link between two groups](stream-retransmissions.md)
- [One Submit exceeded max_open_transactions](submit-exceeds-open-limit.md)
- [One publisher with a subscriber blocked all senders](subscribed-publisher-fills-buffer.md)
- [A large backlog left a group without a serving leader](takeover-in-one-event.md)
- [A cancellation in `reprisetest` does not wait for a fetch](test-kit-cancellation-overtakes-fetch.md)
- [`reprisetest` validates messages with the types of old versions](test-kit-old-message-types.md)
- [Tests that fail on overloaded cores](tests-on-overloaded-cores.md)
- [An `Until` replaced an earlier `After`, and a late timer revived a message](timers-within-a-margin.md)
- [Topic positions exhausted the limits of later stages](topic-positions-exceed-limit.md)
- [A power loss while the log opened destroyed its last append](torn-page-during-open.md)
- [A torn 4 KiB sector destroyed synced log records](torn-physical-sector.md)
- [The error of a transfer depended on the order of a loop](transfer-error-order.md)
- [A converted message outlasted its TTL](ttl-of-converted-messages.md)
- [A tunnel that was addressed as `localhost` was not recognized](tunnel-addressed-as-localhost.md)
- [Failover between tunnels](tunnel-failover.md)
- [Inspection through a tunnel retries without a limit](tunnel-inspection-retries.md)
- [An unannounced machine retired the certificate of a running node](unannounced-machine-retires-certificate.md)
- [An unannounced machine ran a replica if its peers were slow](unannounced-machine-with-slow-peers.md)
- [Unannounced machines confirmed each other](unannounced-machines-confirm-each-other.md)
- [An unawaited branch let a cancellation overtake a message](unawaited-branch-lets-cancellation-overtake-message.md)
- [A restored cluster sent requests whose keys had changed](uncertain-idempotency-keys.md)
- [A flipped bit in a cache flag or in the map of accounts hid a value](unchecked-cache-flags.md)
- [One replica's failed step aborted transactions](unconfirmed-step-failure.md)
- [An undecided transaction blocked the reads of its counter](undecided-mark-blocks-reads.md)
- [One invalid input failed a whole JSON Submit](undecodable-json-write.md)
- [The release of a lock with very many waiters delays other commits](unpaced-lock-grants.md)
- [An unreadable file kept a follower down](unreadable-replica-file.md)
- [The upgrade granted a refused reservation](upgrade-granted-refused-reservation.md)
- [The upgrade procedure stopped the nodes during a payment](upgrade-procedure-missed-lock-queues.md)
- [The upgrade delivered chunks again](upgrade-repeats-chunks.md)
- [The upgrade repeated a payment that followed a wrong read](upgrade-repeats-payment-after-misread.md)
- [The upgrade's stop of all nodes aborted paid contracts](upgrade-stop-loses-replies.md)
- [The repair of chunk numbers stopped groups after a leader change](upgrade-stops-after-leader-change.md)
- [The upgrade voided the migration of a transaction with a wrong read](upgrade-voids-migration-of-misread.md)
- [`verify` refused a transaction that was cancelled after a fetch](verify-after-cancellation.md)
- [`verify` accepted a changed outcome, and refused genuine exports](verify-claims.md)
- [A subscriber with format version 3 timed out behind a fence](version-3-subscriber-behind-a-fence.md)
- [Vet accepted five loops whose constants compete](vet-accepts-competing-constants.md)
- [Vet missed dependences on duplicate map values](vet-duplicate-map-values.md)
- [False positives of the map order rules](vet-false-positives-in-map-order.md)
- [vet missed four ways to write a global](vet-misses-indirect-writes.md)
- [Vet accepted plain loops that depend on map order](vet-plain-map-loops.md)
- [Vet refused five deterministic loops](vet-refuses-constant-selection.md)
- [A waiting cancellation blocked the resumption of timers](waiting-cancellation-blocks-restore-resume.md)
- [Watches lost their cursor, and waits hid or ignored a change of token](waits-and-watches.md)
- [A restore ran out the timeouts of waits that it had delayed](waits-during-a-restore.md)
- [A second trial with `--wake` failed its check](wake-up-in-a-second-trial.md)
- [A watch printed no cursor while a group was unavailable](watch-with-unavailable-group.md)
- [Fault tests that had become weaker](weakened-fault-tests.md)
- [Stored cursors of 0 skipped a retired group](zero-cursors-skipped-retired-group.md)
- [A leader's crash took a healthy follower out of its group](follower-reloads-after-failover.md)
- [A follow-up committed before the archive had its parent's abort](follow-up-precedes-archived-abort.md)
- [A move or a conversion let a later message beat `Cancel`](cancellation-loses-its-cuts.md)
- [`Cancel` overtook a publication on a topic that had just moved](cancel-overtakes-moved-topic.md)
- [A successful migration missed a chain of follow-ups, and transactions that moved](migration-misses-chain-and-move.md)
- [Two costly stages made an abort compensate the one that had committed](look-ahead-shares-cpu-limit.md)
- [Inherited fetches delayed all timers](inherited-fetches-delayed-all-timers.md)
- [A list silently omitted the children of a parent whose group was cut off](list-omits-child-of-silent-group.md)
- [`tx describe` named a worker as the cause of a blocked step](describe-misnames-blocked-step.md)
- [Removing a child's fallback aborted its parents](removal-of-a-fallback.md)
- [A migration from an earlier SDK accepted a changed type](migration-from-sdk-without-types.md)
- [A move evicted a value that its own entry needed](move-evicts-value-of-its-entry.md)
- [A burst of a slow program escaped its share of workers](first-tasks-of-a-slow-program.md)
- [One refusal stopped a client's messages for a second](first-refusal-stops-messages.md)
- [A test relied on a resize moving occupied shards](resize-test-relied-on-unflushed-rows.md)
- [A new leader deferred a deadline after its fetch had ended](deadline-deferred-after-its-fetch.md)
- [A download made a valid deployment fail](download-stopped-a-deployment.md)
- [A cancellation overtook a proof that waited in the same client](cancellation-overtakes-queued-proof.md)
- [One slow log seemed to raise the median latency by 5 ms](one-slow-log.md)
- [One batch of conflicting writes blocked a group](conflicts-cost-more-than-their-request.md)
- [Look-ups took gigabytes, and a flood of reads deposed leaders](lookups-and-reads-without-a-bound.md)
- [A cancellation that was reported as refused aborted a later stage](refused-cancellation-takes-effect.md)
- [Waits for a healthy group failed while another group was down](waits-fail-beside-a-failed-group.md)
- [A truncated response passed for a complete one behind nginx](truncated-response-behind-nginx.md)
- [Extreme values in every field of the API](extreme-values-in-every-field.md)
- [The release of one endpoint paid what the source had paid through another](release-ignored-other-endpoints.md)
- [Extended deadlines made a restore hold the wrong transactions](extension-confused-restore-holds.md)
- [A restore undid an abort that the archive had](archived-abort-was-undone.md)
- [A restore missed the aborts in logs outside the latest cut](aborts-outside-the-latest-cut.md)
- [A repeated start escaped the hold of expired transactions](repeated-start-escaped-the-hold.md)
- [A restore of lagging timers held unexpired transactions](lagging-timers-held-unexpired.md)
- [An upgraded cluster could be initialized again at any time](init-without-an-expiry.md)
- [The certificates of an abandoned growth could not be retired](certificates-of-an-abandoned-growth.md)
- [The upgrade's test accepted an abort after a lost reply](upgrade-test-accepted-an-abort.md)
- [`restore orphans` altered the recorded replies](orphans-altered-replies.md)
- [`cluster upgrade` knew no format version after a drain](version-unknown-after-a-drain.md)
- [A leader's wrong clock defeated the safeguards of a seal](seal-trusted-one-clock.md)
- [Two uploads to an empty mount point confirmed each other](segments-confirmed-each-other.md)
- [Commands of the operator waited in vain, or named the wrong cause](commands-beside-a-bridge-or-a-drain.md)
- [A failed `restore orphans` left a valid, empty list](failed-orphans-left-an-empty-list.md)
- [`restore orphans` gave a retry's reply to the first attempt](orphan-with-the-wrong-body.md)
- [An abandoned growth blocked the next one](abandoned-growth-blocked-the-next.md)
- [Requests for a failed group filled a node's pool](failed-group-fills-the-request-pool.md)
- [The keys of a retired group kept an administrator's access](retired-group-keeps-its-access.md)
- [A batch that a client could not decode stalled its stream](undecodable-batch-stalls-a-stream.md)
- [Large appends on slow links caused endless elections](elections-on-slow-links.md)
- [A returning group's backlog filled the window once](backlog-recognized-late.md)
- [A leader whose disk stalled again and again kept leading](stalling-leader-disk.md)
- [One failed group stopped every writer of an `UnlockedMap` key](failed-group-stops-unlocked-writes.md)
- [A replaced move reported success](replaced-move-reported-success.md)
- [An answer that waited for disk space blocked a resize, and nothing said so](deferred-answer-blocks-a-resize.md)
- [Paid contracts never committed once the state had 1.5 times its limit](last-steps-above-the-limit.md)
- [At the reserve of the disks, the messages that would end transactions were refused](proofs-refused-at-the-reserve.md)
- [Transactions that had filled the disks could not end](priorities-at-the-reserve.md)
- [Uploads of executables ignored the reserve of the disks](uploads-ignore-the-reserve.md)
- [A failed target of a resize filled the memory of its source](failed-target-fills-the-outbox.md)
- [The Go client paused before it followed a leader hint](pause-before-following-a-hint.md)
- [A parent waited forever for a removed fallback](removed-fallback-hung-a-parent.md)
- [A move aborted a parent whose new group had forgotten its fallback](moved-parent-lost-its-fallback.md)
- [A delayed attempt of a deployment undid a rollback](delayed-activation-undid-a-rollback.md)
- [The bridge accepts a program of the new SDK](bridge-accepts-new-sdk.md)
- [A test relied on a second mapping under a data limit](data-limit-passes-one-mapping.md)
- [Children paid on a paused deployment](paused-fallback-ran.md)
- [The archive lacked the executable of a removed deployment](archive-lacked-removed-executable.md)
- [A commit's timestamp was below its end time](timestamp-below-end-time.md)
- [A stalled move filled the buffers of healthy groups](stalled-move-retained-publications.md)
- [A refused resolution could still be recorded](refused-resolution-applies-later.md)
- [A tunnel dropped the first bytes of a service](tunnel-drops-first-bytes.md)
- [A mock's 4xx with `Retry-After` reached the program](mock-ignores-retry-after.md)
- [Thousands of waits failed in an ordinary failover](waits-fail-in-a-failover.md)
- [A short stall became a backlog of seconds](stall-becomes-a-backlog.md)
- [An empty learner counted as a valid copy](learner-counted-as-a-copy.md)
- [A leader's slow clock failed exports](export-with-a-slow-clock.md)
- [Three sentences that seemed to promise less than the fourth release](weaker-sentences-of-the-guarantees.md)
- [A reply can quote the token of an earlier leader](token-of-an-earlier-leader.md)
- [Two reports of growing memory](memory-under-load.md)
- [A write after `Close` crashed the Go client's process](write-after-close-panicked.md)
