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
// attestation/collector.go, engine/home/commit.go and engine/participant/prepare.go, all in internal/replica.
package replica
