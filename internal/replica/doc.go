// Package replica assembles one member of a group: consensus, the state machine, the stores, replay and,
// while it leads, the leader's work. It runs on a platform.Loop and does I/O only through package
// platform, so a node and the simulator run the same code.
//
// Replica constructs the components and calls them in a fixed order: for each frame (Receive), entry (Apply), tick
// (handleTick) and batch of events (Flush). A component knows only the arguments of its constructor. Requests enter
// through the services, whose answers package replicaapi converts to API messages.
//
// # Components
//
//   - stateMachine, stateLoader: Hold the replicated state, and load it from a snapshot or a backup.
//   - valueLoader: Loads the counters and map entries of an entry before Apply.
//   - leadership: Holds the term's Leader, and decides whether the replica may answer.
//   - peerStatuses: Keeps each peer's latest status and round trip.
//   - divergenceDetector, snapshotConfirmation: Compare state hashes, and decide on a rebuild, a reload or a snapshot's
//     completion.
//   - executableReplicator: Downloads missing executables and deletes unused ones.
//   - shardMapGuard, configurationManager: Count the votes on the shard map and the configuration.
//   - handoverPolicy, lostStateDetector, checkpointer: Leave a slow machine, detect lost disks, and write a backup's
//     checkpoint.
//   - attestation.Replayer, read.Coordinator: Replay for the leader, and run reads across groups.
//
// # The shard map
//
// Each data directory, the log and snapshots hold it. Leaders and Apply check every ID and key against it, and each peer
// frame and routed request identifies it. A group writes its first entry once a majority of every other group has
// confirmed it, and each of their leaders has reported no chunk from it. It then sends each a barrier, as evidence that it
// has run, and serves once one is acknowledged.
//
// # The path of a message
//
// Except for client, the paths are in internal/.
//
//  1. Client.Send (client/write.go, batcher.go): The message joins a batch for the owner of its key.
//  2. submitBatch (node/server/writes.go): The body is decoded into a slice of request.Write. Each write is authorized and
//     validated.
//  3. Router.Submit (rpc/routing/submit.go): The writes go to their group's leader. Only those for another node are
//     encoded again.
//  4. SubmitWrites (node/backend.go, replicaapi/replicaapi.go): admission.NewRequest encodes and hashes the writes. The
//     batch then moves to the scheduling stage.
//  5. SubmitWrites (replica/service_writes.go): The replica checks that it leads and that its group owns the key.
//  6. AdmitRequest (replica/leader/admission/admission.go): Load check, deduplication, validation by a worker and the
//     receiver's predicted step. The message is queued, and the step behind it.
//  7. ProposeEntries (replica/leader/proposals/proposer.go): The queued commands become a log entry.
//  8. Proposer.Propose (consensus/proposer.go): The log stage compresses the entry, and a majority stores it.
//  9. Replica.Apply (replica/apply.go): Every state stage decodes the entry for step 10, a follower before the commit. The
//     leader continues at step 11.
//  10. State.Apply (replica/engine/apply.go, channel/message.go): The message is matched with the waiting transaction, and
//     becomes a choice.
//  11. HandleApplied (replica/leader/admission/admission.go): On the scheduling stage, the write gets its result.
//  12. AwaitConfirmation (replica/attestation/output_gate.go): The acknowledgment leaves once the entry's confirmation has
//     committed.
//
// The transaction continues in attestation/fetch_gate.go, leader/fetches/scheduler.go, attestation/replayer.go,
// attestation/collector.go, leader/intents/decisions.go, engine/home/direct_commit.go and
// engine/participant/direct_commit.go, all in internal/replica.
//
// # Life of a freight contract
//
//   - 1: home; The start and its first step. The start is acknowledged.
//   - 2: shipper's; The reservation is granted or refused. In the home group, steps 1 to 3 can share an entry.
//   - 3: home; That answer, then the step that waits. The contract is suspended.
//   - 4: home; The proof, its match and the step that asks for a quote. A follower replays that step, and the leader then
//     fetches and verifies the quote.
//   - 5: home; The reply and the last step. Followers replay and attest while step 6 runs.
//   - 6: other participants'; The intents on the two accounts, unless the home still has them. Each owner returns its clock.
//   - 7: home; The decision, which names the intents. The home group applies its own effects, and the commit is acknowledged.
//   - 8: other participants'; The effects are applied and the rest of the reservation is released.
//
// Requests, entries, worker exchanges and fsyncs are all batched. batch_interval spaces the entries under load. A full
// entry leaves at once, and so does any on an idle group.
//
// # Glossary
//
//   - admission: The leader's checks before a write enters the log.
//   - attestation: A replica's report of the hash that its replay of a transaction or a fetch request has produced.
//   - bridge: The last release of the previous format version, which seals and exports its data in an upgrade.
//   - choice: The recorded answer to one nondeterministic operation, such as a message, a timeout or a fetched reply.
//   - chunk: The messages that one entry produces for one other group.
//   - cut: The position in a group's log at which a backup takes its state, or after which a message is too late for a
//     cancellation.
//   - decision: The logged result of the attestations of a transaction: certified or aborted. The API and error messages
//     call it verdict.
//   - deployment: One deployed executable with its programs. A transaction runs on one deployment at a time.
//   - exclusion: The logged rule that one replica's mismatches on a deployment are ignored.
//   - floor: The ID below which the intents of one home in one owner have ended.
//   - held: A transaction that stays open after a failure and takes no step. A held *request* waits for an operator, after
//     a lost reply or a restore.
//   - history: A group's outcomes, finished records and message IDs.
//   - hold: A transaction's granted or waiting request in an owner, such as a reservation, a lock or a wait for a message.
//   - intent: An owner's logged permission for one home to commit changes of one counter without a prepare.
//   - mismatch: A replay that differs from the logged execution. The API and metrics call it dissent.
//   - owner: The group of a counter, map, channel or topic key.
//   - participant: A group in which a transaction has a hold or an effect.
//   - record: The choices of a transaction, in order. In engine and memory, also a row of a table.
//   - release: A version of Reprise itself. In releases.md, a version of your programs.
//   - slot: The index of a node in its group, 0 to 4. Node 2/3 is slot 3 of group 2.
//   - step: One execution of a program on its record, up to the next wait or the end.
//   - write: A client's start, message, publication, cancellation or termination.
//
// # Executing ahead
//
// A logged step names its deployment and the hashes of the input and the record that it ran on. If any differs, Apply
// voids the step: it ignores it on every replica. The leader uses this to execute ahead: it predicts the choice that a
// message, a publication, a reply, a local reservation or another group's answer will add, and logs the following step
// right behind it. A wrong prediction costs one execution.
//
// A transaction changes its deployment only by a logged migration, which Apply voids in the same way.
//
// # Storage
//
// Apply reads rows from mapped segments in batches, and waits for those that are not in the page cache. It does not wait for
// counters and maps: a replica first loads the values that an entry names. Any other value that it can need, such as a
// counter with a reservation, stays in memory.
//
// A snapshot is a compressed dump of the memory, without its indexes, hard links to the segments, and a checkpoint of the
// counters and maps at the same entry. All replicas hash their whole state after that entry, and the snapshot is complete
// only once a peer has confirmed its hash and the replica has loaded it. Loading one verifies the state hash. The history
// is not part of it: Apply never reads the history, and only the leader looks IDs up in it. A replica that installs a
// snapshot copies the missing history in the background and avoids leadership until it has all of it. docs/recovery.md covers
// lost and old disks.
package replica
